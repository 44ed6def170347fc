package watcher

import (
	"cmp"
	"slices"
	"time"
)

// A count waits for every index, so one count for each message of the feed would fall behind without bound whenever the
// indexes' latencies exceed the time between messages.

const (
	// mergeDelay is how long a first count waits in its queue before it is merged with those behind it.
	mergeDelay = 500 * time.Millisecond
	// mergedCountDuration lets the limit more than double after a count that was faster, in proportion.
	mergedCountDuration = time.Second
	// mergeCeilingLifetime bounds the share of an overloaded index's time that is lost to timeouts.
	mergeCeilingLifetime = 30 * time.Second
	// maxMergedClaims is the size of a full message of the feed.
	maxMergedClaims = 2048
)

// mergeLimit is the most claims of the next merged count. A count's time does not tell latency from the cost of its claims, so the
// limit grows until a count times out.
type mergeLimit struct {
	claimCount int
	// ceiling bounds claimCount until ceilingExpiry.
	ceiling       int
	ceilingExpiry time.Time
}

// recordCount takes the time of the slowest index. The count after a timeout is not merged, so that it can pause an index that hangs.
func (l *mergeLimit) recordCount(completed *task, duration time.Duration) {
	if duration >= queryTimeout {
		if l.claimCount = 0; completed.parts != nil {
			l.ceiling, l.ceilingExpiry = completed.claimCount/2, time.Now().Add(mergeCeilingLifetime)
		}
		return
	}
	factor := max(2, float64(mergedCountDuration)/float64(max(duration, 1)))
	if l.claimCount = max(l.claimCount, int(min(maxMergedClaims, factor*float64(completed.claimCount)))); time.Now().Before(l.ceilingExpiry) {
		l.claimCount = min(l.claimCount, l.ceiling)
	}
}

// mergeQueuedCounts returns first, which has just left its queue, or a task that replaces it and the next ones of that queue.
func (c *coordinator) mergeQueuedCounts(first *task) *task {
	if first.kind > backupCount || c.sweeper.Indexes.isLocal() || time.Since(first.creationTime) < mergeDelay {
		return first
	}
	parts, claimCount, queue := []*task{first}, first.claimCount, &c.queues[first.kind]
	for len(*queue) > 0 && claimCount+(*queue)[0].task.claimCount <= c.mergeLimits[first.kind].claimCount {
		next := queue.popTask()
		parts, claimCount = append(parts, next), claimCount+next.claimCount
	}
	if len(parts) == 1 {
		return first
	}
	slices.SortFunc(parts, func(left, right *task) int { return cmp.Compare(left.firstSequence, right.firstSequence) })
	claims, buffer := make([]sealedClaim, 0, claimCount), new(claimBuffer)
	for _, part := range parts {
		claims = append(claims, part.unpackClaims(buffer)...)
		c.removeTask(part)
	}
	merged := c.sweeper.newCountTask(first.kind, claims)
	merged.parts, merged.creationTime = parts, parts[0].creationTime
	c.addTask(merged)
	return merged
}
