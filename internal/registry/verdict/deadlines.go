package verdict

import (
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// historyFrontiers is the part of a frontierSet on which a deadlineCheck depends.
type historyFrontiers struct{ final, claimed frontier }

func (f *frontierSet) getHistory() historyFrontiers {
	return historyFrontiers{f[finalLayer], f[claimedLayer]}
}

// deadlineCheck restricts claimedLayer to the open claims that become final before the end of their coverage is older than max_age.
type deadlineCheck struct {
	history historyFrontiers
	// end is the frontier of those claims.
	end frontier
	// A claim counts if its deadline is at most endMs+clockOffset. endMs is in Unix milliseconds.
	endMs, clockOffset int64
	// Each comparison with a deadline has the same result for any clock offset from minOffset through maxOffset.
	minOffset, maxOffset int64
	// hasUnstartedWindow reports that the next tick can postpone a deadline that was compared.
	hasUnstartedWindow bool
}

// getClockOffset returns what converts the time of a block into the challenge clock at which it reaches max_age. It is constant
// while that clock keeps pace with the lender's.
func (e *evaluation) getClockOffset() int64 {
	return int64(e.view.ClockMs()) - int64(e.policy.ageLimitMs)
}

// dependsOnDeadlines reports whether only open claims reach the policy's target, and no series will keep their coverage recent.
func (e *evaluation) dependsOnDeadlines(frontiers *frontierSet) bool {
	claimed := frontiers[claimedLayer]
	return e.policy.maxAge != 0 && !e.policy.isReachedBy(frontiers[finalLayer]) && e.policy.isReachedBy(claimed) &&
		!e.hasActiveSeries(claimed.nextHeight, e.policy.getSelection(claimedLayer))
}

// checkDeadlines searches the selected wallet. To exclude a claim can lower the end and so exclude others, so it repeats the
// search until the end stays.
func (e *evaluation) checkDeadlines(frontiers *frontierSet) (*deadlineCheck, error) {
	check := &deadlineCheck{
		history: frontiers.getHistory(), end: frontiers[claimedLayer], clockOffset: e.getClockOffset(), minOffset: math.MinInt64, maxOffset: math.MaxInt64,
	}
	selected := e.policy.getSelection(claimedLayer)
	selected.deadlines = check
	for e.policy.isReachedBy(check.end) {
		check.endMs = int64(check.end.lastTimestamp) * 1000
		found, err := e.findLongestPath(path{frontier: check.history.final}, selected)
		if err != nil || found.nextHeight >= check.end.nextHeight {
			return check, err
		}
		check.end = found.frontier
	}
	return check, nil
}

// findMinStage returns the stage that the claims of next need if their deadline is the result of getDeadline.
func (s *search) findMinStage(next *span, getDeadline func(*registry.Span) (registry.ClockReading, error)) (registry.Stage, error) {
	check := s.deadlines
	if check == nil {
		return s.minStage, nil
	}
	check.hasUnstartedWindow = check.hasUnstartedWindow || !s.view.HasStartedWindows(&next.Span)
	deadline, err := getDeadline(&next.Span)
	requiredOffset := int64(min(deadline, math.MaxInt64)) - check.endMs
	if check.clockOffset < requiredOffset {
		check.maxOffset = min(check.maxOffset, requiredOffset-1)
		return registry.StageFinal, err
	}
	check.minOffset = max(check.minOffset, requiredOffset)
	return s.minStage, err
}

// isCurrent reports whether c holds for a wallet whose claims have not changed.
func (c *deadlineCheck) isCurrent(history historyFrontiers, clockOffset int64) bool {
	return c.history == history && c.minOffset <= clockOffset && clockOffset <= c.maxOffset
}

// mayChangeWith reports whether progress may change a deadline, or a series at a height at which a search of c may have ended.
func (c *deadlineCheck) mayChangeWith(progress *sharedProgress) bool {
	endHeight := c.history.claimed.nextHeight
	isAfterEnd := func(gain heightRange) bool { return max(gain.from, c.end.nextHeight) < min(gain.through+1, endHeight) }
	return c.hasUnstartedWindow || progress.lostHeight < endHeight ||
		slices.ContainsFunc(progress.gains[registry.StageOpen], isAfterEnd) || slices.ContainsFunc(progress.gains[registry.StageFinal], isAfterEnd)
}
