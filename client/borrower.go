package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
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
	// ThroughHeight is nil for the height of the latest committed checkpoint, without the blocks that a series is about to claim.
	ThroughHeight *uint64
	// Bond and WindowMs apply to each new claim. Zero stands for the registry's minimum, which for the bond depends
	// on the claim's size.
	Bond, WindowMs uint64
	// MinBond and MinWindowMs are the least that a zero Bond and WindowMs stand for. Existing claims and series then need only
	// these, whatever the registry's minimums have become.
	MinBond, MinWindowMs uint64
	// MaxLagMs is how long a checkpoint is left to a series that has not claimed it yet. Zero stands for the default max_lag.
	MaxLagMs uint64
	// MayOmitProvenEvents lets a claim be signed although the registry already holds an event that it omits. It loses its bond.
	MayOmitProvenEvents bool
	// IgnoresSeries also claims the heights that only a series covers.
	IgnoresSeries bool
	// MaxAgeMs, unless 0, also claims the heights whose open claims have a longer window, and become final too late for this max_age.
	MaxAgeMs uint64
	// DefersRenewal leaves the newest heights unclaimed while an earlier claim of the account on the wallet, with these terms,
	// is open. ClaimHistory then returns ErrRenewalDeferred.
	DefersRenewal bool

	// gapsDuration, unless nil, receives the duration of the first GetGaps of each attempt.
	gapsDuration *time.Duration
}

// ErrRenewalDeferred reports that every claim of a History is sealed, except one that History.DefersRenewal has withheld.
var ErrRenewalDeferred = errors.New("the newest heights were not claimed, because an earlier claim of the account is open")

// ClaimHistory seals claims over the ranges of history that no final claim, series or open claim of this account covers
// with at least the same bond and window. One claim spans several ranges if that locks no more than separate claims would.
// On an error it also returns the claims that it has sealed.
func (a *Account) ClaimHistory(ctx context.Context, source bcrv1connect.SourceServiceClient, history History) (seals []*bcrv1.SubmitClaimResponse, _ error) {
	for {
		added, err := a.claimGaps(ctx, source, &history)
		if seals = append(seals, added...); apierror.ReasonOf(err) != apierror.Superseded {
			return seals, err
		}
		a.recent.Store(nil) // Another claim of the account may have filled the gaps.
	}
}

// claimGaps is one attempt of ClaimHistory. It sets the ThroughHeight of history for the next.
func (a *Account) claimGaps(ctx context.Context, source bcrv1connect.SourceServiceClient, history *History) ([]*bcrv1.SubmitClaimResponse, error) {
	registry, err := a.getRegistry(ctx, *cmp.Or(history.ThroughHeight, new(uint64(math.MaxUint64))))
	if err != nil {
		return nil, err
	}
	throughHeight, err := a.client.FindThroughHeight(ctx, *history, registry)
	if err != nil {
		return nil, err
	}
	history.ThroughHeight = &throughHeight
	scope, err := history.getScope(registry)
	if err != nil {
		return nil, err
	}
	gapsRequest, startTime := history.newGapsRequest(registry, &scope, a.Address()), time.Now()
	gaps, err := a.client.GetGaps(ctx, gapsRequest)
	if history.gapsDuration != nil {
		*history.gapsDuration = time.Since(startTime)
	}
	if err != nil {
		return nil, err
	}
	limits, err := claim.LimitsFromProto(registry.GetLimits())
	if err != nil {
		return nil, err
	}
	plan := claimPlan{registry: registry, mayOmitProvenEvents: history.MayOmitProvenEvents}
	plan.windowMs = cmp.Or(history.WindowMs, max(history.MinWindowMs, limits.MinWindowMs))
	plan.getMinBond = func(membersSize int) uint64 { return limits.GetMinBond(scope.Filter, membersSize) }
	plan.getBond = func(membersSize int) uint64 {
		return cmp.Or(history.Bond, max(history.MinBond, plan.getMinBond(membersSize)))
	}
	groups, err := a.groupGaps(ctx, history, registry, scope, gaps.GetRanges())
	if err != nil {
		return nil, err
	}
	var seals []*bcrv1.SubmitClaimResponse
	for _, plan.gapGroup = range groups {
		if plan.firstUnseenSequence = registry.GetClaimCount() + 1; len(seals) > 0 {
			plan.firstUnseenSequence = seals[len(seals)-1].GetSequence() + 1
		}
		groupSeals, err := a.claimRanges(ctx, source, scope, plan)
		seals = append(seals, groupSeals...)
		if err != nil {
			return seals, err
		}
	}
	return seals, nil
}

// gapGroup is ranges that need a claim, of which one claim may span several.
type gapGroup struct {
	gaps []*bcrv1.HeightRange
	// renewedClaim, unless nil, is an open claim that defers the gaps, unless it and their first claim have too many members for one claim.
	renewedClaim *bcrv1.Claim
}

// groupGaps divides the gaps of history, which lie in scope, into groups.
func (a *Account) groupGaps(
	ctx context.Context, history *History, registry *bcrv1.GetRegistryResponse, scope claim.Scope, gaps []*bcrv1.HeightRange,
) (groups []gapGroup, _ error) {
	renewal, err := a.findRenewal(ctx, *history, registry, scope, gaps)
	if err != nil {
		return nil, err
	}
	gaps = gaps[:len(gaps)-len(renewal.gaps)]
	groupSize := max(len(gaps), len(renewal.gaps), 1)
	if history.MayOmitProvenEvents && groupSize > 1 { // An event between two gaps must not make a claim false.
		positions, err := a.client.listRequiredMembers(ctx, &scope)
		if err != nil {
			return nil, err
		}
		if len(positions) > 0 {
			groupSize = 1
		}
	}
	for group := range slices.Chunk(gaps, groupSize) {
		groups = append(groups, gapGroup{gaps: group})
	}
	for group := range slices.Chunk(renewal.gaps, groupSize) {
		groups = append(groups, gapGroup{group, renewal.renewedClaim})
	}
	return groups, nil
}

func (h History) newGapsRequest(registry *bcrv1.GetRegistryResponse, scope *claim.Scope, account common.Address) *bcrv1.GetGapsRequest {
	return &bcrv1.GetGapsRequest{
		Wallet:        hexfield.FormatAddress(h.Wallet),
		Account:       hexfield.FormatAddress(account),
		IgnoresSeries: h.IgnoresSeries,
		MaxAgeMs:      h.MaxAgeMs,
		Policy: &bcrv1.Policy{
			ChainId:     registry.GetSource().GetChainId(),
			Filter:      scope.Filter.ToEncodedProto(),
			FirstHeight: scope.FromHeight,
			MinBond:     cmp.Or(h.Bond, h.MinBond),
			MinWindowMs: cmp.Or(h.WindowMs, h.MinWindowMs),
			Target:      &bcrv1.Policy_ThroughHeight{ThroughHeight: scope.ThroughHeight},
		},
	}
}

func (h History) getScope(registry *bcrv1.GetRegistryResponse) (claim.Scope, error) {
	source, _, err := ledger.SourceFromProto(registry.GetSource())
	if err != nil {
		return claim.Scope{}, err
	}
	if registry.GetCheckpoint() == nil {
		return claim.Scope{}, apierror.New(apierror.HeadersMissing, "the registry has no checkpoint yet")
	}
	headHeight := registry.GetCheckpoint().GetHeight()
	scope := claim.Scope{
		SourceID:      source.ID,
		FromHeight:    max(h.FirstHeight, source.FirstHeight),
		ThroughHeight: *cmp.Or(h.ThroughHeight, &headHeight),
		Subject:       &h.Wallet,
		Filter:        h.Filter,
	}
	// SubmitClaim retries while the checkpoint is on its way.
	if err := scope.CheckSealable(source, headHeight); err != nil && !apierror.IsRetryable(err) {
		return claim.Scope{}, cmp.Or(scope.Validate(), err)
	}
	return scope, scope.Validate()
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
	registry, err := a.getRegistry(ctx, 0)
	if err != nil {
		return nil, err
	}
	plan := claimPlan{registry: registry, windowMs: windowMs, getBond: func(int) uint64 { return bond }}
	plan.gaps = []*bcrv1.HeightRange{{FromHeight: scope.FromHeight, ThroughHeight: scope.ThroughHeight}}
	return a.claimRanges(ctx, source, scope, plan)
}

// claimPlan is what the claims over one scope have in common.
type claimPlan struct {
	gapGroup
	// registry was read before the first call of a source.
	registry            *bcrv1.GetRegistryResponse
	windowMs            uint64
	mayOmitProvenEvents bool
	// getMinBond is the registry's minimum. Only a plan with several gaps needs it.
	getBond, getMinBond func(membersSize int) uint64
	// firstUnseenSequence, unless 0, makes the next seal conditional.
	firstUnseenSequence uint64
}

func (p *claimPlan) detectOmission(ctx context.Context, registry *Client, scope *claim.Scope, proven claim.ProvenMembers) (bool, error) {
	if p.mayOmitProvenEvents {
		return false, nil
	}
	return registry.detectOmission(ctx, scope, proven)
}

// claimRanges seals claims with the subject and filter of scope over the gaps of plan.
func (a *Account) claimRanges(ctx context.Context, source bcrv1connect.SourceServiceClient, scope claim.Scope, plan claimPlan) ([]*bcrv1.SubmitClaimResponse, error) {
	var seals []*bcrv1.SubmitClaimResponse
	sources, lastHeight := AsSourceSet(source), plan.gaps[len(plan.gaps)-1].GetThroughHeight()
	scope.FromHeight, scope.ThroughHeight = plan.gaps[0].GetFromHeight(), lastHeight
	var previous *claim.Claim
	var requiredPositions []claim.Bound // It is empty until a source has omitted a proven event.
	for refusalCount := 0; ; {
		statement := claim.Claim{Scope: scope, WindowMs: plan.windowMs}
		provenMembers, prover, err := a.prepareClaim(ctx, sources, &statement, requiredPositions)
		if err != nil {
			return seals, fmt.Errorf("prepare a claim over heights %d to %d: %w", scope.FromHeight, scope.ThroughHeight, err)
		}
		throughHeight, err := plan.selectThroughHeight(clipGaps(plan.gaps, statement.FromHeight, statement.ThroughHeight), provenMembers)
		if err != nil {
			return seals, err
		}
		if throughHeight < statement.ThroughHeight {
			scope.ThroughHeight = throughHeight
			continue
		}
		if len(seals) == 0 && plan.renewedClaim != nil && plan.renewedClaim.GetMemberCount()+statement.MemberCount <= claim.MaxMembers {
			return nil, ErrRenewalDeferred
		}
		hasOmission, err := plan.detectOmission(ctx, a.client, &statement.Scope, provenMembers)
		if err != nil {
			return seals, err
		}
		if hasOmission {
			// The next source may split scope at another height, so all of its events are required.
			if requiredPositions, err = a.client.listRequiredMembers(ctx, &scope); err != nil {
				return seals, err
			}
			continue
		}
		if isNeedlessSplit(previous, &statement) {
			return seals, fmt.Errorf("the source split the range at height %d without need, which would lock another bond", scope.FromHeight)
		}
		statement.Bond = plan.getBond(claim.ProvenMembers(provenMembers).GetMembersSize())
		seal, err := a.signAndSeal(ctx, submission{statement, provenMembers, plan.registry, plan.mayOmitProvenEvents, plan.firstUnseenSequence})
		if IsProofRefusal(err) {
			prover.ReportWrongAnswer()
			if refusalCount++; refusalCount < len(sources.sources) {
				continue
			}
		}
		if err != nil {
			return seals, err
		}
		seals, previous = append(seals, seal), &statement
		remaining := clipGaps(plan.gaps, statement.ThroughHeight+1, lastHeight)
		if len(remaining) == 0 {
			return seals, nil
		}
		if scope.FromHeight, scope.ThroughHeight = remaining[0].GetFromHeight(), lastHeight; plan.firstUnseenSequence != 0 {
			plan.firstUnseenSequence = seal.GetSequence() + 1
		}
	}
}

// prepareClaim sets the statement's member count and root, and lowers its ThroughHeight if the source splits
// the range. It also returns the source that proved the members. A source that omits one of requiredPositions has failed.
func (a *Account) prepareClaim(
	ctx context.Context, sources *SourceSet, statement *claim.Claim, requiredPositions []claim.Bound,
) (provenMembers []byte, _ Source, _ error) {
	request := &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto(), CompressMembers: true, OmitTypedData: true}
	type preparation struct {
		claim.Claim
		provenMembers []byte
	}
	prepareWith := func(ctx context.Context, source Source) (preparation, error) {
		response, err := source.PrepareClaim(ctx, request)
		if err != nil {
			return preparation{}, err
		}
		prepared, err := claim.FromProto(response.GetClaim())
		if err != nil {
			return preparation{}, fmt.Errorf("the source returned an invalid claim: %w", err)
		}
		if prepared.ThroughHeight < statement.FromHeight || prepared.ThroughHeight > statement.ThroughHeight {
			return preparation{}, fmt.Errorf("the source returned through_height %d, outside the requested range", prepared.ThroughHeight)
		}
		prepared.FromHeight = statement.FromHeight
		return preparation{prepared, response.GetProvenMembers()}, checkProvenEvents(&prepared.Scope, response.GetProvenMembers(), requiredPositions)
	}
	prepared, source, err := CallSourcesWithTimeout(ctx, sources, searchBlockCount, prepareWith)
	backoff, deadline := wait.Backoff{Min: minBackoff, Max: maxBackoff}, time.Now().Add(a.client.config.RetryTimeout)
	for isSourceBusyOrBehind(err) && time.Now().Before(deadline) && backoff.Sleep(ctx) == nil {
		prepared, source, err = CallSourcesWithTimeout(ctx, sources, searchBlockCount, prepareWith)
	}
	if err != nil {
		return nil, source, err
	}
	statement.ThroughHeight, statement.MemberCount, statement.MembersRoot = prepared.ThroughHeight, prepared.MemberCount, prepared.MembersRoot
	return prepared.provenMembers, source, nil
}

func isSourceBusyOrBehind(err error) bool {
	reason := apierror.ReasonOf(err)
	return reason == apierror.Overloaded || reason == apierror.HeadersMissing || reason == apierror.RangeNotCovered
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
