package keeper

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
)

type metrics struct {
	sealedClaims, lostRaces, indexFailures   prometheus.Counter
	ready, availableBalance, escrowedBalance prometheus.Gauge
	tipLag, sweepLag, sweptHeight, gapBlocks *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer, sources *client.SourceSet) *metrics {
	factory := promauto.With(registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "bcr_keeper_source_failures_total", Help: "Calls to a source that failed or returned wrong data."},
		func() float64 { return float64(sources.CountFailures()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newSeriesGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"series"})
	}
	return &metrics{
		sealedClaims:     newCounter("bcr_keeper_sealed_claims_total", "Claims that this keeper bonded."),
		lostRaces:        newCounter("bcr_keeper_lost_races_total", "Claims whose range another keeper had claimed first."),
		indexFailures:    newCounter("bcr_keeper_index_failures_total", "Counts for which the index was unusable."),
		ready:            newGauge("bcr_keeper_ready", "1 if /readyz answers 200."),
		availableBalance: newGauge("bcr_keeper_available_balance", "Funds that the keeper can bond."),
		escrowedBalance:  newGauge("bcr_keeper_escrowed_balance", "Bonds of the keeper's open claims."),
		tipLag:           newSeriesGauge("bcr_keeper_unclaimed_blocks", "Attested blocks above the tip of the series."),
		sweepLag:         newSeriesGauge("bcr_keeper_unswept_blocks", "Attested blocks above the swept height of the series."),
		sweptHeight:      newSeriesGauge("bcr_keeper_swept_height", "The swept height of the series."),
		gapBlocks:        newSeriesGauge("bcr_keeper_gap_blocks", "Blocks in the gaps of the series."),
	}
}

// recordSeries relies on the order of the series: a retired one precedes an active one of the same name.
func (m *metrics) recordSeries(state *snapshot) {
	for _, series := range state.GetSeries() {
		name := series.GetDefinition().GetName()
		for gauge, value := range map[*prometheus.GaugeVec]uint64{
			m.tipLag:      countBlocks(listUnclaimedTail(state, series)),
			m.sweepLag:    countBlocks(listRangeAbove(state, series, series.SweptHeight, 0)),
			m.sweptHeight: series.GetSweptHeight(),
			m.gapBlocks:   countBlocks(listGaps(state, series)),
		} {
			if series.GetRetired() {
				gauge.DeleteLabelValues(name)
			} else {
				gauge.WithLabelValues(name).Set(float64(value))
			}
		}
	}
}

func countBlocks(ranges []claim.Range) (blockCount uint64) {
	for _, heights := range ranges {
		blockCount += heights.GetThroughHeight() + 1 - heights.From.Height
	}
	return blockCount
}
