package verdict

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxPlannedGaps bounds the gaps that a plan tells apart, because anyone can fragment a wallet's coverage. The last spans the rest.
const maxPlannedGaps = 1024

// PlanRequest is a bcrv1.PlanClaimsRequest whose addresses and policy are parsed.
type PlanRequest struct {
	*bcrv1.PlanClaimsRequest
	Subject common.Address
	// Claimant is nil without an account.
	Claimant *common.Address
	Required *Policy
	// ReserveMemory receives the size of large buffers.
	ReserveMemory func(byteCount int) error
}

// plannedGap is heights at which some term lacks coverage.
type plannedGap struct {
	heightRange
	// preceding is the end of the coverage just before the gap, if there is any.
	preceding frontier
}

// planner decides which claims one wallet needs. Its evaluation's policy says what counts as coverage: the lender's, with the
// request's bond and window, and without a target.
type planner struct {
	*evaluation
	request *PlanRequest
	// lender is the request's policy. maxAgeMs is its max_age, or 0.
	lender   *Policy
	maxAgeMs uint64
	now      time.Time
	// scope has all heights of the plan.
	scope    claim.Scope
	response *bcrv1.PlanClaimsResponse
	// reservedBytes is the most memory that one query of proven events has needed.
	reservedBytes int
}

// PlanClaims returns the claims that request needs in view. The lag of a series is measured back from now.
func (e *Evaluator) PlanClaims(ctx context.Context, view *registry.View, request *PlanRequest, now time.Time) (*bcrv1.PlanClaimsResponse, error) {
	lender := request.Required
	covering := *lender
	covering.FirstHeight, covering.IgnoresSeries = max(lender.FirstHeight, view.Source().FirstHeight), request.GetIgnoresSeries()
	covering.MinBond, covering.MinWindowMs = cmp.Or(request.GetBond(), lender.MinBond), cmp.Or(request.GetWindowMs(), lender.MinWindowMs)
	covering.Lookback, covering.maxAge, covering.GapsMaxAgeMs = 0, 0, uint64(lender.maxAge.Milliseconds())
	run, err := e.beginEvaluation(ctx, view, &covering)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	p := &planner{evaluation: run, request: request, lender: lender, maxAgeMs: covering.GapsMaxAgeMs, now: now}
	p.response = &bcrv1.PlanClaimsResponse{WindowMs: cmp.Or(request.GetWindowMs(), run.getNewWindowMs())}
	run.reader.SelectWallet(request.Subject)
	ownCount := 0
	if request.Claimant == nil {
		err = run.loadSpans(request.Subject, registry.StageFinal)
	} else {
		ownCount, err = run.loadAccountSpans(request.Subject, *request.Claimant)
	}
	if err == nil {
		err = p.selectHeights(ctx)
	}
	if err == nil {
		err = p.planRanges(ctx, ownCount)
	}
	return p.response, err
}

// selectHeights sets the scope. Unless the request or the policy fixes its end, that is the head, or the tip of the series that keep up.
func (p *planner) selectHeights(ctx context.Context) error {
	checkpoint, hasCheckpoint := p.view.LatestCheckpoint()
	if !hasCheckpoint {
		return apierror.New(apierror.HeadersMissing, "the registry has no checkpoint yet")
	}
	p.scope = claim.Scope{
		SourceID: p.view.Source().ID, Subject: &p.request.Subject, Filter: p.policy.Filter, FromHeight: p.policy.FirstHeight, ThroughHeight: checkpoint.Height,
	}
	isFixed := p.request.ThroughHeight != nil || p.lender.TargetTimestamp == 0
	switch {
	case p.request.ThroughHeight != nil:
		p.scope.ThroughHeight = p.request.GetThroughHeight()
	case isFixed:
		p.scope.ThroughHeight = min(p.lender.TargetHeight, checkpoint.Height)
	default:
		selected := p.policy.getSelection(finalLayer)
		selected.maxAgeMs = p.maxAgeMs
		tip := p.findActiveSeriesEnd(selected)
		if tip.hasCoverage && tip.nextHeight > p.scope.FromHeight && p.isWithinLag(tip, p.lender.getMaxSeriesLag()) {
			p.scope.ThroughHeight = min(tip.nextHeight-1, checkpoint.Height)
		}
	}
	p.response.ThroughHeight = p.scope.ThroughHeight
	if err := p.scope.Validate(); err != nil {
		return err
	}
	// SubmitClaim retries while the checkpoint is on its way.
	if err := p.scope.CheckSealable(p.view.Source(), checkpoint.Height); err != nil && !apierror.IsRetryable(err) {
		return err
	}
	if err := p.applyLookback(ctx); err != nil || isFixed {
		return err
	}
	return p.checkWindow(ctx)
}

// applyLookback starts the scope where the lookback from its last block does. Later coverage only moves that start forward.
func (p *planner) applyLookback(ctx context.Context) error {
	if p.lender.Lookback == 0 {
		return nil
	}
	found, err := p.newLookback(ctx, p.lender, p.scope.ThroughHeight)
	if err == nil {
		p.scope.FromHeight = max(p.scope.FromHeight, found.latest.height)
		p.policy.FirstHeight = p.scope.FromHeight
	}
	return err
}

// getMaxSeriesLag returns how long a checkpoint is left to a series. One without a keeper must not let the coverage exceed max_age.
func (p *Policy) getMaxSeriesLag() time.Duration {
	return max(min(cmp.Or(p.MaxLag, policy.DefaultMaxLag), cmp.Or(p.maxAge, policy.DefaultMaxAge)/2), time.Millisecond)
}

// isWithinLag reports whether end reaches a head that was the latest at most maxLag ago.
func (p *planner) isWithinLag(end frontier, maxLag time.Duration) bool {
	head := p.heads.findRequiredHead(p.view, &Policy{MaxLag: maxLag}, p.now)
	return head.height != nil && head.isReachedBy(end)
}

// getAgeMs returns the age of a block on the lender's clock.
func (p *planner) getAgeMs(timestamp uint64) int64 {
	return max(p.lender.nowMs-int64(timestamp)*1000, 0)
}

// getMaxWindowMs returns the longest window with which a claim on the scope is final before its last block exceeds max_age.
func (p *planner) getMaxWindowMs(ctx context.Context) (int64, error) {
	checkpoint, _ := p.view.LatestCheckpoint()
	height := min(p.scope.ThroughHeight, checkpoint.Height)
	times, err := p.loadBlockTimes(ctx, p.view, height)
	if err != nil {
		return 0, err
	}
	timestamp, err := times.GetTimestamp(height)
	return int64(p.maxAgeMs) - p.getAgeMs(timestamp), err
}

// checkWindow refuses a window with which a new claim would lock its bond and never count, if a shorter one would count.
func (p *planner) checkWindow(ctx context.Context) error {
	windowMs, minWindowMs := p.response.GetWindowMs(), max(p.lender.MinWindowMs, p.view.Limits().MinWindowMs)
	if p.maxAgeMs == 0 || windowMs <= minWindowMs || p.policy.IgnoresSeries || p.hasActiveSeries(p.scope.ThroughHeight+1, p.lender.getSelection(claimedLayer)) {
		return nil
	}
	if lookback := p.lender.Lookback; lookback != 0 && convertDuration(windowMs, 0) >= lookback {
		return apierror.New(apierror.WindowOutOfRange, "window %s must be below lookback %s: no series continues the claim, so its blocks would have left that once it is final",
			convertDuration(windowMs, 0), lookback)
	}
	maxWindowMs, err := p.getMaxWindowMs(ctx)
	if err != nil || maxWindowMs < int64(minWindowMs) || windowMs <= uint64(maxWindowMs) {
		return err
	}
	return apierror.New(apierror.WindowOutOfRange,
		"window %s is too long for max_age %s: no series continues the claim, so its last block would be too old once it is final; the longest window that counts is %s",
		convertDuration(windowMs, 0), p.lender.maxAge, (time.Duration(maxWindowMs) * time.Millisecond).Truncate(time.Second))
}

// planRanges sets the ranges and the open claims of the response. The last ownCount of walletSpans are the account's open claims.
func (p *planner) planRanges(ctx context.Context, ownCount int) error {
	gaps, err := p.listPlannedGaps()
	if err != nil {
		return err
	}
	latest, err := p.findCoveringClaims(ownCount)
	if err != nil || len(gaps) == 0 {
		return err
	}
	renewal, err := p.findRenewal(ctx, gaps, latest)
	if err != nil {
		return err
	}
	if p.response.Ranges, err = p.joinGaps(ctx, gaps[:len(gaps)-len(renewal.gaps)]); err != nil {
		return err
	}
	if renewal.minMemberCount != 0 {
		continued, err := p.joinGaps(ctx, renewal.gaps)
		if err != nil {
			return err
		}
		continued[0].MinMemberCount, p.response.Ranges = renewal.minMemberCount, append(p.response.Ranges, continued...)
		return nil
	}
	if p.response.RenewalDeferred = len(renewal.gaps) > 0; !p.response.GetRenewalDeferred() && p.canOmitLastRange(gaps) {
		p.response.Ranges, p.response.RenewalDeferred = p.response.Ranges[:len(p.response.Ranges)-1], true
	}
	return nil
}

// listPlannedGaps returns the heights of the scope that the current spans leave uncovered.
func (p *planner) listPlannedGaps() (gaps []plannedGap, _ error) {
	covered, err := p.beginSearch(p.policy.getEmptyPath(), p.policy.getSelection(finalLayer), comparePriorities)
	lastHeight := p.scope.ThroughHeight
	for err == nil {
		if err = covered.extendPath(func(end frontier) bool { return end.nextHeight > lastHeight }); err != nil || covered.nextHeight > lastHeight {
			break
		}
		if covered.hasCoverage || len(gaps) == 0 {
			gaps = append(gaps, plannedGap{heightRange{from: covered.nextHeight}, covered.frontier})
		}
		covered.skipGap()
		if gaps[len(gaps)-1].through = min(covered.nextHeight-1, lastHeight); len(gaps) == maxPlannedGaps {
			gaps[len(gaps)-1].through = lastHeight
			break
		}
	}
	return gaps, err
}

// findCoveringClaims removes the account's open claims from the spans, and lists those that cover what the others do not. It returns
// the one of them with every term that reaches furthest, or nil.
func (p *planner) findCoveringClaims(ownCount int) (latest *span, _ error) {
	if ownCount == 0 {
		return nil, nil
	}
	own := p.walletSpans[len(p.walletSpans)-ownCount:]
	p.walletSpans = p.walletSpans[:len(p.walletSpans)-ownCount]
	gaps, err := p.listPlannedGaps()
	for i := 0; i < len(own) && err == nil; i++ {
		open := &own[i]
		index := sort.Search(len(gaps), func(index int) bool { return gaps[index].through >= open.FromHeight })
		if index == len(gaps) || gaps[index].from > open.ThroughHeight || open.MinBond < p.policy.MinBond || open.MinWindowMs < p.policy.MinWindowMs {
			continue
		}
		var terms *termSet
		if terms, err = p.findTerms(open); err != nil || terms.isEmpty() {
			continue
		}
		p.response.CoveringSequences = append(p.response.CoveringSequences, uint64(open.LastSequence))
		if *terms == p.allTerms && (latest == nil || open.ThroughHeight >= latest.ThroughHeight) {
			latest = open
		}
	}
	return latest, err
}

// joinGaps returns one range for each run of gaps that a claim can span without a higher bond for the proven events between them.
func (p *planner) joinGaps(ctx context.Context, gaps []plannedGap) (ranges []*bcrv1.PlannedRange, _ error) {
	maxEventCount, eventCount := 0, 0
	if len(gaps) > 1 && !p.request.GetSpansNoEvent() {
		getMinBond := func(count int) uint64 {
			return p.view.Limits().GetMinBond(p.policy.Filter, count*ledger.MaxPackedEventSize)
		}
		bond := max(p.policy.MinBond, getMinBond(0))
		maxEventCount = sort.Search(claim.MaxMembers, func(count int) bool { return getMinBond(count+1) > bond })
	}
	for i, next := range gaps {
		if i > 0 {
			between := claim.Range{From: claim.Bound{Height: gaps[i-1].through + 1}, End: claim.Bound{Height: next.from}}
			query := p.newProvenQuery(ctx, p.request.Subject, p.policy.Filter, maxEventCount-eventCount+1, between)
			query.ReserveMemory = p.newReservation()
			positions, err := p.proven.ListPositions(p.view, query)
			if err := cmp.Or(err, p.recordWork(workPerYield/16)); err != nil {
				return nil, err
			}
			if eventCount += len(positions); eventCount <= maxEventCount {
				ranges[len(ranges)-1].ThroughHeight = next.through
				continue
			}
		}
		ranges, eventCount = append(ranges, &bcrv1.PlannedRange{FromHeight: next.from, ThroughHeight: next.through}), 0
	}
	return ranges, nil
}

// newReservation returns the ReserveMemory of a query that follows the earlier ones, and so can reuse what they have reserved.
func (p *planner) newReservation() func(int) error {
	neededBytes := 0
	return func(byteCount int) error {
		neededBytes += byteCount
		addedBytes := max(neededBytes-p.reservedBytes, 0)
		p.reservedBytes += addedBytes
		return p.request.ReserveMemory(addedBytes)
	}
}
