package api

import (
	"context"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
)

type metrics struct {
	requests      *prometheus.CounterVec
	durations     *prometheus.HistogramVec
	gatewayClaims prometheus.Counter
	staleSeals    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bcr_requests_total", Help: "Unary requests and refused streams, by result: OK or the error's reason.",
		}, []string{"method", "result"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "bcr_request_duration_seconds", Help: "Time from a decoded unary request to its response.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"method"}),
		gatewayClaims: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_claims_from_gateways_total", Help: "Claims that gateways passed to this replica.",
		}),
		staleSeals: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_stale_seals_total", Help: "Seals that were stale at apply, so that their body was written again.",
		}),
	}
}

func (m *metrics) observeUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start, procedure := time.Now(), request.Spec().Procedure
		response, err := next(ctx, request)
		m.newCallRecorder(procedure)(start, err)
		return response, err
	}
}

// newCallRecorder returns a function that counts and times a call of procedure. It looks up the labels once for all successful ones.
func (m *metrics) newCallRecorder(procedure string) func(start time.Time, err error) {
	durations, successes := m.durations.WithLabelValues(path.Base(procedure)), m.requests.WithLabelValues(path.Base(procedure), "OK")
	return func(start time.Time, err error) {
		if durations.Observe(time.Since(start).Seconds()); err == nil {
			successes.Inc()
		} else {
			m.countFailure(procedure, err)
		}
	}
}

func (m *metrics) countFailure(procedure string, err error) {
	m.requests.WithLabelValues(path.Base(procedure), strings.TrimPrefix(apierror.From(err).Reason.String(), "REASON_")).Inc()
}
