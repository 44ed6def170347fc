package watcher

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// Metrics holds the metrics of every watcher of a process, labeled by payee.
type Metrics struct {
	checkedClaims, refutations, indexFaults *prometheus.CounterVec
	lag, remainingWindow, feedTime          *prometheus.GaugeVec
}

type watcherMetrics struct {
	checkedClaims, wonRefutations, lostRefutations, indexFaults prometheus.Counter
	lag, remainingWindow, feedTime                              prometheus.Gauge
}

// NewMetrics registers the watcher metrics.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, append(labels, "watcher"))
	}
	newGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"watcher"})
	}
	return &Metrics{
		checkedClaims:   newCounter("bcr_watcher_checked_claims_total", "Claims counted in an index."),
		refutations:     newCounter("bcr_watcher_refutations_total", "Refutations sent, by whether they won the bond.", "result"),
		indexFaults:     newCounter("bcr_watcher_index_faults_total", "Counts below a claim's member count, and surpluses that no source proved."),
		lag:             newGauge("bcr_watcher_lag_claims", "Claims received and not yet resolved."),
		remainingWindow: newGauge("bcr_watcher_oldest_unswept_remaining_seconds", "Least window left on an unresolved open claim; +Inf if there is none."),
		feedTime:        newGauge("bcr_watcher_feed_timestamp_seconds", "Unix time of the latest response of the sweep feed."),
	}
}

func (m *Metrics) bindWatcher(payee common.Address) watcherMetrics {
	label := hexfield.FormatAddress(payee)
	m.remainingWindow.WithLabelValues(label).Set(math.Inf(1))
	return watcherMetrics{
		checkedClaims:   m.checkedClaims.WithLabelValues(label),
		wonRefutations:  m.refutations.WithLabelValues("won", label),
		lostRefutations: m.refutations.WithLabelValues("lost", label),
		indexFaults:     m.indexFaults.WithLabelValues(label),
		lag:             m.lag.WithLabelValues(label),
		remainingWindow: m.remainingWindow.WithLabelValues(label),
		feedTime:        m.feedTime.WithLabelValues(label),
	}
}
