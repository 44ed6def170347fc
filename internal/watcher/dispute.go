package watcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/wait"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID

	// A watcher with an early rank for a claim is one of its primary refuters, and any other is a backup. Backups
	// have few slots: when refutations are slow, all watchers reach their delay, and would slow them further.
	maxPrimaryRefutations = 32
	maxBackupRefutations  = 1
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

// resolve retries until the claim is settled and its omissions are stored. A surplus that cannot be proven is
// never taken for a complete claim, since the source may be withholding the proof.
func (d *dispute) resolve(ctx context.Context) error {
	delay := d.stagger.getDelay(d.sealed.Sequence)
	slots := d.primarySlots
	if d.isBackup = delay > maxPrimaryDelay; d.isBackup {
		slots = d.backupSlots
	}
	if err := d.retry(ctx, delay, slots, d.refute); err != nil {
		return err
	}
	if d.needsEvidence() {
		if err := d.retry(ctx, evidenceDelayFactor*delay, d.evidenceSlot, d.submitEvidence); err != nil {
			return err
		}
	}
	d.backlog.finish(d.task)
	return nil
}

// retry calls attempt, first after delay, until it succeeds or ctx ends. The first call holds one of slots.
func (d *dispute) retry(ctx context.Context, delay time.Duration, slots *semaphore.Weighted, attempt func(context.Context) error) error {
	for failureCount := 1; wait.Sleep(ctx, delay) == nil && slots.Acquire(ctx, 1) == nil; failureCount++ {
		err := attempt(ctx)
		slots.Release(1)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if errors.Is(err, errUnprovenSurplus) {
			d.metrics.indexFaults.Inc()
		}
		d.warn("a disputed claim is unresolved", fmt.Errorf("sequence %d: %w", d.sealed.Sequence, err))
		delay, slots = getRetryDelay(failureCount), d.retrySlots
	}
	return ctx.Err()
}

// refute returns nil once the backlog knows the claim as settled.
func (d *dispute) refute(ctx context.Context) error {
	if d.backlog.getStatus(d.sealed.Sequence) != statusOpen {
		return nil
	}
	finder, err := d.newOmissionFinder(ctx, d.sealed)
	if err != nil {
		return err
	}
	if finder.status != statusOpen {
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
		return d.readSettledStatus(ctx)
	}
	if err != nil {
		return err
	}
	d.backlog.setStatus(d.sealed.Sequence, statusRefuted)
	d.stagger.recordWin(d.isBackup)
	d.metrics.wonRefutations.Inc()
	d.Logger.Info("refuted a claim", "claim_id", finder.claimID, "omitted", ledger.PositionFromProto(proofs[0].GetEvent().GetPosition()))
	return nil
}

// readSettledStatus finds out, with a linearizable read, how a claim that was just reported as settled ended.
func (d *dispute) readSettledStatus(ctx context.Context) error {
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
func (d *dispute) needsEvidence() bool {
	status := d.backlog.getStatus(d.sealed.Sequence)
	return status == statusFinal || (status == statusRefuted && d.surplus > 1 && d.sealed.HasSubject)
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
