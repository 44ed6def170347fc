package core

import "time"

// A batch costs several messages, and an append also an fsync on every replica, whatever its size. Each kind of
// batch therefore has a least interval. An idle replica never waits for it, and refutations are exempt. The
// measurements are in journal/replication-batching.md.
const (
	forwardInterval   = 2 * time.Millisecond
	appendInterval    = 3 * time.Millisecond
	readIndexInterval = time.Millisecond
)

// pacer spaces the batches of one kind.
type pacer struct {
	nextAt time.Duration
}

// startBatch reports whether a batch may start now. If not, the current Flush asks for another at the right time.
func (c *Core) startBatch(batches *pacer, interval time.Duration) bool {
	now := c.environment.Now()
	if now >= batches.nextAt {
		batches.nextAt = now + interval
		return true
	}
	if delay := batches.nextAt - now; c.flushDelay == 0 || delay < c.flushDelay {
		c.flushDelay = delay
	}
	return false
}
