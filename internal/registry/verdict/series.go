package verdict

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// seriesKey is all that the coverage of the series depends on.
type seriesKey struct {
	view       *registry.View
	filterHash common.Hash
	isIgnored  bool
	// coversDataSlots is false for a wallet whose matches in event data a series does not record.
	coversDataSlots bool
	// minStage raises the stage of every range.
	minStage registry.Stage
}

// seriesCoverage is the coverage that all series give to each wallet. It is immutable.
type seriesCoverage struct {
	key   seriesKey
	spans []span
	// end is that of the span that reaches furthest.
	end frontier
}

// selectSeries makes a wallet without claims the subject of searches. Consecutive wallets and requests mostly share its spans.
func (e *evaluation) selectSeries(coversDataSlots bool, minStage registry.Stage) error {
	if key := (seriesKey{e.view, e.policy.Filter.Hash(), e.policy.IgnoresSeries, coversDataSlots, minStage}); e.series == nil || e.series.key != key {
		loaded, err := e.loadSeriesCoverage(key)
		if err != nil {
			return err
		}
		e.series = loaded
		e.lastSeries.Store(loaded)
	}
	e.seriesSpans, e.walletSpans, e.spanCount = e.series.spans, e.walletSpans[:0], 0
	return nil
}

func (e *evaluation) loadSeriesCoverage(key seriesKey) (*seriesCoverage, error) {
	loaded := &seriesCoverage{key: key}
	allSeries, err := e.view.ListSeriesCoverage()
	if err != nil || key.isIgnored {
		return loaded, err
	}
	for i := range allSeries {
		terms, err := e.findOverlap(allSeries[i].FilterID)
		if err != nil {
			return nil, err
		}
		if !key.coversDataSlots {
			terms = e.removeDataSlots(terms)
		}
		if !terms.isEmpty() {
			loaded.addSeries(&allSeries[i], terms)
		}
	}
	return loaded, nil
}

// addSeries adds the ranges of series. A search prefers them to claims on the wallet, because they need no read.
func (c *seriesCoverage) addSeries(series *registry.SeriesCoverage, terms *termSet) {
	for _, covered := range series.Ranges {
		c.spans = append(c.spans, span{seriesID: series.ID, terms: terms, knownStage: max(covered.Stage, c.key.minStage), Span: registry.Span{
			FilterID: series.FilterID, Priority: math.MaxUint64,
			MinBond: series.Bond, MaxBond: series.Bond, MinWindowMs: series.WindowMs, MaxWindowMs: series.WindowMs,
			FromHeight: covered.FromHeight, ThroughHeight: covered.ThroughHeight, ThroughTimestamp: covered.ThroughTimestamp,
		}})
		if covered.ThroughHeight >= c.end.nextHeight {
			c.end = c.spans[len(c.spans)-1].getEnd()
		}
	}
}

func (e *evaluation) removeDataSlots(terms *termSet) *termSet {
	topicTerms := new(termSet)
	for i, term := range e.policy.Filter.Terms() {
		if terms.hasTerm(i) && term.Slot < claim.Data0 {
			topicTerms.addTerm(i)
		}
	}
	return topicTerms
}
