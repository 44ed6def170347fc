package watcher

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// deadlineSpreadMs is how far rendezvous hashing may reorder the deadlines of a backlog.
const deadlineSpreadMs = 1000

// sealedClaim is a sweep record with its filter.
type sealedClaim struct {
	*claim.SweepRecord
	filter *claim.Filter
	// unfreezeEpoch is the lowest attestor epoch of an index that can show the claim complete.
	unfreezeEpoch uint64
}

func (c sealedClaim) getScope(sourceID common.Hash) claim.Scope {
	scope := claim.Scope{SourceID: sourceID, FromHeight: c.FromHeight, ThroughHeight: c.ThroughHeight, Filter: c.filter}
	if c.HasSubject {
		scope.Subject = &c.Subject
	}
	return scope
}

// decodeClaims adds the response's filters to filters, and returns its claims.
func decodeClaims(response *bcrv1.StreamSweepResponse, filters map[uint64]*claim.Filter) ([]sealedClaim, error) {
	for _, definition := range response.GetFilters() {
		filter, err := claim.DecodeFilter(definition.GetEncoded())
		if err != nil {
			return nil, err
		}
		filters[definition.GetFilterId()] = filter
	}
	const typicalRecordSize = 30
	packed := response.GetRecords()
	records, err := claim.DecodeSweepRecords(make([]claim.SweepRecord, 0, len(packed)/typicalRecordSize), packed)
	if err != nil {
		return nil, err
	}
	claims := make([]sealedClaim, len(records))
	for i := range records {
		claims[i] = sealedClaim{&records[i], filters[records[i].FilterID], response.GetUnfreezeEpoch()}
		if claims[i].filter == nil {
			return nil, fmt.Errorf("claim %d has the undefined filter_id %d", records[i].Sequence, records[i].FilterID)
		}
	}
	return claims, nil
}

// getPriority orders the backlog, lowest first. A watcher that can sign works in seal order, so that its
// watermark advances. The others take the earliest deadline first, offset by their rendezvous rank, so that
// they cover different claims first.
func (w *watcher) getPriority(claims []sealedClaim) uint64 {
	if len(claims) == 0 {
		return 0
	}
	if w.Key != nil {
		return claims[0].Sequence
	}
	return getEarliestDeadline(claims) + uint64(w.stagger.getRank(claims[0].Sequence)*deadlineSpreadMs)
}

func getEarliestDeadline(claims []sealedClaim) uint64 {
	deadline := uint64(math.MaxUint64)
	for _, sealed := range claims {
		deadline = min(deadline, sealed.DeadlineClockMs)
	}
	return deadline
}

// sweepBacklog counts each task's claims. A claim with a surplus becomes a dispute, and the claims that could
// not be checked are queued again.
func (w *watcher) sweepBacklog(ctx context.Context) error {
	checker := w.Indexes.newChecker(w.Genesis.Source.ID, w.Key != nil)
	for {
		current, err := w.backlog.takeNext(ctx)
		if err != nil {
			return err
		}
		var unchecked []sealedClaim
		var failures []checkResult
		for i, result := range checker.checkClaims(ctx, current.claims) {
			switch {
			case result.surplus > 0:
				disputed := &dispute{watcher: w, task: w.backlog.split(current, current.claims[i]), sealed: current.claims[i], surplus: result.surplus}
				w.group.Go(func() error { return disputed.resolve(ctx) })
			case !result.isComplete || result.undercountingIndex != nil:
				unchecked, failures = append(unchecked, current.claims[i]), append(failures, result)
			}
		}
		w.metrics.checkedClaims.Add(float64(len(current.claims) - len(unchecked)))
		if len(unchecked) == 0 {
			w.backlog.finish(current)
			continue
		}
		w.group.Go(func() error { return w.requeueUnchecked(ctx, current, unchecked, failures) })
	}
}

// requeueUnchecked queues the claims again after a delay. First it reads the status of the oldest ones: a
// settled claim need not hold the watermark, and may lie on a fork that an unfreeze has discarded, which no
// correct index covers.
func (w *watcher) requeueUnchecked(ctx context.Context, current *task, claims []sealedClaim, failures []checkResult) error {
	current.failureCount++
	if err := wait.Sleep(ctx, getRetryDelay(current.failureCount)); err != nil {
		return err
	}
	for i := 0; i < len(claims) && !failures[i].isOutage(); {
		sealed, failure := claims[i], failures[i]
		response, err := w.readClaim(ctx, sealed)
		if err != nil {
			break
		}
		status := response.GetClaim().GetStatus()
		if status == statusOpen {
			w.markIndexFaulty(failure.undercountingIndex, sealed)
			break
		}
		w.backlog.setStatus(sealed.Sequence, status)
		if status == statusVoid || failure.undercountingIndex != nil {
			claims, failures = slices.Delete(claims, i, i+1), slices.Delete(failures, i, i+1)
		} else {
			i++
		}
	}
	if len(claims) > 0 && failures[0].err != nil && current.failureCount > 1 {
		w.warn("a claim could not be checked", fmt.Errorf("sequence %d: %w", claims[0].Sequence, failures[0].err))
	}
	w.backlog.requeue(current, claims)
	return nil
}

// markIndexFaulty marks an index, unless it is nil, as faulty: it has fewer events than an open claim has members.
func (w *watcher) markIndexFaulty(faulty *namedIndex, sealed sealedClaim) {
	if faulty != nil && !faulty.isFaulty.Swap(true) {
		w.metrics.indexFaults.Inc()
		w.Logger.Error("the index lacks proven events and no longer passes claims; rebuild it and restart",
			"index", faulty.name, "sequence", sealed.Sequence, "from_height", sealed.FromHeight, "through_height", sealed.ThroughHeight)
	}
}
