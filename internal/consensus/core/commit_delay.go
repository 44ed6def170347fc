package core

import "time"

// commitDelay measures how long a follower takes to reach a commit index that the leader has announced. At a low write
// rate, a follower on a slow link can be minutes behind although it lacks few bytes.
type commitDelay struct {
	// announcedIndex is the commit index of the last heartbeat. That of an append is as old as the append.
	announcedIndex uint64
	// targetIndex is the value of announcedIndex at startedAt, when the current measurement began.
	targetIndex uint64
	startedAt   time.Duration
	isExcessive bool
}

// observeCommitIndex sets isExcessive once a measurement exceeds maxDelay, and clears it when one takes at most half of that.
func (d *commitDelay) observeCommitIndex(commitIndex uint64, now, maxDelay time.Duration) {
	elapsed := now - d.startedAt
	if commitIndex < min(d.targetIndex, d.announcedIndex) {
		d.isExcessive = d.isExcessive || elapsed > maxDelay
		return
	}
	d.isExcessive = d.isExcessive && elapsed > maxDelay/2
	d.targetIndex, d.startedAt = d.announcedIndex, now
}
