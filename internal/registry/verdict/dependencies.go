package verdict

import (
	"math"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// The reason of a verdict without an event is a function of four frontiers (final, claimed, swept and unswept) and of
// sharedInputs. While a wallet's own claims do not change, each frontier is of one of two kinds:
//
//   - A shared frontier lies above those claims. Only the series move it, and equally for all wallets.
//   - A private frontier moves only if a series changes at or below it, and its comparisons change only if a target or
//     head passes it. Its height and timestamp are the wallet's triggers.
//
// So wallets with equal signatures keep equal reasons until an input passes one of their triggers.

// signature has the heights of a wallet's shared frontiers, and the comparisons of its private ones.
type signature struct {
	frontiers [4]struct {
		sharedHeight                                            uint64
		reachesTarget, isRecent, reachesHead, reachesCheckpoint bool
	}
	coversCheckpoint, coversDataSlots bool
}

// axis is a quantity in which a wallet has triggers.
type axis int

const (
	heightAxis axis = iota
	timestampAxis
	// On sweepAxis, the trigger is awaitsSweep if the sweep of a claim on the wallet could move its swept frontier.
	sweepAxis
	axisCount

	awaitsSweep = 1
)

type triggers struct {
	// heights ends with the end of the wallet's claims, which also stands in for each shared frontier.
	heights    [5]uint64
	timestamps [4]uint64
	sweep      [1]uint64
}

func (t *triggers) getValues(selected axis) []uint64 {
	return [...][]uint64{heightAxis: t.heights[:], timestampAxis: t.timestamps[:], sweepAxis: t.sweep[:]}[selected]
}

// sharedInputs is what changes the reasons of many wallets at once, apart from the refusal of the head, which changes
// those of equal signatures equally.
type sharedInputs struct {
	series                            []registry.SeriesCoverage
	sweptSequence                     registry.Sequence
	headHeight, checkpointHeight      uint64
	targetTimestamp, minHeadTimestamp uint64
}

// loadSharedInputs keeps the head of previous while there is none.
func (e *evaluation) loadSharedInputs(previous *sharedInputs) (inputs sharedInputs, err error) {
	checkpoint, _ := e.view.LatestCheckpoint()
	inputs = sharedInputs{
		headHeight: previous.headHeight, checkpointHeight: checkpoint.Height,
		targetTimestamp: e.policy.TargetTimestamp, minHeadTimestamp: e.policy.MinHeadTimestamp,
	}
	if e.head.height != nil {
		inputs.headHeight = *e.head.height
	}
	if inputs.series, err = e.view.ListSeriesCoverage(); err == nil {
		inputs.sweptSequence, err = e.view.GetSweptSequence()
	}
	return inputs, err
}

// findDependencies returns the signature and the triggers of wallet, which has no proven event.
func (e *evaluation) findDependencies(wallet common.Address, covered *coverage, final, swept frontier, inputs *sharedInputs) (key signature, found triggers) {
	extend := func(start frontier, selected layer, minRank uint64) frontier {
		return covered.extendChain(chain{frontier: start}, selected, minRank).frontier
	}
	frontiers := [...]frontier{final, extend(final, claimedLayer, e.policy.MinBond), swept, extend(swept, tailLayer, unsweptRank)}
	claimsEnd := covered.claims.findEndHeight(tailLayer)
	found.heights = [...]uint64{claimsEnd, claimsEnd, claimsEnd, claimsEnd, claimsEnd}
	for i, selected := range [...]layer{finalLayer, claimedLayer, tailLayer, tailLayer} {
		end, described := frontiers[i], &key.frontiers[i]
		if end.nextHeight > covered.claims.findEndHeight(selected) {
			described.sharedHeight = end.nextHeight
			continue
		}
		if found.heights[i] = end.nextHeight; end.last != nil {
			found.timestamps[i] = end.last.ThroughTimestamp
			described.reachesTarget, described.isRecent = e.policy.isReachedBy(end), end.last.ThroughTimestamp >= inputs.minHeadTimestamp
		}
		described.reachesHead, described.reachesCheckpoint = end.nextHeight > inputs.headHeight, end.nextHeight > inputs.checkpointHeight
	}
	if swept.nextHeight < min(claimsEnd, frontiers[len(frontiers)-1].nextHeight) {
		found.sweep[0] = awaitsSweep
	}
	key.coversCheckpoint = extend(frontier{nextHeight: inputs.checkpointHeight}, tailLayer, unsweptRank).last != nil
	key.coversDataSlots = claim.IsIndexedInData(&wallet)
	return key, found
}

// findEndHeight returns the height after the highest that a span of a layer covers for any term, or 0.
func (c *coverage) findEndHeight(selected layer) (endHeight uint64) {
	c.visitEnvelopes(selected, func(source *envelope) {
		if len(source.blocks) > 0 {
			last, _ := source.blocks.findSegment(math.MaxUint64)
			endHeight = max(endHeight, source.blocks.getSegment(last).span.ThroughHeight+1)
		}
	})
	return endHeight
}

// visitPassedRanges passes to visit ranges that contain every trigger that fires between previous and s.
func (s *sharedInputs) visitPassedRanges(previous *sharedInputs, visit func(axis, heightRange)) {
	visitMove := func(selected axis, from, to uint64) {
		if from != to {
			visit(selected, heightRange{min(from, to), min(max(from, to), math.MaxUint64-1) + 1})
		}
	}
	visitMove(heightAxis, previous.headHeight, s.headHeight)
	visitMove(heightAxis, previous.checkpointHeight, s.checkpointHeight)
	visitMove(timestampAxis, previous.targetTimestamp, s.targetTimestamp)
	visitMove(timestampAxis, previous.minHeadTimestamp, s.minHeadTimestamp)
	if s.sweptSequence > previous.sweptSequence {
		visit(sweepAxis, heightRange{awaitsSweep, awaitsSweep})
	} else if s.sweptSequence < previous.sweptSequence { // New watchers have yet to pass the claims.
		visit(sweepAxis, heightRange{0, awaitsSweep})
	}
	for i := range s.series {
		var previousRanges []registry.SeriesRange
		if i < len(previous.series) {
			previousRanges = previous.series[i].Ranges
		}
		visitSeriesChanges(previousRanges, s.series[i].Ranges, visit)
	}
}

// visitSeriesChanges visits the heights whose stage rose, and all heights from the first whose stage fell.
func visitSeriesChanges(previous, current []registry.SeriesRange, visit func(axis, heightRange)) {
	for len(previous) > 0 && len(current) > 0 && previous[0] == current[0] {
		previous, current = previous[1:], current[1:]
	}
	var bounds []uint64
	for _, covered := range slices.Concat(previous, current) {
		bounds = append(bounds, covered.FromHeight, covered.ThroughHeight+1)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i, height := range bounds {
		if gain := countStages(current, height) - countStages(previous, height); gain > 0 {
			visit(heightAxis, heightRange{height, bounds[i+1]})
		} else if gain < 0 {
			visit(heightAxis, heightRange{height, math.MaxUint64})
			return
		}
	}
}

// countStages returns the number of stages that height has reached in ranges.
func countStages(ranges []registry.SeriesRange, height uint64) int {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].ThroughHeight >= height })
	if index == len(ranges) || ranges[index].FromHeight > height {
		return 0
	}
	return int(ranges[index].Stage) + 1
}
