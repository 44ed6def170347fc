package source

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func registerGauge(metrics prometheus.Registerer, name, help string, getValue func() uint64) {
	options := prometheus.GaugeOpts{Namespace: "bcr", Subsystem: "source", Name: name, Help: help}
	promauto.With(metrics).NewGaugeFunc(options, func() float64 { return float64(getValue()) })
}

// RegisterMetrics exports the progress of the header log.
func (d *signingDirectory) RegisterMetrics(metrics prometheus.Registerer) {
	registerGauge(metrics, "next_height", "The lowest height without a header.", d.Headers.NextHeight)
	registerGauge(metrics, "stalled", "1 if the last attempt to follow the chain failed.", func() uint64 {
		if d.GetStallReason() != "" {
			return 1
		}
		return 0
	})
}

// RegisterMetrics exports the progress of the header log and of the attestations, and the unlisted emitters.
func (s *Source) RegisterMetrics(metrics prometheus.Registerer) {
	s.signingDirectory.RegisterMetrics(metrics)
	metrics.MustRegister(&s.unlisted)
	registerGauge(metrics, "checkpoint_timestamp_seconds", "The timestamp of the latest attested block, or 0.", func() uint64 {
		checkpoint := s.GetCheckpoint()
		if checkpoint == nil {
			return 0
		}
		header, _ := s.Headers.ReadHeader(checkpoint.Height) // An unreadable header shows as stale.
		return header.Timestamp
	})
}
