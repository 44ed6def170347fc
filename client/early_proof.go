package client

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// minWholePlanCount keeps a book that mixes new wallets with renewals from proving histories that it does not claim.
const minWholePlanCount = 16

// wholePlans describes a client's latest consecutive plans that were one range over the whole History, in the same epochs.
type wholePlans struct {
	count    int
	signing  *bcrv1.SigningContext
	windowMs uint64
}

// planTracker is safe for concurrent use.
type planTracker struct {
	mutex  sync.Mutex
	latest wholePlans
}

func (t *planTracker) getWholePlans() wholePlans {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest
}

func (t *planTracker) recordPlan(history *History, plan *bcrv1.PlanClaimsResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !haveSameEpochs(t.latest.signing, plan.GetContext()) {
		t.latest = wholePlans{}
	}
	if !hasOnlyRange(plan, history.FirstHeight, plan.GetThroughHeight()) {
		t.latest.count = 0
		return
	}
	t.latest = wholePlans{t.latest.count + 1, plan.GetContext(), plan.GetWindowMs()}
}

func hasOnlyRange(plan *bcrv1.PlanClaimsResponse, fromHeight, throughHeight uint64) bool {
	ranges := plan.GetRanges()
	return len(ranges) == 1 && ranges[0].GetFromHeight() == fromHeight && ranges[0].GetThroughHeight() == throughHeight
}

// haveSameEpochs reports whether no restore, rotation or unfreeze separates two states.
func haveSameEpochs(left, right *bcrv1.SigningContext) bool {
	return left.GetRegistryId() == right.GetRegistryId() && left.GetRegistryEpoch() == right.GetRegistryEpoch() && left.GetSourceId() == right.GetSourceId() &&
		left.GetCheckpointEpoch() == right.GetCheckpointEpoch() && left.GetAttestorEpoch() == right.GetAttestorEpoch()
}

// earlyProof is the preparation of a whole History before its plan, which then also serves as the omission check. That saves one of a
// claim's three calls of the registry. It keeps the order that a signature relies on: the epochs were read before the source's call,
// and the required members after it. See journal/claim-cycle.md.
type earlyProof struct {
	preparation
	// throughHeight is the requested one, which the source may have lowered in statement.
	throughHeight uint64
	signing       *bcrv1.SigningContext
}

// proveBeforePlan returns nil unless the plan of history is likely to be its whole range.
func (a *Account) proveBeforePlan(ctx context.Context, sources *SourceSet, history *History) *earlyProof {
	recent := a.client.plans.getWholePlans()
	if recent.count < minWholePlanCount || history.ThroughHeight == nil || history.MayOmitProvenEvents {
		return nil
	}
	scope := history.newScope(common.HexToHash(recent.signing.GetSourceId()), history.FirstHeight, *history.ThroughHeight)
	if scope.Validate() != nil { // The plan reports the error.
		return nil
	}
	run := claimRun{Account: a, sources: sources, windowMs: recent.windowMs}
	return &earlyProof{run.prepareScope(ctx, scope, nil), scope.ThroughHeight, recent.signing}
}

// findCheckedPreparation returns the preparation of the only range of plan, which has either failed or omits no event that plan
// requires. Otherwise it returns nil, as it does if p is nil. plan was requested after p was complete.
func (p *earlyProof) findCheckedPreparation(plan *bcrv1.PlanClaimsResponse) *preparation {
	if p == nil || !haveSameEpochs(p.signing, plan.GetContext()) || !hasOnlyRange(plan, p.statement.FromHeight, p.throughHeight) {
		return nil
	}
	required := plan.GetRanges()[0].GetRequiredMembers() // A replica of an earlier release leaves it out.
	if p.err == nil && (required == nil || checkProvenEvents(&p.statement, p.provenMembers, decodePositions(required)) != nil) {
		return nil
	}
	p.statement.WindowMs = plan.GetWindowMs()
	return &p.preparation
}
