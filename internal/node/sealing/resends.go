package sealing

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	// maxExemptResends bounds the writes of one claim that pass an exhausted body quota without prepayment. Each that fails is still charged.
	maxExemptResends = 2
	// maxTrackedClaims covers 256 MiB of the smallest bodies that are charged. An evicted claim gets no refund.
	maxTrackedClaims = 1 << 16
)

// resendTracker holds the claims that were charged to a body quota and may yet be sealed. A short fault of the registry fails
// all claims in progress at once, so their resends must pass the quota, and their seals restore it. It is safe for concurrent use.
type resendTracker struct {
	mutex  sync.Mutex
	claims *simplelru.LRU[common.Hash, *chargedClaim]
}

type chargedClaim struct {
	exemptionCount int
	refunds        []func()
}

func newResendTracker() *resendTracker {
	claims, _ := simplelru.NewLRU[common.Hash, *chargedClaim](maxTrackedClaims, nil) // Only a size below 1 fails.
	return &resendTracker{claims: claims}
}

// recordCharge keeps only the first refunds of claimID, so that one bond pays for a bounded number of writes.
func (r *resendTracker) recordCharge(claimID common.Hash, refund func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if charged, ok := r.claims.Get(claimID); !ok {
		r.claims.Add(claimID, &chargedClaim{refunds: []func(){refund}})
	} else if len(charged.refunds) <= maxExemptResends {
		charged.refunds = append(charged.refunds, refund)
	}
}

// acquireExemption reports whether this attempt at claimID may pass an exhausted quota.
func (r *resendTracker) acquireExemption(claimID common.Hash) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	charged, ok := r.claims.Get(claimID)
	if !ok || charged.exemptionCount >= maxExemptResends {
		return false
	}
	charged.exemptionCount++
	return true
}

// prepayResend charges the body of candidate to quota. It returns nil, and charges nothing, unless the claim is tracked and quota has tokens.
func (r *resendTracker) prepayResend(ctx context.Context, quota *admission.Quota, candidate *Candidate) (refund func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.claims.Contains(candidate.ID) || !quota.HasTokens(ctx) {
		return nil
	}
	return quota.ChargeTokens(ctx, len(candidate.Members.Body))
}

// releaseExemption undoes acquireExemption for an attempt that wrote nothing.
func (r *resendTracker) releaseExemption(claimID common.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if charged, ok := r.claims.Get(claimID); ok {
		charged.exemptionCount--
	}
}

func (r *resendTracker) refundCharges(claimID common.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if charged, ok := r.claims.Peek(claimID); ok {
		r.claims.Remove(claimID)
		for _, refund := range charged.refunds {
			refund()
		}
	}
}
