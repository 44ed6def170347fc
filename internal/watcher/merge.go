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
	// mergedCountDuration is the time that a merged count is sized to take in one index. It leaves a margin to queryTimeout.
	mergedCountDuration = time.Second
	// maxMergedClaims is the size of a full message of the feed.
	maxMergedClaims = 2048
)

// countSample is the number of claims that an index counted in one call, and the time of that call.
type countSample struct {
	claimCount int
	duration   time.Duration
}

// estimateCapacity returns how many claims the index counts in mergedCountDuration, if its time is proportional to their number.
func (s countSample) estimateCapacity() float64 {
	return float64(s.claimCount) * float64(mergedCountDuration) / float64(max(s.duration, 1))
}

// mergeLimit is the most claims of the next merged count.
type mergeLimit struct {
	claimCount       int
	previousDuration time.Duration
}

// recordSample lets the limit double while the time of a count does not grow, since that time is then mostly latency.
func (l *mergeLimit) recordSample(sample countSample) {
	l.claimCount = int(min(maxMergedClaims, sample.estimateCapacity()))
	if sample.duration <= l.previousDuration*5/4 {
		l.claimCount = max(l.claimCount, min(maxMergedClaims, 2*sample.claimCount))
	}
	l.previousDuration = sample.duration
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
	merged.creationTime = parts[0].creationTime
	c.addTask(merged)
	return merged
}
