package verdict

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// seriesKey is all that the coverage of the series depends on.
type seriesKey struct {
	view *registry.View
	policyKey
	// coversDataSlots is false for a wallet whose matches in event data a series does not record.
	coversDataSlots bool
	// minStage raises the stage of every range.
	minStage registry.Stage
}

// seriesCoverage is the coverage that all series give to each wallet. It is immutable.
type seriesCoverage struct {
	key seriesKey
	coverage
}

// loadSeriesCoverage returns what the series cover for wallet. Consecutive wallets and requests mostly share it.
func (e *evaluation) loadSeriesCoverage(wallet common.Address, minStage registry.Stage) (*coverage, error) {
	if e.policy.IgnoresSeries {
		return &emptySummary.coverage, nil
	}
	key := seriesKey{e.view, e.policy.getKey(), claim.IsIndexedInData(&wallet), minStage}
	if e.series != nil && e.series.key == key {
		return &e.series.coverage, nil
	}
	allSeries, err := e.view.ListSeriesCoverage()
	if err != nil {
		return nil, err
	}
	var fullSpans, partialSpans []*span
	for i := range allSeries {
		terms, err := e.findOverlap(allSeries[i].FilterID)
		if terms != nil && !key.coversDataSlots {
			terms = e.removeDataSlots(terms)
		}
		switch {
		case err != nil:
			return nil, err
		case terms == nil:
		case *terms == e.allTerms:
			fullSpans = appendSeriesSpans(fullSpans, &allSeries[i], nil, minStage)
		default:
			partialSpans = appendSeriesSpans(partialSpans, &allSeries[i], terms, minStage)
		}
	}
	maxBond := max(findMaxBond(fullSpans), findMaxBond(partialSpans))
	e.series = &seriesCoverage{key, coverage{
		full:    []*layerSet{emptyLayerSet.addSpans(fullSpans, key.minWindowMs)},
		classes: buildClasses(&e.allTerms, partialSpans, key.minWindowMs),
		maxBond: maxBond,
	}}
	e.lastSeries.Store(e.series)
	return &e.series.coverage, nil
}

func appendSeriesSpans(dst []*span, series *registry.SeriesCoverage, partialTerms *termSet, minStage registry.Stage) []*span {
	for _, covered := range series.Ranges {
		dst = append(dst, &span{seriesID: series.ID, partialTerms: partialTerms, Span: registry.Span{
			Stage: max(covered.Stage, minStage), Bond: series.Bond, WindowMs: series.WindowMs,
			FromHeight: covered.FromHeight, ThroughHeight: covered.ThroughHeight, ThroughTimestamp: covered.ThroughTimestamp,
		}})
	}
	return dst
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
