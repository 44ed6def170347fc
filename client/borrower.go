package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	minSettlementPollInterval = 50 * time.Millisecond
	maxSettlementPollInterval = time.Second
)

// History describes the claims that a borrower needs for one wallet.
type History struct {
	Wallet      common.Address
	Filter      *claim.Filter
	FirstHeight uint64
	// LookbackMs, unless 0, leaves out the blocks that a policy with this lookback does not need.
	LookbackMs uint64
	// ThroughHeight is nil for the height of the latest committed checkpoint, without the blocks that a series is about to claim.
	ThroughHeight *uint64
	// Bond and WindowMs apply to each new claim. Zero stands for the registry's minimum, which for the bond depends
	// on the claim's size.
	Bond, WindowMs uint64
	// MinBond and MinWindowMs are the least that a zero Bond and WindowMs stand for. Existing claims and series then need only
	// these, whatever the registry's minimums have become.
	MinBond, MinWindowMs uint64
	// MaxLagMs is how long a checkpoint is left to a series that has not claimed it yet, up to half of MaxAgeMs. Zero stands for
	// the default max_lag.
	MaxLagMs uint64
	// MayOmitProvenEvents lets a claim be signed although the registry already holds an event that it omits. It loses its bond.
	MayOmitProvenEvents bool
	// IgnoresSeries also claims the heights that only a series covers.
	IgnoresSeries bool
	// MaxAgeMs, unless 0, also claims the heights whose open claims have a longer window, and become final too late for this max_age.
	// Without a ThroughHeight, it also refuses a WindowMs with which the new claims would be too late.
	MaxAgeMs uint64
	// DefersRenewal leaves the newest heights unclaimed while an earlier claim of the account on the wallet, with these terms,
	// is open, unless the coverage would exceed MaxAgeMs meanwhile. ClaimHistory then returns ErrRenewalDeferred.
	DefersRenewal bool

	// planDuration, unless nil, receives the duration of each PlanClaims.
	planDuration *time.Duration
}

// ErrRenewalDeferred reports that every claim of a History is sealed, except one that History.DefersRenewal has withheld.
var ErrRenewalDeferred = errors.New("the newest heights were not claimed, because an earlier claim of the account is open")

// ClaimHistory seals claims over the ranges of history that no final claim, series or open claim of this account covers
// with at least the same bond and window, as RegistryService.PlanClaims lists them. On an error it also returns the claims that
// it has sealed.
func (a *Account) ClaimHistory(ctx context.Context, source bcrv1connect.SourceServiceClient, history History) (seals []*bcrv1.SubmitClaimResponse, _ error) {
	ctx, finish := a.client.trackClaim(ctx)
	defer finish()
	for {
		added, err := a.claimPlannedRanges(ctx, a.client.getClaimSources(source), &history)
		if seals = append(seals, added...); apierror.ReasonOf(err) != apierror.Superseded {
			return seals, err
		}
	}
}

// claimPlannedRanges is one attempt of ClaimHistory. It sets the ThroughHeight of history for the next.
func (a *Account) claimPlannedRanges(ctx context.Context, sources *SourceSet, history *History) ([]*bcrv1.SubmitClaimResponse, error) {
	startTime := time.Now()
	plan, err := a.client.PlanClaims(ctx, history.newPlanRequest(a.formattedAddress))
	if history.planDuration != nil {
		*history.planDuration = time.Since(startTime)
	}
	if err != nil {
		return nil, err
	}
	history.ThroughHeight = &plan.ThroughHeight
	sourceID, sourceErr := hexfield.ParseHash("source_id", plan.GetContext().GetSourceId())
	limits, limitsErr := claim.LimitsFromProto(plan.GetContext().GetLimits())
	if err := cmp.Or(sourceErr, limitsErr); err != nil {
		return nil, err
	}
	run := claimRun{
		Account: a, sources: sources, signing: signingContext{plan.GetContext(), startTime}, windowMs: plan.GetWindowMs(),
		mayOmitProvenEvents: history.MayOmitProvenEvents, firstUnseenSequence: plan.GetContext().GetClaimCount() + 1,
		getBond: func(membersSize int) uint64 {
			return cmp.Or(history.Bond, max(history.MinBond, limits.GetMinBond(history.Filter, membersSize)))
		},
	}
	for _, planned := range plan.GetRanges() {
		scope := claim.Scope{
			SourceID: sourceID, FromHeight: planned.GetFromHeight(), ThroughHeight: planned.GetThroughHeight(), Subject: &history.Wallet, Filter: history.Filter,
		}
		if err := run.claimScope(ctx, scope, planned.GetMinMemberCount()); err != nil {
			return run.seals, err
		}
	}
	if plan.GetRenewalDeferred() {
		return run.seals, ErrRenewalDeferred
	}
	return run.seals, nil
}

// newPlanRequest returns the request of account, which may be empty.
func (h *History) newPlanRequest(account string) *bcrv1.PlanClaimsRequest {
	request := &bcrv1.PlanClaimsRequest{
		Wallet: hexfield.FormatAddress(h.Wallet), Account: account, Bond: h.Bond, WindowMs: h.WindowMs, ThroughHeight: h.ThroughHeight,
		IgnoresSeries: h.IgnoresSeries, SpansNoEvent: h.MayOmitProvenEvents,
		Policy: &bcrv1.Policy{
			Filter: h.Filter.ToEncodedProto(), FirstHeight: h.FirstHeight, MinBond: h.MinBond, MinWindowMs: h.MinWindowMs,
			MaxAgeMs: h.MaxAgeMs, MaxLagMs: h.MaxLagMs, LookbackMs: h.LookbackMs,
			Target: &bcrv1.Policy_ThroughTimestamp{}, // Without a target, a zero max_age_ms would stand for the default.
		},
	}
	if h.DefersRenewal {
		request.Renewal = bcrv1.Renewal_RENEWAL_AFTER_SETTLEMENT
	}
	return request
}

// FindThroughHeight returns the last height that ClaimHistory would claim now.
func (c *Client) FindThroughHeight(ctx context.Context, history History) (uint64, error) {
	plan, err := c.PlanClaims(ctx, history.newPlanRequest(""))
	return plan.GetThroughHeight(), err
}

// ListCoveringClaims returns the open claims of this account that history relies on: those with its bond, its window and one
// of its terms, at heights that no final claim or series covers.
func (a *Account) ListCoveringClaims(ctx context.Context, history History) (covering []*bcrv1.SealedClaim, _ error) {
	plan, err := a.client.PlanClaims(ctx, history.newPlanRequest(a.formattedAddress))
	for _, sequence := range plan.GetCoveringSequences() {
		response, err := a.client.GetClaim(ctx, &bcrv1.GetClaimRequest{Sequence: sequence})
		if err != nil {
			return nil, err
		}
		covering = append(covering, response.GetClaim())
	}
	return covering, err
}

// ClaimScope seals claims over adjacent ranges that together cover scope, each with at most claim.MaxMembers
// members and its own bond. On an error it also returns the claims that it has sealed.
//
// The source chooses only the members and where the range is split. A source that omits an event costs the
// account its bond, unless the registry holds that event of the scope's subject: such a claim is not signed.
func (a *Account) ClaimScope(ctx context.Context, source bcrv1connect.SourceServiceClient, scope claim.Scope, bond, windowMs uint64) ([]*bcrv1.SubmitClaimResponse, error) {
	if err := scope.Validate(); err != nil {
		return nil, err
	}
	ctx, finish := a.client.trackClaim(ctx)
	defer finish()
	signing, err := a.client.getSigningContext(ctx)
	if err != nil {
		return nil, err
	}
	run := claimRun{Account: a, sources: a.client.getClaimSources(source), signing: signing, windowMs: windowMs, getBond: func(int) uint64 { return bond }}
	err = run.claimScope(ctx, scope, 0)
	return run.seals, err
}

// WaitForSettlement returns the claim once it is no longer open. It waits through outages until ctx ends.
func (c *Client) WaitForSettlement(ctx context.Context, claimID string) (*bcrv1.SealedClaim, error) {
	startTime := time.Now()
	for {
		response, err := c.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID})
		if err == nil && response.GetClaim().GetStatus() != bcrv1.ClaimStatus_CLAIM_STATUS_OPEN {
			return response.GetClaim(), nil
		}
		if err != nil && !apierror.IsRetryable(err) {
			return nil, err
		}
		interval := min(max(time.Since(startTime)/20, minSettlementPollInterval), maxSettlementPollInterval)
		if err := wait.Sleep(ctx, interval); err != nil {
			return nil, fmt.Errorf("wait for claim %s: %w", claimID, err)
		}
	}
}
