package verdict

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// BlockTimes has the timestamps of attested blocks, which never decrease with the height.
type BlockTimes interface {
	GetTimestamp(height uint64) (uint64, error)
}

// BlockTimesLoader returns the block times of view once they include height.
type BlockTimesLoader func(ctx context.Context, view *registry.View, height uint64) (BlockTimes, error)

// UseBlockTimes supplies what lookbacks, plans and summaries need. Call it before the first evaluation.
func (e *Evaluator) UseBlockTimes(load BlockTimesLoader) { e.loadBlockTimes = load }

// lookbackStart is the first block that counts under a lookback.
type lookbackStart struct {
	height uint64
	// precedesSource reports that the source has no block that is old enough, so no verdict is clean.
	precedesSource bool
}

// lookback finds the start of each wallet under a policy with a Lookback. The start depends on the last covered block, and
// coverage is searched from the start, so a first search from latest finds that block.
//
// The evaluation's policy is a copy whose FirstHeight is the start of the selected wallet. Its TargetHeight is at least
// latest, so the coverage of a clean verdict joins that of the first search, and ends at the same block.
type lookback struct {
	required *Policy
	times    BlockTimes
	// sourceHeight is the source's first.
	sourceHeight uint64
	// latest counts back from the head, or from the policy's through_height. It applies to a wallet whose coverage misses the
	// target. No wallet's start is above it, or below minHeight.
	latest    lookbackStart
	minHeight uint64
	// end is the frontier of the first search of the selected wallet.
	end frontier
	// lastEnd and lastStart are the argument and the result of the latest search of findWalletStart.
	lastEnd   frontier
	lastStart lookbackStart
}

// getAttestedHeight returns the highest attested block that no unfreeze has revoked.
func getAttestedHeight(view *registry.View) (height uint64, isAttested bool) {
	checkpoint, hasCheckpoint := view.LatestCheckpoint()
	if goodHeights := view.LastGoodHeights(); checkpoint.AttestorEpoch < view.UnfreezeEpoch() {
		return min(checkpoint.Height, goodHeights[len(goodHeights)-1]), hasCheckpoint
	}
	return checkpoint.Height, hasCheckpoint
}

// newLookback returns the lookback of required, whose latest start counts back from the last attested block through maxHeight.
func (e *evaluation) newLookback(ctx context.Context, required *Policy, maxHeight uint64) (_ *lookback, err error) {
	l := &lookback{
		required: required, sourceHeight: e.view.Source().FirstHeight, latest: lookbackStart{required.FirstHeight, true}, minHeight: required.FirstHeight,
	}
	endHeight, isAttested := getAttestedHeight(e.view)
	if endHeight = min(endHeight, maxHeight); !isAttested || endHeight <= l.sourceHeight {
		return l, nil
	}
	if l.times, err = e.loadBlockTimes(ctx, e.view, endHeight); err != nil {
		return nil, err
	}
	endTimestamp, err := l.times.GetTimestamp(endHeight)
	if err == nil {
		l.latest, err = l.findStart(endTimestamp, endHeight)
	}
	earliest := l.latest
	if err == nil && required.TargetTimestamp != 0 {
		earliest, err = l.findStart(required.TargetTimestamp, min(l.latest.height, endHeight))
	}
	l.minHeight = earliest.height
	return l, err
}

// findStart returns the last block through maxHeight that is more than the lookback older than endTimestamp, or the policy's
// first height if that is later. So the start is one block early, and never late.
func (l *lookback) findStart(endTimestamp, maxHeight uint64) (_ lookbackStart, err error) {
	lookbackSeconds := uint64((l.required.Lookback-1)/time.Second) + 1
	startTimestamp := endTimestamp - min(lookbackSeconds, endTimestamp)
	olderCount := sort.Search(int(maxHeight+1-min(l.sourceHeight, maxHeight+1)), func(index int) bool {
		timestamp, readErr := l.times.GetTimestamp(l.sourceHeight + uint64(index))
		err = cmp.Or(err, readErr)
		return timestamp >= startTimestamp
	})
	if olderCount == 0 {
		return lookbackStart{l.required.FirstHeight, true}, err
	}
	return lookbackStart{height: max(l.sourceHeight+uint64(olderCount)-1, l.required.FirstHeight)}, err
}

// getEndLayer returns the layer whose frontier is the last covered block of a verdict.
func (p *Policy) getEndLayer() layer {
	if p.MaxLag != 0 || p.isTailOmitted {
		return sweptLayer
	}
	return finalLayer
}

// findWalletStart returns the start of a wallet whose coverage from latest extends to end.
func (l *lookback) findWalletStart(end frontier) (lookbackStart, error) {
	if l.latest.precedesSource || l.required.TargetTimestamp == 0 || !l.required.isReachedBy(end) {
		return l.latest, nil
	}
	if end != l.lastEnd {
		start, err := l.findStart(end.lastTimestamp, l.latest.height)
		if err != nil {
			return start, err
		}
		l.lastEnd, l.lastStart = end, start
	}
	return l.lastStart, nil
}

// beginLookback replaces the policy of e with the copy that setStart modifies.
func (e *evaluation) beginLookback(ctx context.Context) (err error) {
	required, maxHeight := e.policy, e.policy.TargetHeight
	if required.TargetTimestamp != 0 {
		maxHeight, _ = getAttestedHeight(e.view)
	}
	if e.lookback, err = e.newLookback(ctx, required, maxHeight); err != nil {
		return err
	}
	e.policy = new(*required)
	e.policy.TargetHeight = max(required.TargetHeight, e.lookback.latest.height)
	e.setStart(e.lookback.latest)
	return nil
}

func (e *evaluation) setStart(start lookbackStart) {
	e.start, e.policy.FirstHeight = start, start.height
}

// selectStart sets the start of the wallet whose spans are loaded.
func (e *evaluation) selectStart() error {
	if e.lookback == nil {
		return nil
	}
	endLayer := e.policy.getEndLayer()
	covered := &e.layerSearches[endLayer]
	if err := covered.runToEnd(e, path{frontier: frontier{nextHeight: e.lookback.latest.height}}, e.policy.getSelection(endLayer)); err != nil {
		return err
	}
	e.lookback.end = covered.frontier
	start, err := e.lookback.findWalletStart(covered.frontier)
	e.setStart(start)
	return err
}

// findEventInLookback is findEvent under a lookback. Only an event between minHeight and latest needs the wallet's own start.
func (e *evaluation) findEventInLookback(ctx context.Context, wallet common.Address) (*registry.ProvenEvent, error) {
	e.setStart(e.lookback.latest)
	e.eventEndHeight = 0
	proven, err := e.findEventFrom(ctx, wallet, e.lookback.minHeight)
	if proven == nil || err != nil {
		return nil, err
	}
	if e.eventEndHeight = proven.Event.Height + 1; proven.Event.Height < e.start.height {
		err = e.loadSpans(wallet, registry.StageOpen)
	}
	if err != nil || proven.Event.Height < e.start.height {
		return nil, err
	}
	return proven, nil
}
