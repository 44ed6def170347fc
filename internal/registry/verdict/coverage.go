package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// span is a claim that meets the policy's bond and window, with the terms of the policy that it covers.
type span struct {
	registry.Span
	terms *termSet
	// isUsed marks the spans that the reported coverage consists of.
	isUsed bool
}

// filterScan is the progress of collectSpans through the spans of one filter, from the highest height down.
type filterScan struct {
	filterID uint64
	terms    *termSet
	// The spans kept most recently cover [lowest, highest] without a gap.
	lowest, highest uint64
}

// collectSpans adds the spans from scan that cover something new. It leaves a filter as soon as its spans reach
// down to uncoveredHeight, so one claim over the whole history hides any number of older ones.
func (e *evaluation) collectSpans(scan func(registry.SpanVisitor) error) error {
	var current filterScan
	err := scan(func(next registry.Span) (bool, error) {
		if next.FilterID != current.filterID {
			terms, err := e.findOverlap(next.FilterID)
			if terms == nil {
				return false, err
			}
			current = filterScan{filterID: next.FilterID, terms: terms, lowest: math.MaxUint64}
		}
		return e.addSpan(&current, next), nil
	})
	slices.SortFunc(e.spans, func(left, right *span) int { return cmp.Compare(left.FromHeight, right.FromHeight) })
	return err
}

// addSpan keeps next if it extends current downwards, and reports whether later spans of the filter can matter.
func (e *evaluation) addSpan(current *filterScan, next registry.Span) bool {
	if next.ThroughHeight < e.uncoveredHeight {
		return false
	}
	if next.Bond < e.policy.MinBond || next.WindowMs < e.policy.MinWindowMs || next.FromHeight >= current.lowest {
		return true
	}
	e.spans = append(e.spans, &span{Span: next, terms: current.terms})
	if next.ThroughHeight+1 < current.lowest {
		current.highest = next.ThroughHeight
	}
	if current.lowest = next.FromHeight; current.lowest > e.uncoveredHeight {
		return true
	}
	if *current.terms == e.allTerms {
		e.uncoveredHeight = current.highest + 1
	}
	return false
}

// chain is a shortest sequence of spans that covers one class of terms without a gap from the policy's first height.
type chain []*span

// extend returns the chain with next appended, or in place of the last span, if it then reaches higher. Spans
// must arrive by ascending FromHeight.
func (c chain) extend(next *span, firstHeight uint64) chain {
	switch uncoveredHeight := c.getUncoveredHeight(firstHeight); {
	case next.FromHeight > uncoveredHeight || next.ThroughHeight < uncoveredHeight:
		return c
	case len(c) > 0 && next.FromHeight <= c[:len(c)-1].getUncoveredHeight(firstHeight):
		return append(c[:len(c)-1], next)
	default:
		return append(c, next)
	}
}

func (c chain) getUncoveredHeight(firstHeight uint64) uint64 {
	if len(c) == 0 {
		return firstHeight
	}
	return c[len(c)-1].ThroughHeight + 1
}

// findCoverage returns the longest range from the policy's first height that the spans cover for every term. It
// returns nil if that range misses the policy's target, or if the registry is frozen.
func (e *evaluation) findCoverage() *bcrv1.Coverage {
	if len(e.spans) == 0 || e.view.IsFrozen() {
		return nil
	}
	classes := e.listTermClasses()
	chains := make([]chain, len(classes))
	for classIndex, next := range e.joinSpans(classes) {
		chains[classIndex] = chains[classIndex].extend(next, e.policy.FirstHeight)
	}
	var shortest *span
	for _, spans := range chains {
		if len(spans) == 0 || !e.policy.isReachedBy(spans[len(spans)-1]) {
			return nil
		}
		if last := spans[len(spans)-1]; shortest == nil || last.ThroughHeight < shortest.ThroughHeight {
			shortest = last
		}
	}
	return e.describeCoverage(chains, shortest)
}

// describeCoverage names the claims of chains up to the end of shortest.
func (e *evaluation) describeCoverage(chains []chain, shortest *span) *bcrv1.Coverage {
	coverage := &bcrv1.Coverage{
		FromHeight:       e.policy.FirstHeight,
		ThroughHeight:    shortest.ThroughHeight,
		ThroughTimestamp: shortest.ThroughTimestamp,
		BurnIfRefuted:    math.MaxUint64,
	}
	for _, spans := range chains {
		for i := 0; spans[:i].getUncoveredHeight(e.policy.FirstHeight) <= shortest.ThroughHeight; i++ {
			if used := spans[i]; !used.isUsed {
				used.isUsed = true
				_, burned := claim.SplitBond(used.Bond)
				coverage.BurnIfRefuted = min(coverage.BurnIfRefuted, burned)
				coverage.ClaimIds = append(coverage.ClaimIds, used.ClaimID.Hex())
			}
		}
	}
	return coverage
}
