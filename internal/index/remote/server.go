package remote

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
)

// NewServerHandler returns all routes of a standalone index server: the IndexService, metrics and health checks.
// The server is ready once it has a segment, unless a query has met a corrupt page or one of readinessChecks fails.
func NewServerHandler(reader *index.Reader, metrics *prometheus.Registry, readinessChecks ...func() error) http.Handler {
	metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "bcr_index_head_height", Help: "The highest height that the index covers."},
		func() float64 {
			head, _ := getHeadHeight(reader) // Readiness reports the error.
			return float64(head)
		}))
	monitor := &index.Monitor{Index: reader}
	mux := httpserver.NewMux(metrics, func() error {
		_, err := getHeadHeight(reader)
		for _, checkReady := range readinessChecks {
			err = errors.Join(err, checkReady())
		}
		return errors.Join(err, monitor.CheckIntact(context.Background()))
	})
	mux.Handle(NewHandler(reader, monitor, admission.Config{}))
	return mux
}

func getHeadHeight(reader *index.Reader) (uint64, error) {
	coverage, err := reader.GetCoverage(context.Background())
	if len(coverage.Segments) == 0 {
		return 0, errors.Join(errors.New("the index has no segments"), err)
	}
	return coverage.Segments[len(coverage.Segments)-1].Through, nil
}
