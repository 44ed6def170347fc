package registry

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// registerMetrics exports values of the newest view.
func (s *Store) registerMetrics() error {
	if s.config.Metrics == nil {
		return nil
	}
	registerGauge := func(name, help string, read func(*View) float64) error {
		return s.config.Metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return read(s.latest.Load()) }))
	}
	return errors.Join(
		s.config.Metrics.Register(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "bcr_claims_sealed_total", Help: "Claims sealed since genesis."},
			func() float64 { return float64(s.latest.Load().ClaimCount()) })),
		registerGauge("bcr_claims_open", "Claims that are sealed and not settled.",
			func(view *View) float64 { return float64(view.counters.OpenClaimCount) }),
		registerGauge("bcr_clock_seconds", "Reading of the challenge clock.",
			func(view *View) float64 { return float64(view.ClockMs()) / 1000 }),
		registerGauge("bcr_sweep_lag_claims", "Claims sealed after the last one that the sweep quorum has passed.",
			func(view *View) float64 {
				return float64(view.ClaimCount() - max(view.counters.QueuedCount, view.counters.SettledCount))
			}),
		registerGauge("bcr_checkpoint_height", "Height of the latest committed checkpoint.",
			func(view *View) float64 {
				checkpoint, _ := view.LatestCheckpoint()
				return float64(checkpoint.Height)
			}),
		registerGauge("bcr_frozen", "1 if the registry is frozen, else 0.",
			func(view *View) float64 {
				if view.IsFrozen() {
					return 1
				}
				return 0
			}),
	)
}
