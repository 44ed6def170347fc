package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// span is the range of one claim on a wallet, or of adjacent claims of a series. It is immutable.
type span struct {
	registry.Span
	// partialTerms is the terms of the policy that the span covers, or nil if it covers all.
	partialTerms *termSet
	// seriesID is 0 for a claim on the wallet.
	seriesID uint64
}

// layer selects spans and ranks them.
type layer uint8

const (
	// finalLayer has the final spans that meet the policy's window, ranked by bond.
	finalLayer layer = iota
	// claimedLayer has the open ones too.
	claimedLayer
	// tailLayer has every span. The ranks of open claims on a wallet are their inverted sequences, since the sweep passes
	// them in seal order. Other spans have sweptRank or unsweptRank.
	tailLayer
	layerCount
)

const (
	unsweptRank = 0
	sweptRank   = math.MaxUint64
)

func (s *span) getRank(selected layer) uint64 {
	switch {
	case selected != tailLayer:
		return s.Bond
	case s.Stage != registry.StageOpen:
		return sweptRank
	case s.seriesID != 0:
		return unsweptRank
	default:
		return uint64(^s.Sequence)
	}
}

// layerSet is the envelopes of one set of spans. It is immutable.
type layerSet [layerCount]envelope

var emptyLayerSet = &layerSet{{layer: finalLayer}, {layer: claimedLayer}, {layer: tailLayer}}

// addSpans returns the envelopes of l's spans and added, which it reorders.
func (l *layerSet) addSpans(added []*span, minWindowMs uint64) *layerSet {
	if len(added) == 0 {
		return l
	}
	slices.SortFunc(added, func(left, right *span) int { return cmp.Compare(left.FromHeight, right.FromHeight) })
	merged := *l
	merged[tailLayer] = l[tailLayer].addSpans(added)
	if added = slices.DeleteFunc(added, func(s *span) bool { return s.WindowMs < minWindowMs }); len(added) > 0 {
		merged[claimedLayer] = l[claimedLayer].addSpans(added)
	}
	final := slices.DeleteFunc(added, func(s *span) bool { return s.Stage != registry.StageFinal })
	if l == emptyLayerSet && len(final) == len(added) {
		merged[finalLayer] = merged[claimedLayer]
	} else if len(final) > 0 {
		merged[finalLayer] = l[finalLayer].addSpans(final)
	}
	return &merged
}

// coverage is a set of spans, arranged for the filter and window of one policy. It is immutable.
type coverage struct {
	// full holds the spans that cover every term.
	full []*layerSet
	// classes holds the other spans. It partitions the terms, or is empty if there are no such spans.
	classes []termClass
	maxBond uint64
	// claims is set by joinCoverage, to the part that is not from a series.
	claims *coverage
}

// visitEnvelopes visits each envelope of a layer, whatever its terms.
func (c *coverage) visitEnvelopes(selected layer, visit func(*envelope)) {
	for _, source := range c.full {
		visit(&source[selected])
	}
	for i := range c.classes {
		for _, source := range c.classes[i].partial {
			visit(&source[selected])
		}
	}
}

// termClass is a set of terms of which each span covers all or none, with the partial spans that cover it.
type termClass struct {
	terms   termSet
	partial []*layerSet
}

// buildClasses returns the classes of spans that each cover a part of allTerms.
func buildClasses(allTerms *termSet, partialSpans []*span, minWindowMs uint64) (classes []termClass) {
	if len(partialSpans) == 0 {
		return nil
	}
	var covering []*span
	for _, terms := range partitionTerms(allTerms, partialSpans) {
		representative := terms.getFirstTerm()
		covering = covering[:0]
		for _, next := range partialSpans {
			if next.partialTerms.hasTerm(representative) {
				covering = append(covering, next)
			}
		}
		classes = append(classes, termClass{terms: terms, partial: []*layerSet{emptyLayerSet.addSpans(covering, minWindowMs)}})
	}
	return classes
}

// joinCoverage returns the coverage of the spans of the series (left) and of the claims on a wallet (right).
func joinCoverage(left, right *coverage) coverage {
	joined := coverage{full: slices.Concat(left.full, right.full), maxBond: max(left.maxBond, right.maxBond), claims: right}
	switch {
	case len(left.classes) == 0:
		joined.classes = right.classes
	case len(right.classes) == 0:
		joined.classes = left.classes
	}
	for i := range left.classes {
		for j := range right.classes {
			if shared, _ := left.classes[i].terms.splitBy(&right.classes[j].terms); !shared.isEmpty() {
				joined.classes = append(joined.classes, termClass{shared, slices.Concat(left.classes[i].partial, right.classes[j].partial)})
			}
		}
	}
	return joined
}
