package watcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// sweepBacklog counts the batches of queue, one at a time.
func (w *watcher) sweepBacklog(ctx context.Context, queue *batchQueue) error {
	for {
		batch, err := w.backlog.takeNext(ctx, queue)
		if err != nil {
			return err
		}
		w.sweepBatch(ctx, batch)
	}
}

// sweepBatch counts the claims of batch. A claim with a surplus becomes a dispute, and the claims that could not
// be checked are queued again.
func (w *watcher) sweepBatch(ctx context.Context, batch *task) {
	if slots := w.Indexes.backgroundSlots; slots != nil && !batch.isAssigned && w.Key == nil {
		slots <- struct{}{}
		defer func() { <-slots }()
	}
	checker := w.Indexes.takeChecker(w.Genesis.Source.ID, w.Key != nil)
	defer checkerPool.Put(checker)
	var unchecked []sealedClaim
	var failures []checkResult
	var disputes []*dispute
	for i, result := range checker.checkClaims(ctx, batch.claims) {
		switch {
		case result.surplus > 0:
			if sealed := batch.claims[i]; w.needsDispute(sealed, result.surplus) {
				disputes = append(disputes, &dispute{watcher: w, sealed: sealed.clone(), surplus: result.surplus, isBackup: !batch.isAssigned})
			}
		case !result.isComplete || result.undercountingIndex != nil:
			unchecked, failures = append(unchecked, batch.claims[i].clone()), append(failures, result)
		}
	}
	w.scheduleDisputes(ctx, batch, disputes)
	w.metrics.checkedClaims.Add(float64(len(batch.claims) - len(unchecked)))
	if len(unchecked) == 0 {
		w.backlog.finish(batch)
		return
	}
	w.group.Go(func() error { return w.requeueUnchecked(ctx, batch, unchecked, failures) })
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
