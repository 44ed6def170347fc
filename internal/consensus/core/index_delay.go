package core

import "time"

// indexDelay measures how long one log index takes to reach an earlier value of another that precedes it.
type indexDelay struct {
	// targetIndex is the value of the leading index at startedAt, when the current measurement began.
	targetIndex uint64
	startedAt   time.Duration
	isExcessive bool
}

// observeProgress sets isExcessive once a measurement exceeds maxDelay, and clears it when one takes at most half of that.
func (d *indexDelay) observeProgress(index, leadingIndex uint64, now, maxDelay time.Duration) {
	elapsed := now - d.startedAt
	if index < min(d.targetIndex, leadingIndex) {
		d.isExcessive = d.isExcessive || elapsed > maxDelay
		return
	}
	d.isExcessive = d.isExcessive && elapsed > maxDelay/2
	d.targetIndex, d.startedAt = leadingIndex, now
}
