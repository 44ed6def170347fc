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
		s.config.Metrics.Register(seriesCollector{s}),
		s.config.Metrics.Register(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "bcr_claims_sealed_total", Help: "Claims sealed since genesis."},
			func() float64 { return float64(s.latest.Load().LastSequence()) })),
		registerGauge("bcr_claims_open", "Claims that are sealed and not settled.",
			func(view *View) float64 { return float64(view.counters.OpenClaimCount) }),
		registerGauge("bcr_clock_seconds", "Reading of the challenge clock.",
			func(view *View) float64 { return float64(view.ClockMs()) / 1000 }),
		registerGauge("bcr_sweep_lag_claims", "Claims sealed after the last one that the sweep quorum has passed.",
			func(view *View) float64 {
				return float64(view.LastSequence() - max(view.counters.QueuedThrough, view.counters.SettledThrough))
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

var (
	seriesLagDescription = prometheus.NewDesc("bcr_series_lag_heights",
		"Attested heights of an active series that no claim of at least this stage covers.", []string{"series", "stage"}, nil)
	seriesRetractionsDescription = prometheus.NewDesc("bcr_series_retractions_total",
		"Times that an active series has lost coverage to a refutation, late evidence or an unfreeze.", []string{"series"}, nil)
	policyUpgradeDescription = prometheus.NewDesc("bcr_policy_upgrade_outstanding",
		"1 if the bare name of a built-in policy means an earlier version than this release's newest, else 0.", nil, nil)
)

// seriesCollector exports the coverage of each active series, and whether a policy upgrade is outstanding.
type seriesCollector struct{ store *Store }

func (seriesCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- seriesLagDescription
	descriptions <- seriesRetractionsDescription
	descriptions <- policyUpgradeDescription
}

// Collect exports nothing if storage has failed, so that the scrape still reports that failure.
func (c seriesCollector) Collect(metrics chan<- prometheus.Metric) {
	view, err := c.store.View()
	if err != nil {
		return
	}
	defer view.Release()
	if catalog, err := view.GetPolicyCatalog(); err == nil {
		metrics <- prometheus.MustNewConstMetric(policyUpgradeDescription, prometheus.GaugeValue, float64(min(len(catalog.ListOutdated()), 1)))
	}
	coverages, _ := view.ListSeriesCoverage()
	for i, coverage := range coverages {
		if coverage.IsRetired {
			continue
		}
		series := view.series[i]
		var attestedCount uint64
		if checkpoint, ok := view.LatestCheckpoint(); ok && checkpoint.Height >= series.GetFirstHeight() {
			attestedCount = checkpoint.Height + 1 - series.GetFirstHeight()
		}
		for stage, label := range map[Stage]string{StageOpen: "open", StageSwept: "swept", StageFinal: "final"} {
			lag := attestedCount
			for _, covered := range coverage.Ranges {
				if covered.Stage >= stage {
					lag -= covered.ThroughHeight + 1 - covered.FromHeight
				}
			}
			metrics <- prometheus.MustNewConstMetric(seriesLagDescription, prometheus.GaugeValue, float64(lag), coverage.Name, label)
		}
		metrics <- prometheus.MustNewConstMetric(seriesRetractionsDescription, prometheus.CounterValue, float64(series.GetRetractionCount()), coverage.Name)
	}
}
