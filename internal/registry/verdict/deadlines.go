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
	// hasSeries reports that the deadline of a series was compared.
	hasSeries bool
}

// getClockOffset returns what converts the time of a block into the challenge clock at which it reaches max_age. It is constant
// while that clock keeps pace with the lender's.
func (e *evaluation) getClockOffset() int64 {
	return int64(e.view.ClockMs()) - e.policy.ageLimitMs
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
	if !check.admitsDeadline(deadline) {
		return registry.StageFinal, err
	}
	return s.minStage, err
}

// admitsDeadline reports whether an open claim with deadline counts, and records the clock offsets for which that holds.
func (c *deadlineCheck) admitsDeadline(deadline registry.ClockReading) bool {
	requiredOffset := int64(min(deadline, math.MaxInt64)) - c.endMs
	if c.clockOffset < requiredOffset {
		c.maxOffset = min(c.maxOffset, requiredOffset-1)
		return false
	}
	c.minOffset = max(c.minOffset, requiredOffset)
	return true
}

// admitsSeries is admitsDeadline for all open claims of a series, of which lastOpen is the last.
func (c *deadlineCheck) admitsSeries(lastOpen *registry.OpenSeriesClaim) bool {
	c.hasSeries = true
	return c.admitsDeadline(lastOpen.Deadline)
}

// isFinalTooLate reports whether the block of lastOpen exceeds the max_age of selected at its deadline. Unlike the series' window,
// that includes the time that the chain and the keeper take to get a block claimed.
func (e *evaluation) isFinalTooLate(lastOpen registry.OpenSeriesClaim, selected selection) bool {
	remainingMs := int64(min(lastOpen.Deadline, math.MaxInt64)) - int64(e.view.ClockMs())
	return selected.maxAgeMs != 0 && lastOpen.Deadline != 0 && remainingMs > e.getTimeToMaxAgeMs(lastOpen.Timestamp, selected)
}

// getTimeToMaxAgeMs returns the time until a block of timestamp exceeds the max_age of selected. It is negative afterwards.
func (e *evaluation) getTimeToMaxAgeMs(timestamp uint64, selected selection) int64 {
	return int64(timestamp)*1000 + int64(min(selected.maxAgeMs, math.MaxInt64/2)) - e.policy.nowMs
}

// isCurrent reports whether c holds for a wallet whose claims have not changed.
func (c *deadlineCheck) isCurrent(history historyFrontiers, clockOffset int64) bool {
	return c.history == history && c.minOffset <= clockOffset && clockOffset <= c.maxOffset
}

// mayChangeWith reports whether progress may change a deadline, or a series at a height at which a search of c may have ended.
func (c *deadlineCheck) mayChangeWith(progress *sharedProgress) bool {
	endHeight := c.history.claimed.nextHeight
	isAfterEnd := func(gain heightRange) bool { return max(gain.from, c.end.nextHeight) < min(gain.through+1, endHeight) }
	return c.hasUnstartedWindow || c.hasSeries && progress.hasSeriesDeadlineChange || progress.lostHeight < endHeight ||
		slices.ContainsFunc(progress.gains[registry.StageOpen], isAfterEnd) || slices.ContainsFunc(progress.gains[registry.StageFinal], isAfterEnd)
}

// getNewWindowMs returns the shortest window of a new claim that counts.
func (e *evaluation) getNewWindowMs() uint64 {
	return max(e.policy.MinWindowMs, e.view.Limits().MinWindowMs)
}

// removeLateSpans removes the open claims that become final too late for GapsMaxAgeMs. The last openCount of walletSpans are the
// account's open claims, each of which stays if a new claim would be final no sooner.
func (e *evaluation) removeLateSpans(openCount int) error {
	selected := e.policy.getSelection(finalLayer)
	selected.maxAgeMs = e.policy.GapsMaxAgeMs
	if err := e.removeLateSeriesSpans(selected); err != nil || openCount == 0 {
		return err
	}
	covered, err := e.findLongestPath(e.policy.getEmptyPath(), selected)
	if err != nil {
		return err
	}
	tip := e.findActiveSeriesEnd(selected)
	isStalled := tip.hasCoverage && e.getTimeToMaxAgeMs(tip.lastTimestamp, selected) < 0 // Such series keep no claim's coverage recent.
	for index := len(e.walletSpans) - 1; openCount > 0; index, openCount = index-1, openCount-1 {
		open := &e.walletSpans[index]
		if open.MaxWindowMs <= e.getNewWindowMs() || !isStalled && e.hasActiveSeries(max(covered.nextHeight, open.ThroughHeight+1), selected) {
			continue
		}
		deadline, err := e.reader.GetMaxDeadline(&open.Span)
		if err != nil {
			return err
		}
		remainingMs := uint64(deadline - min(deadline, e.view.ClockMs()))
		ageMs := 1000 * (e.policy.startTimestamp - min(e.policy.startTimestamp, max(covered.lastTimestamp, open.ThroughTimestamp)))
		if remainingMs > max(e.getNewWindowMs(), selected.maxAgeMs-min(ageMs, selected.maxAgeMs)) {
			e.walletSpans = slices.Delete(e.walletSpans, index, index+1)
		}
	}
	return nil
}

// removeLateSeriesSpans removes the open claims of each series that cannot meet the max_age of selected. selectSeries has
// raised their stage to final. A series that is still behind that age stays, because a later claim can continue it.
func (e *evaluation) removeLateSeriesSpans(selected selection) error {
	isLate := func(next span) bool {
		return selected.exceedsMaxAge(next.MinWindowMs) ||
			e.isFinalTooLate(*next.lastOpen, selected) && e.getTimeToMaxAgeMs(next.lastOpen.Timestamp, selected) >= 0
	}
	if !slices.ContainsFunc(e.seriesSpans, isLate) {
		return nil
	}
	key := e.series.key
	key.minStage = registry.StageOpen
	actual, err := e.loadSeriesCoverage(key)
	if err != nil {
		return err
	}
	e.seriesSpans = nil
	for i, next := range actual.spans {
		if next.knownStage == registry.StageFinal || !isLate(next) {
			e.seriesSpans = append(e.seriesSpans, e.series.spans[i])
		}
	}
	return nil
}
