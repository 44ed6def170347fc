package sealing

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	refusedBytesPerSecond, refusedBytesBurst = 1 << 20, 64 << 20
	bytesPerRefusal                          = refusedBytesPerSecond / 100
	resentBytesBurst                         = 8 << 20
	// maxSmallBodyBytes is the size up to which a body costs about as much as its seal.
	maxSmallBodyBytes = 4 << 10
)

var (
	errRefusalQuota = apierror.New(apierror.Overloaded, "too many claims of this host were refused after they had been written")
	errBodyQuota    = apierror.New(apierror.Overloaded, "too many large claims of this host were written and then not sealed")
)

// writeQuotas limits what each host stores with claims that pass the replica's checks and then lock no bond. See
// journal/write-quotas.md.
type writeQuotas struct {
	// refusals counts the claims whose refusal is stored, or follows the write of their body.
	refusals *admission.Quota
	// bodies counts the large bodies of claims that fail in any way. The failure can be the registry's own, so this quota
	// stops no small claim. seriesBodies is the same for all-wallet claims, so that no other claim can stop a keeper.
	bodies, seriesBodies *admission.Quota
	// resentBodies and resentSeriesBodies admit the resends of charged claims that have no exemption left. They are charged
	// before the write, so no fault puts them in debt by more than one body. A failure is also charged to bodies or seriesBodies,
	// which keeps the total at refusedBytesPerSecond in the long run.
	resentBodies, resentSeriesBodies *admission.Quota
	resends                          *resendTracker
}

func newWriteQuotas() writeQuotas {
	newQuota := func() *admission.Quota { return admission.NewQuota(refusedBytesPerSecond, refusedBytesBurst) }
	newResendQuota := func() *admission.Quota { return admission.NewQuota(refusedBytesPerSecond, resentBytesBurst) }
	return writeQuotas{
		refusals: newQuota(), bodies: newQuota(), seriesBodies: newQuota(),
		resentBodies: newResendQuota(), resentSeriesBodies: newResendQuota(), resends: newResendTracker(),
	}
}

// findBodyQuota returns nil if the body of candidate is small.
func (q writeQuotas) findBodyQuota(candidate *Candidate) *admission.Quota {
	switch {
	case len(candidate.Members.Body) <= maxSmallBodyBytes:
		return nil
	case candidate.Claim.IsAllWallet():
		return q.seriesBodies
	default:
		return q.bodies
	}
}

// checkClaim precedes the verification of the members. No refusal of an all-wallet claim is stored.
func (q writeQuotas) checkClaim(ctx context.Context, candidate *Candidate) error {
	if !candidate.Claim.IsAllWallet() && !q.refusals.HasTokens(ctx) {
		return errRefusalQuota
	}
	return nil
}

// checkBody follows the verification of the members, which builds the body.
func (q writeQuotas) checkBody(ctx context.Context, candidate *Candidate) error {
	if quota := q.findBodyQuota(candidate); quota == nil || quota.HasTokens(ctx) {
		return nil
	}
	if candidate.isExemptFromQuota = q.resends.acquireExemption(candidate.ID); candidate.isExemptFromQuota {
		return nil
	}
	resendQuota := q.resentBodies
	if candidate.Claim.IsAllWallet() {
		resendQuota = q.resentSeriesBodies
	}
	if candidate.refundPrepayment = q.resends.prepayResend(ctx, resendQuota, candidate); candidate.refundPrepayment == nil {
		return errBodyQuota
	}
	return nil
}

func (q writeQuotas) chargeOutcome(ctx context.Context, candidate *Candidate, outcome Outcome) {
	if outcome.Err == nil && outcome.Sequence != 0 {
		q.resends.refundCharges(candidate.ID)
	} else if candidate.isExemptFromQuota && !outcome.WasProposed {
		q.resends.releaseExemption(candidate.ID)
	}
	if outcome.Err == nil || !outcome.WasProposed {
		if candidate.refundPrepayment != nil {
			candidate.refundPrepayment()
		}
		return
	}
	isStored := apierror.From(outcome.Err).Stored
	// A small body stays for ever in a pack with a sealed claim, so it is charged unless the registry is to blame.
	if isStored || candidate.Claim.MemberCount > 0 && !candidate.Claim.IsAllWallet() && !apierror.IsRetryable(outcome.Err) {
		q.refusals.ChargeTokens(ctx, bytesPerRefusal+len(candidate.Members.Body))
	}
	if quota := q.findBodyQuota(candidate); quota != nil {
		if refund := quota.ChargeTokens(ctx, len(candidate.Members.Body)); !isStored {
			q.resends.recordCharge(candidate.ID, refund)
		}
	}
}
