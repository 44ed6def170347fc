package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A batch costs several messages, and an append also an fsync on every replica, whatever its size. Each kind of
// batch therefore has a least interval. An idle replica never waits for it, and refutations are exempt. The
// measurements are in journal/replication-batching.md.
const (
	forwardInterval   = 2 * time.Millisecond
	appendInterval    = 3 * time.Millisecond
	readIndexInterval = time.Millisecond
)

// repeatedAppendInterval spaces the appends that tell a follower nothing new. Raft sends one after every heartbeat
// response, and so in every read round, although it serves only to detect a lost message.
const repeatedAppendInterval = 10 * time.Millisecond

// sentAppend is what the last append told a follower.
type sentAppend struct {
	lastIndex, commitIndex uint64
	sentAt                 time.Duration
}

// recordAppend reports whether message is worth sending, and if so remembers it.
func (l *leadership) recordAppend(now time.Duration, message *raftpb.Message) bool {
	previous, entryCount := l.lastAppends[message.GetTo()], uint64(len(message.GetEntries()))
	isRepeated := entryCount == 0 && message.GetIndex() == previous.lastIndex && message.GetCommit() == previous.commitIndex
	if isRepeated && now-previous.sentAt < repeatedAppendInterval {
		return false
	}
	l.lastAppends[message.GetTo()] = sentAppend{lastIndex: message.GetIndex() + entryCount, commitIndex: message.GetCommit(), sentAt: now}
	return true
}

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
