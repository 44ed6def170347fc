package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxNamedIDs bounds the claim ids, and the series ids, in a verdict.
const maxNamedIDs = 16

// frontier is the end of coverage without a gap.
type frontier struct {
	// nextHeight is the first height that is not covered.
	nextHeight uint64
	// last is the span that ends below nextHeight, or nil if nothing is covered.
	last *span
}

// getLastHeight returns the last covered height, or nil.
func (f frontier) getLastHeight() *uint64 {
	if f.last == nil {
		return nil
	}
	return new(f.nextHeight - 1)
}

// chain is spans that cover every term without a gap. The stretches of partial spans can continue past the frontier.
type chain struct {
	frontier
	stretches []stretch
}

// followStretches appends stretches of sources from start until none continues, and returns where they end.
func (c *chain) followStretches(start frontier, sources []*layerSet, selected layer, minRank uint64) frontier {
	for i, exhaustedCount := 0, 0; exhaustedCount < len(sources); i++ {
		exhaustedCount++
		if next := sources[i%len(sources)][selected].findStretch(start.nextHeight, minRank); next.count > 0 {
			c.stretches = append(c.stretches, next)
			start, exhaustedCount = frontier{nextHeight: next.last.ThroughHeight + 1, last: next.last}, 1
		}
	}
	return start
}

// extendChain continues extended as far as the spans of at least minRank allow. It uses partial spans only at heights
// where no full span continues, so their number does not affect a wallet that needs none.
func (c *coverage) extendChain(extended chain, selected layer, minRank uint64) chain {
	var classEnds []frontier
	for {
		extended.frontier = extended.followStretches(extended.frontier, c.full, selected, minRank)
		if len(c.classes) == 0 {
			return extended
		}
		attempt := extended
		for i := range c.classes {
			if i == len(classEnds) {
				classEnds = append(classEnds, frontier{})
			}
			if classEnds[i].nextHeight <= extended.nextHeight {
				if classEnds[i] = attempt.followStretches(extended.frontier, c.classes[i].partial, selected, minRank); classEnds[i] == extended.frontier {
					return extended
				}
			}
		}
		extended.stretches = attempt.stretches
		extended.frontier = slices.MinFunc(classEnds, func(left, right frontier) int { return cmp.Compare(left.nextHeight, right.nextHeight) })
	}
}

// buildChain returns the longest chain from the first height of required with bonds of at least minBond.
func (c *coverage) buildChain(required *Policy, selected layer, minBond uint64) chain {
	return c.extendChain(chain{frontier: frontier{nextHeight: required.FirstHeight}}, selected, minBond)
}

func (c *chain) getMinRank() uint64 {
	minRank := uint64(math.MaxUint64)
	for i := range c.stretches {
		minRank = min(minRank, c.stretches[i].minRank)
	}
	return minRank
}

// maximizeBond returns the highest minimum bond with which a layer reaches the target of required, as longest does.
// Another claim can only raise it. The returned chain reaches the target with such bonds, and ends where longest ends.
func (c *coverage) maximizeBond(required *Policy, selected layer, longest chain) (chain, uint64) {
	best, low, high := longest, longest.getMinRank(), c.maxBond
	// low is usually the result, so every other step of the binary search tests low+1.
	for isBisecting := false; low < high; isBisecting = !isBisecting {
		minBond := low + 1
		if isBisecting {
			minBond += (high - minBond) / 2
		}
		if candidate := c.buildChain(required, selected, minBond); required.isReachedBy(candidate.frontier) {
			best, low = candidate, candidate.getMinRank()
		} else {
			high = minBond - 1
		}
	}
	if best.nextHeight < longest.nextHeight {
		best = c.extendChain(best, selected, required.MinBond)
	}
	return best, low
}

// Page selects claims from all those of a verdict's coverage.
type Page struct{ Offset, Size uint64 }

// describeCoverage returns the API form of longest, which reaches the target of required in a layer.
func (c *coverage) describeCoverage(required *Policy, selected layer, longest chain, page Page) *bcrv1.Coverage {
	best, minBond := c.maximizeBond(required, selected, longest)
	described := &bcrv1.Coverage{
		FromHeight:       required.FirstHeight,
		ThroughHeight:    best.last.ThroughHeight,
		ThroughTimestamp: best.last.ThroughTimestamp,
		BondsReturned:    selected == finalLayer,
	}
	_, described.BurnIfRefuted = claim.SplitBond(minBond)
	lister := claimLister{described: described, page: page}
	for _, next := range best.stretches {
		lister.addStretch(next)
	}
	described.IdsTruncated = described.GetIdsTruncated() || uint64(len(described.GetClaimIds())) < described.GetClaimCount()
	return described
}

// claimLister counts the distinct claims of a chain, and names its series and one page of its claims.
type claimLister struct {
	described *bcrv1.Coverage
	page      Page
	// partialSequences holds the partial claims so far. Only those can be in several stretches.
	partialSequences map[registry.Sequence]bool
}

func (l *claimLister) addStretch(added stretch) {
	endCount := l.described.GetClaimCount() + uint64(added.count)
	for next := range added.iterateSpans(l.described.GetThroughHeight()) {
		switch {
		case next.seriesID != 0:
			l.addSeries(next.seriesID)
		case next.partialTerms == nil && l.isPageFull():
			l.described.ClaimCount = endCount
			return
		case next.partialTerms == nil:
			l.addClaim(next)
		case !l.partialSequences[next.Sequence]:
			if l.partialSequences == nil {
				l.partialSequences = make(map[registry.Sequence]bool, added.count)
			}
			l.partialSequences[next.Sequence] = true
			l.addClaim(next)
		}
	}
}

func (l *claimLister) isPageFull() bool { return uint64(len(l.described.GetClaimIds())) == l.page.Size }

func (l *claimLister) addClaim(added *span) {
	if l.described.GetClaimCount() >= l.page.Offset && !l.isPageFull() {
		l.described.ClaimIds = append(l.described.ClaimIds, added.ClaimID.Hex())
	}
	l.described.ClaimCount++
}

func (l *claimLister) addSeries(seriesID uint64) {
	switch {
	case slices.Contains(l.described.GetSeriesIds(), seriesID):
	case len(l.described.GetSeriesIds()) == maxNamedIDs:
		l.described.IdsTruncated = true
	default:
		l.described.SeriesIds = append(l.described.SeriesIds, seriesID)
	}
}
