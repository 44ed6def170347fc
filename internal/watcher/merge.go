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
	// A merged count is sized to take mergedCountDuration, or latencyFactor times the latency if that is more. So it grows
	// while its time is mostly latency, but does not occupy an overloaded index for long.
	mergedCountDuration = time.Second
	latencyFactor       = 4
	// mergeCeilingLifetime bounds the share of an overloaded index's time that is lost to timeouts.
	mergeCeilingLifetime = 30 * time.Second
	// minSlowFailureDuration exceeds the time in which an index that is down refuses a count.
	minSlowFailureDuration = 500 * time.Millisecond
	// maxMergedClaims is the size of a full message of the feed.
	maxMergedClaims = 2048
)

// countFailure is a failure of an index that the size of a merged count may cause, so that such a count must be discarded.
type countFailure int

const (
	noFailure countFailure = iota
	// quickFailure is the refusal of a merged count by an index that answered its latest unmerged one.
	quickFailure
	// slowFailure is any failure after minSlowFailureDuration, also of an unmerged count.
	slowFailure
)

// mergeLimit is the most claims of the next merged count.
type mergeLimit struct {
	claimCount int
	// latency is the least time of a count since the latest one that was not merged, including that one.
	latency time.Duration
	// claimDuration is the time for each claim of the latest count.
	claimDuration time.Duration
	// ceiling bounds claimCount until ceilingExpiry.
	ceiling       int
	ceilingExpiry time.Time
}

// recordCount ignores tasks that are no counts. The count after a failure is not merged, so that it can pause an index that hangs.
func (l *mergeLimit) recordCount(completed *task, result outcome) {
	if completed.kind > backupCount {
		return
	}
	if result.failure != noFailure {
		isDueToSize := result.failure == slowFailure && l.claimDuration*time.Duration(completed.claimCount) >= result.countDuration
		if isDueToSize && completed.parts != nil {
			l.ceiling, l.ceilingExpiry = completed.claimCount/2, time.Now().Add(mergeCeilingLifetime)
		}
		l.claimCount = 0
		return
	}
	if completed.parts == nil || result.countDuration < l.latency {
		l.latency = result.countDuration
	}
	l.claimDuration = max(result.countDuration/time.Duration(completed.claimCount), 1)
	l.claimCount = int(min(maxMergedClaims, max(mergedCountDuration, latencyFactor*l.latency)/l.claimDuration))
	if time.Now().Before(l.ceilingExpiry) {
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
	claims := make([]sealedClaim, 0, claimCount)
	for _, part := range parts {
		claims = part.appendClaims(claims)
		c.removeTask(part)
	}
	merged := c.sweeper.newCountTask(first.kind, claims)
	merged.parts, merged.creationTime = parts, parts[0].creationTime
	c.addTask(merged)
	return merged
}
