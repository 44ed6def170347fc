package remote

import (
	"context"
	"errors"
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
)

// NewServerHandler returns all routes of a standalone index server: the IndexService, metrics and health checks.
// The server is ready once it has a segment, unless a query has met a corrupt page or one of readinessChecks fails.
// readers are those of index.ListParts. A download gets the first part.
func NewServerHandler(readers []*index.Reader, metrics *prometheus.Registry, readinessChecks ...func() error) http.Handler {
	metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "bcr_index_head_height", Help: "The highest height that the index covers."},
		func() float64 {
			head, _ := getHeadHeight(readers) // Readiness reports the error.
			return float64(head)
		}))
	monitor := &index.Monitor{Index: index.AlignParts(readers)}
	mux := httpserver.NewMux(metrics, func() error {
		_, err := getHeadHeight(readers)
		for _, checkReady := range readinessChecks {
			err = errors.Join(err, checkReady())
		}
		return errors.Join(err, monitor.CheckIntact(context.Background()))
	})
	mux.Handle(NewHandler(readers[0], monitor, admission.Config{}))
	return mux
}

// getHeadHeight returns the highest height that all readers have reached.
func getHeadHeight(readers []*index.Reader) (uint64, error) {
	head := uint64(math.MaxUint64)
	for _, reader := range readers {
		coverage, err := reader.GetCoverage(context.Background())
		if len(coverage.Segments) == 0 {
			return 0, errors.Join(errors.New("the index has no segments"), err)
		}
		head = min(head, coverage.Segments[len(coverage.Segments)-1].Through)
	}
	return head, nil
}
