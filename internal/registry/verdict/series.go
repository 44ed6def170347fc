package verdict

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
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
	// active has the series that are not retired and share a term with the policy.
	active []activeSeries
}

type activeSeries struct {
	firstHeight, bond, windowMs uint64
	terms                       *termSet
	lastOpen                    registry.OpenSeriesClaim
	// end is that of its last claim.
	end frontier
}

// needsWalletClaim reports whether reason is about a block of the tail for which the active series lack a term of the policy.
func (e *evaluation) needsWalletClaim(reason bcrv1.VerdictReason, frontiers *frontierSet) bool {
	missingHeight := frontiers[tailLayer].nextHeight
	if reason == bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT {
		missingHeight = frontiers[sweptLayer].nextHeight
	} else if reason != bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED {
		return false
	}
	return !e.hasActiveSeries(missingHeight, e.policy.getSelection(tailLayer))
}

// hasActiveSeries reports whether the active series whose claims count in selected have every term of the policy from height on.
func (e *evaluation) hasActiveSeries(height uint64, selected selection) bool {
	for term := range e.allTerms.listTerms {
		claimsTerm := func(series activeSeries) bool {
			return series.firstHeight <= height && e.countsForTerm(&series, term, selected)
		}
		if !slices.ContainsFunc(e.series.active, claimsTerm) {
			return false
		}
	}
	return true
}

func (e *evaluation) countsForTerm(series *activeSeries, term int, selected selection) bool {
	return series.terms.hasTerm(term) && series.bond >= selected.minBond && series.windowMs >= selected.minWindowMs &&
		!selected.exceedsMaxAge(series.windowMs) && !e.isFinalTooLate(series.lastOpen, selected)
}

// findActiveSeriesEnd returns how far the active series whose claims count in selected have claimed every term of the policy.
func (e *evaluation) findActiveSeriesEnd(selected selection) frontier {
	lowest := frontier{nextHeight: math.MaxUint64}
	for term := range e.allTerms.listTerms {
		var highest frontier
		for i := range e.series.active {
			if series := &e.series.active[i]; series.end.nextHeight > highest.nextHeight && e.countsForTerm(series, term, selected) {
				highest = series.end
			}
		}
		if !highest.hasCoverage {
			return highest
		}
		if highest.nextHeight < lowest.nextHeight {
			lowest = highest
		}
	}
	return lowest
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
	var end frontier
	for _, covered := range series.Ranges {
		c.spans = append(c.spans, span{seriesID: series.ID, lastOpen: &series.LastOpen, terms: terms, knownStage: max(covered.Stage, c.key.minStage), Span: registry.Span{
			FilterID: series.FilterID, Priority: math.MaxUint64,
			MinBond: series.Bond, MaxBond: series.Bond, MinWindowMs: series.WindowMs, MaxWindowMs: series.WindowMs,
			FromHeight: covered.FromHeight, ThroughHeight: covered.ThroughHeight, ThroughTimestamp: covered.ThroughTimestamp,
		}})
		if covered.ThroughHeight >= end.nextHeight {
			end = c.spans[len(c.spans)-1].getEnd()
		}
	}
	if end.nextHeight > c.end.nextHeight {
		c.end = end
	}
	if !series.IsRetired && series.FirstHeight != nil {
		c.active = append(c.active, activeSeries{*series.FirstHeight, series.Bond, series.WindowMs, terms, series.LastOpen, end})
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
