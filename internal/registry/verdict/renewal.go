package verdict

import (
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// This file decides when the newest blocks of a wallet are worth another bond. Each new block opens a gap, so without it every
// repeated plan would have a claim.

// renewal is the last gaps of a plan, which wait until an open claim of the account is final.
type renewal struct {
	gaps []plannedGap
	// minMemberCount, unless 0, is the size of their first claim that shows them to be the rest of a split history instead.
	minMemberCount uint32
}

// findRenewal returns the gaps that latest defers. latest is the account's last open claim that the wallet relies on, or nil.
// The account's open claims must not be among the spans.
func (p *planner) findRenewal(ctx context.Context, gaps []plannedGap, latest *span) (renewal, error) {
	if latest == nil || p.request.GetRenewal() == bcrv1.Renewal_RENEWAL_UNSPECIFIED || p.lender.TargetTimestamp == 0 {
		return renewal{}, nil
	}
	index := slices.IndexFunc(gaps, func(next plannedGap) bool { return next.from > latest.ThroughHeight })
	if index < 0 {
		return renewal{}, nil
	}
	first, isAdjacent := gaps[index], gaps[index].from == latest.ThroughHeight+1
	sealed, err := p.view.GetClaim(latest.LastSequence)
	if err != nil {
		return renewal{}, err
	}
	// Otherwise the gap is older history, which the open claim left out.
	if wasAttested := first.from <= sealed.GetCheckpoint().GetHeight(); wasAttested && !isAdjacent {
		if followsSeries, err := p.needsSeries(latest.ThroughHeight+1, first.from-1); !followsSeries {
			return renewal{}, err
		}
	}
	if isDue, err := p.isDueBeforeSettlement(ctx, first.preceding, sealed); isDue || err != nil {
		return renewal{}, err
	}
	if memberCount := sealed.GetClaim().GetMemberCount(); isAdjacent && memberCount > 0 {
		return renewal{gaps[index:], claim.MaxMembers - memberCount + 1}, nil
	}
	return renewal{gaps: gaps[index:]}, nil
}

// needsSeries reports whether final claims on the wallet leave a height from fromHeight through throughHeight uncovered.
func (p *planner) needsSeries(fromHeight, throughHeight uint64) (bool, error) {
	seriesSpans := p.seriesSpans
	defer func() { p.seriesSpans = seriesSpans }()
	p.seriesSpans = nil
	covered, err := p.findLongestPath(path{frontier: frontier{nextHeight: fromHeight}}, p.policy.getSelection(finalLayer))
	return err == nil && covered.nextHeight <= throughHeight, err
}

// getSlackMs returns how much later a renewal can be sealed, and still be final before the block at end exceeds max_age.
func (p *planner) getSlackMs(end frontier) int64 {
	return int64(p.maxAgeMs) - int64(min(p.response.GetWindowMs(), p.maxAgeMs)) - p.getAgeMs(end.lastTimestamp)
}

// isDueBeforeSettlement reports whether the coverage up to end must be renewed while sealed is still open. That is so if it would
// otherwise lapse, once half of the slack has passed: the time of the next plan is unknown.
func (p *planner) isDueBeforeSettlement(ctx context.Context, end frontier, sealed *bcrv1.SealedClaim) (bool, error) {
	if end.lastTimestamp < p.lender.fixedTimestamp {
		return true, nil
	}
	slackMs, remainingMs := p.getSlackMs(end), int64(sealed.GetRemainingWindowMs())
	elapsedMs := min(int64(sealed.GetClaim().GetWindowMs())-remainingMs, p.getAgeMs(end.lastTimestamp))
	if p.maxAgeMs == 0 || slackMs >= remainingMs || slackMs > elapsedMs {
		return false, nil
	}
	maxWindowMs, err := p.getMaxWindowMs(ctx)
	return maxWindowMs > 0 && p.response.GetWindowMs() <= uint64(maxWindowMs), err // Otherwise the renewal is too late as well.
}

// canOmitLastRange reports whether the plan's last range has only the newest blocks, and RENEWAL_WHEN_DUE lets them wait.
func (p *planner) canOmitLastRange(gaps []plannedGap) bool {
	last, ranges := gaps[len(gaps)-1], p.response.GetRanges()
	if p.request.GetRenewal() != bcrv1.Renewal_RENEWAL_WHEN_DUE || p.lender.TargetTimestamp == 0 ||
		last.through != p.scope.ThroughHeight || !last.preceding.hasCoverage || ranges[len(ranges)-1].GetFromHeight() != last.from {
		return false
	}
	isOld := last.preceding.lastTimestamp < p.lender.fixedTimestamp ||
		p.maxAgeMs != 0 && p.getSlackMs(last.preceding) <= p.getAgeMs(last.preceding.lastTimestamp)
	// While the history is open or incomplete, a claim of the tail cannot make the wallet clean.
	lacksOnlyTail := p.lender.MaxLag != 0 && len(gaps) == 1 && len(p.response.GetCoveringSequences()) == 0 && !p.isWithinLag(last.preceding, p.lender.MaxLag)
	return !isOld && !lacksOnlyTail
}
