package watcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID

	// maxAssignedRefutations bounds the concurrent refutations of assigned claims. stagger bounds the others.
	maxAssignedRefutations = 32
	// Retries have their own slots, so that disputes that cannot succeed do not starve new ones.
	maxConcurrentRetries = 8
	// evidenceDelayFactor stretches the stagger for evidence, which has no deadline.
	evidenceDelayFactor = 10
)

// dispute is the work on one claim for which an index counts more events than the claim has members.
type dispute struct {
	*watcher
	task     *task
	sealed   sealedClaim
	surplus  uint64
	isBackup bool
}

// needsDispute reports whether any work is left on a claim with a surplus.
func (w *watcher) needsDispute(sealed sealedClaim, surplus uint64) bool {
	status := w.backlog.getStatus(sealed.Sequence)
	return status == statusOpen || needsEvidence(sealed, status, surplus)
}

// scheduleDisputes takes the claims of disputes out of batch. Backups share one goroutine for the first part of
// their delay, during which other watchers refute nearly all of their claims.
func (w *watcher) scheduleDisputes(ctx context.Context, batch *task, disputes []*dispute) {
	if batch.isAssigned || len(disputes) == 0 {
		w.startDisputes(ctx, batch, disputes)
		return
	}
	claims := make([]sealedClaim, len(disputes))
	for i, disputed := range disputes {
		claims[i] = disputed.sealed
	}
	delayed := w.backlog.split(batch, claims...)
	w.group.Go(func() error {
		if err := wait.Sleep(ctx, minBackupDelay/time.Duration(w.stagger.getConcurrency())); err != nil {
			return err
		}
		w.startDisputes(ctx, delayed, disputes)
		w.backlog.finish(delayed)
		return nil
	})
}

// startDisputes gives each dispute that is still needed a goroutine, and a task that it splits from parent.
func (w *watcher) startDisputes(ctx context.Context, parent *task, disputes []*dispute) {
	for _, disputed := range disputes {
		if w.needsDispute(disputed.sealed, disputed.surplus) {
			disputed.task = w.backlog.split(parent, disputed.sealed)
			w.group.Go(func() error { return disputed.resolve(ctx) })
		}
	}
}

// resolve retries until the claim is settled and its omissions are stored. A surplus that cannot be proven is
// never taken for a complete claim, since the source may be withholding the proof.
func (d *dispute) resolve(ctx context.Context) error {
	// openCtx also ends when the claim is settled. It interrupts only waits: canceling a call closes its connection.
	openCtx, cancel := context.WithCancel(ctx)
	d.backlog.notifyWhenSettled(d.sealed.Sequence, cancel)
	refutation, evidence := schedule{slots: d.assignedSlots}, schedule{slots: d.evidenceSlot}
	if d.isBackup {
		delay := d.stagger.getDelay(d.sealed.Sequence)
		refutation = schedule{delay / time.Duration(d.stagger.getConcurrency()), d.stagger}
		evidence.delay = evidenceDelayFactor * (minBackupDelay + delay)
	}
	d.retry(openCtx, refutation, func() error { return d.refute(ctx, openCtx) })
	if needsEvidence(d.sealed, d.backlog.getStatus(d.sealed.Sequence), d.surplus) {
		d.retry(ctx, evidence, func() error { return d.submitEvidence(ctx) })
	}
	if ctx.Err() == nil {
		d.backlog.finish(d.task)
	}
	return ctx.Err()
}

// schedule is when an attempt starts: after delay, once it holds one of slots.
type schedule struct {
	delay time.Duration
	slots slotPool
}

// slotPool bounds concurrent attempts.
type slotPool interface {
	// acquireSlot fails only if ctx ends.
	acquireSlot(ctx context.Context) (release func(), err error)
}

// fixedSlotPool is a slotPool of constant size.
type fixedSlotPool struct{ slots *semaphore.Weighted }

func newFixedSlotPool(slotCount int64) fixedSlotPool {
	return fixedSlotPool{semaphore.NewWeighted(slotCount)}
}

func (p fixedSlotPool) acquireSlot(ctx context.Context) (release func(), err error) {
	return func() { p.slots.Release(1) }, p.slots.Acquire(ctx, 1)
}

// retry calls attempt until it succeeds or ctx ends. next is the schedule of the first call.
func (d *dispute) retry(ctx context.Context, next schedule, attempt func() error) {
	for failureCount := 1; wait.Sleep(ctx, next.delay) == nil; failureCount++ {
		release, err := next.slots.acquireSlot(ctx)
		if err != nil {
			return
		}
		err = attempt()
		release()
		if err == nil || ctx.Err() != nil {
			return
		}
		if errors.Is(err, errUnprovenSurplus) {
			d.metrics.indexFaults.Inc()
		}
		d.warn("a disputed claim is unresolved", fmt.Errorf("sequence %d: %w", d.sealed.Sequence, err))
		next = schedule{getRetryDelay(failureCount), d.retrySlots}
	}
}

// refute returns nil once the backlog knows the claim as settled.
func (d *dispute) refute(ctx, openCtx context.Context) error {
	finder, err := d.newOmissionFinder(ctx, d.sealed)
	if err != nil {
		return err
	}
	if finder.status != statusOpen {
		d.stagger.recordLoss()
		d.backlog.setStatus(d.sealed.Sequence, finder.status)
		return nil
	}
	proofs, err := finder.proveLatestOmissions(ctx)
	if err != nil {
		return err
	}
	_, err = d.Registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: finder.claimID, Payee: ledger.FormatAddress(d.Payee), Proof: proofs[0]})
	if apierror.ReasonOf(err) == apierror.ClaimSettled {
		d.metrics.lostRefutations.Inc()
		d.stagger.recordLoss()
		return d.waitForSettledStatus(ctx, openCtx)
	}
	if err != nil {
		return err
	}
	d.backlog.setStatus(d.sealed.Sequence, statusRefuted)
	if d.isBackup {
		d.stagger.recordWin()
	}
	d.metrics.wonRefutations.Inc()
	d.Logger.Info("refuted a claim", "claim_id", finder.claimID, "omitted", ledger.PositionFromProto(proofs[0].GetEvent().GetPosition()))
	return nil
}

// waitForSettledStatus finds out how a claim that was just reported as settled ended: from the feed if that
// announces a refutation soon, and otherwise with a linearizable read.
func (d *dispute) waitForSettledStatus(ctx, openCtx context.Context) error {
	if wait.Sleep(openCtx, minBackupDelay) != nil {
		return ctx.Err()
	}
	response, err := d.Registry.GetClaim(ctx, &bcrv1.GetClaimRequest{Sequence: d.sealed.Sequence})
	if err != nil {
		return err
	}
	status := response.GetClaim().GetStatus()
	if status == statusOpen {
		return errors.New("the claim is still open")
	}
	d.backlog.setStatus(d.sealed.Sequence, status)
	return nil
}

// needsEvidence reports whether the settlement has left an omission unrecorded that can change a verdict.
func needsEvidence(sealed sealedClaim, status bcrv1.ClaimStatus, surplus uint64) bool {
	return status == statusFinal || (status == statusRefuted && surplus > 1 && sealed.HasSubject)
}

// submitEvidence stores an omission, which ends a final claim's use as coverage, and the latest omission of
// each term, so that a refutation with a harmless event does not hide another one.
func (d *dispute) submitEvidence(ctx context.Context) error {
	finder, err := d.newOmissionFinder(ctx, d.sealed)
	if err != nil {
		return err
	}
	proofs, err := finder.proveLatestOmissions(ctx)
	if err != nil {
		return err
	}
	termProofs, err := finder.proveLatestOfEachTerm(ctx)
	if err != nil {
		return err
	}
	submitted := map[ledger.Position]bool{}
	for _, proof := range append(proofs, termProofs...) {
		position := ledger.PositionFromProto(proof.GetEvent().GetPosition())
		if submitted[position] {
			continue
		}
		submitted[position] = true
		if _, err := d.Registry.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: finder.claimID, Proof: proof}); err != nil {
			return err
		}
	}
	return nil
}
