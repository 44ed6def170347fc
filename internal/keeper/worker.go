package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// standbyInterval is how long a backlog may make no progress before a keeper that lost a race for it attempts it again.
const standbyInterval = time.Second

// sourceLagTimeout is how long a worker may wait for its sources to reach a checkpoint while the keeper stays ready.
const sourceLagTimeout = 10 * time.Second

// worker claims either the tail or the gaps of one series, so that a long repair does not delay the tail. The goroutine
// of handleSnapshots owns it, and lends minCommitIndex to one seal at a time.
type worker struct {
	*keeper
	seriesID   uint64
	component  string
	listRanges func(*snapshot, *bcrv1.Series) []claim.Range
	// snapshots holds the latest snapshot that the worker has not taken.
	snapshots chan *snapshot

	// minCommitIndex is that of the worker's latest seal or read. An older snapshot may list a claimed range.
	minCommitIndex uint64
	// awaitedSnapshot is that of the latest attempt if a source lacked its checkpoint, and otherwise nil.
	awaitedSnapshot *snapshot
	// lagStartTime is the end of the first such attempt since any other one, or zero. lagHeight is that attempt's checkpoint.
	lagStartTime time.Time
	lagHeight    uint64
}

func (k *keeper) newWorkers(series *bcrv1.Series) []*worker {
	newWorker := func(name string, listRanges func(*snapshot, *bcrv1.Series) []claim.Range) *worker {
		return &worker{
			keeper:     k,
			seriesID:   series.GetSeriesId(),
			component:  fmt.Sprintf("%s of series %d (%s)", name, series.GetSeriesId(), series.GetDefinition().GetName()),
			listRanges: listRanges,
			snapshots:  make(chan *snapshot, 1),
		}
	}
	return []*worker{newWorker("tail", listUnclaimedTail), newWorker("gaps", listGaps)}
}

// listRangeAbove returns the attested heights of series above height, or all of them if height is nil. The range
// starts at logIndex of its first block.
func listRangeAbove(state *snapshot, series *bcrv1.Series, height *uint64, logIndex uint32) []claim.Range {
	from := series.GetDefinition().GetFirstHeight()
	if height != nil {
		from = *height + 1
	}
	if from > state.checkpoint.Height {
		return nil
	}
	return []claim.Range{{From: claim.Bound{Height: from, LogIndex: logIndex}, End: claim.Bound{Height: state.checkpoint.Height + 1}}}
}

func acceptsClaims(series *bcrv1.Series) bool {
	return !series.GetRetired() || series.GetAcceptsRepairs()
}

func listUnclaimedTail(state *snapshot, series *bcrv1.Series) []claim.Range {
	if series.GetRetired() {
		return nil
	}
	return listRangeAbove(state, series, series.TipHeight, series.GetTipLogIndex())
}

// listGaps returns the latest gap first, because it is the likeliest to lie in the tail of a verdict. After an
// unfreeze, the last gap of a retired series may be attested only in part.
func listGaps(state *snapshot, series *bcrv1.Series) (gaps []claim.Range) {
	for _, gap := range slices.Backward(series.GetGaps()) {
		attested := claim.RangeFromProto(gap)
		if attested.End = attested.Clamp(claim.Bound{Height: state.checkpoint.Height + 1}); !attested.IsEmpty() {
			gaps = append(gaps, attested)
		}
	}
	return gaps
}

// offerSnapshot never blocks, provided that only one goroutine calls it.
func (w *worker) offerSnapshot(state *snapshot) {
	select {
	case <-w.snapshots:
	default:
	}
	w.snapshots <- state
}

func (w *worker) handleSnapshots(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case state := <-w.snapshots:
			w.claimUntilDone(ctx, state)
		}
	}
}

// claimUntilDone repeats its attempt, each time with a new snapshot, until the worker's ranges are claimed or ctx ends.
func (w *worker) claimUntilDone(ctx context.Context, state *snapshot) {
	for backoff := newBackoff(); ctx.Err() == nil; state = nil {
		next, err := w.findTask(ctx, state)
		if err == nil && len(next.ranges) > 0 {
			err = w.claimRanges(ctx, next)
		}
		isDone := err == nil
		if w.recordSourceLag(ctx, next, err) {
			_ = backoff.Sleep(ctx) // The loop condition checks ctx.
			continue
		}
		if lost, isLost := errors.AsType[lostRaceError](err); isLost {
			err = w.confirmLostRace(ctx, lost)
		}
		if w.health.recordResult(ctx, w.component, err); isDone {
			return
		}
		if err == nil {
			backoff.Reset()
		}
		_ = backoff.Sleep(ctx) // The loop condition checks ctx.
	}
}

// recordSourceLag notes whether attempted failed because a source lacked its checkpoint, and reports whether that has lasted for
// less than sourceLagTimeout.
func (w *worker) recordSourceLag(ctx context.Context, attempted task, err error) (isWithinTimeout bool) {
	if w.awaitedSnapshot = nil; len(attempted.ranges) == 0 {
		return false
	}
	if !hasLaggingSource(err) {
		w.lagStartTime = time.Time{}
		return false
	}
	w.awaitedSnapshot = attempted.state
	// Another keeper may have claimed the ranges of lagHeight before any attempt could show that the source has reached it.
	if height := attempted.state.checkpoint.Height; w.lagStartTime.IsZero() || height < w.lagHeight || height > w.lagHeight && w.hasSourceReached(ctx, w.lagHeight) {
		w.lagStartTime, w.lagHeight = time.Now(), height
	}
	return time.Since(w.lagStartTime) < sourceLagTimeout
}

func (k *keeper) hasSourceReached(ctx context.Context, checkpointHeight uint64) bool {
	request := &bcrv1.GetBlocksRequest{FromHeight: checkpointHeight, ThroughHeight: checkpointHeight} // A header needs no attestation.
	_, _, err := client.CallSourcesWithTimeout(ctx, k.sources, 1, func(ctx context.Context, source client.Source) (*bcrv1.GetBlocksResponse, error) {
		return source.GetBlocks(ctx, request)
	})
	return err == nil
}

// hasLaggingSource reports whether err, or any of the sources' failures that it joins, has the reason RangeNotCovered.
func hasLaggingSource(err error) bool {
	var joined interface{ Unwrap() []error }
	return apierror.ReasonOf(err) == apierror.RangeNotCovered || errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), hasLaggingSource)
}

// task is the ranges of one series that a worker has to claim.
type task struct {
	state      *snapshot
	definition claim.SeriesDefinition
	ranges     []claim.Range
}

// findTask reads a new snapshot if state is nil or stale.
func (w *worker) findTask(ctx context.Context, state *snapshot) (found task, err error) {
	if state == nil || state.GetCommitIndex() < w.minCommitIndex {
		if state, err = w.fetchSnapshot(ctx, nil); err != nil {
			return task{}, err
		}
	}
	// A source that stays behind never has the newest checkpoint, but reaches each earlier one.
	if awaited := w.awaitedSnapshot; awaited != nil && awaited.GetRegistryEpoch() == state.GetRegistryEpoch() &&
		awaited.GetUnfreezeEpoch() == state.GetUnfreezeEpoch() && awaited.checkpoint.AttestorEpoch == state.checkpoint.AttestorEpoch {
		state = &snapshot{state.ListSeriesResponse, awaited.checkpoint}
	}
	w.minCommitIndex, found.state = state.GetCommitIndex(), state
	for _, series := range state.GetSeries() {
		if series.GetSeriesId() == w.seriesID && acceptsClaims(series) {
			found.ranges = w.listRanges(state, series)
			found.definition, err = claim.SeriesDefinitionFromProto(series.GetDefinition())
		}
	}
	return found, err
}

// confirmLostRace returns lost if the refused range is still unclaimed, unless a newer checkpoint has outdated its end. In a
// backlog it waits while the winner of the range makes progress, so that the source proves the backlog only once.
func (w *worker) confirmLostRace(ctx context.Context, lost lostRaceError) error {
	current, err := w.findTask(ctx, nil)
	if err != nil {
		return err
	}
	refused := lost.draft.GetRange()
	if i := slices.IndexFunc(current.ranges, func(unclaimed claim.Range) bool { return unclaimed.Contains(refused) }); i >= 0 {
		if !lost.draft.hasSuccessor && refused.End.IsBefore(current.ranges[i].End) {
			return nil // A short claim must end at a recent checkpoint, and the next attempt does.
		}
		return lost.error
	}
	w.metrics.lostRaces.Inc()
	for lost.draft.hasSuccessor && countBlocks(current.ranges) > recentBlockCount && wait.Sleep(ctx, standbyInterval) == nil {
		previous := current
		if current, err = w.findTask(ctx, nil); len(current.ranges) == 0 || current.ranges[0].From == previous.ranges[0].From {
			break
		}
	}
	return err
}
