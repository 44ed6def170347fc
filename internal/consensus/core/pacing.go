package core

import (
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A batch costs several messages, and an append also an fsync on every replica, whatever its size. Each kind of
// batch therefore has a least interval. An idle replica never waits for it. The
// measurements are in journal/replication-batching.md.
const (
	forwardInterval   = 2 * time.Millisecond
	appendInterval    = 3 * time.Millisecond
	readIndexInterval = time.Millisecond
)

// Under load, larger batches save more time in the run queues than they add. The intervals grow with the rate of the applied log
// above Limits.BusyBytesPerSecond, up to maxIntervalScale times their size. See journal/path-pacing.md.
const (
	maxIntervalScale    = 3
	applyRatePeriod     = 500 * time.Millisecond
	applyCapacityPeriod = 10 * time.Second
)

// pacer decides when batches are due.
type pacer struct {
	config *Config
	// appliedBytes is the log of the last applyRatePeriod. An entry can hold one claim or a thousand.
	appliedBytes decayingSum
	// recentBytes and recentSeconds are the size and the duration of the calls of Apply in the last applyCapacityPeriod.
	recentBytes, recentSeconds decayingSum
	// peerCapacities has the last Message.ApplyCapacity of each peer. A new leader thus knows that of its predecessor.
	peerCapacities map[uint64]float64
	flushDelay     time.Duration // the result of the current Flush
	throttled      Throttled
	// lastAcknowledgement is the last one sent, until a repetition of it has been dropped.
	lastAcknowledgement acknowledgement
}

func newPacer(config *Config) pacer {
	recent := decayingSum{period: applyCapacityPeriod}
	return pacer{config: config, appliedBytes: decayingSum{period: applyRatePeriod}, recentBytes: recent, recentSeconds: recent, peerCapacities: map[uint64]float64{}}
}

func (p *pacer) recordApply(byteCount uint64, duration time.Duration) {
	now := p.config.Environment.Now()
	p.appliedBytes.addValue(now, float64(byteCount))
	p.recentBytes.addValue(now, float64(byteCount))
	p.recentSeconds.addValue(now, duration.Seconds())
}

// getApplyCapacity returns the bytes that Apply would take in a second if it never waited for the log.
func (p *pacer) getApplyCapacity() float64 { return p.recentBytes.sum / max(p.recentSeconds.sum, 1e-9) }

// scaleInterval returns the value of interval at the current load.
func (p *pacer) scaleInterval(interval time.Duration) time.Duration {
	switch variant := trial.GetVariant(); {
	case variant == 7:
		return interval / 3
	case variant == 8 && interval == appendInterval:
		return 2 * interval
	case variant == 12:
		return interval
	}
	rate := p.appliedBytes.getSum(p.config.Environment.Now()) / applyRatePeriod.Seconds()
	return time.Duration(float64(interval) * min(max(rate/float64(p.config.Limits.BusyBytesPerSecond), 1), maxIntervalScale))
}

// repeatedAppendInterval spaces the appends that tell a follower nothing new. Raft sends one after every heartbeat
// response, and so in every read round, although it serves only to detect a lost message.
const repeatedAppendInterval = 10 * time.Millisecond

// sentAppend is what the last append told a follower.
type sentAppend struct {
	lastIndex, commitIndex uint64
	sentAt                 time.Duration
}

// acknowledgement is the content of a MsgAppResp that is no rejection.
type acknowledgement struct {
	term, index uint64
}

// suppressMessage reports whether an outgoing message is redundant, and otherwise records it as sent. To Raft, a
// suppressed message is a lost one.
func (c *Core) suppressMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp:
		return c.leadership != nil &&
			(c.isFollowerBacklogFull(message.GetTo()) || c.leadership.getFollower(message.GetTo()).suppressAppend(c.environment.Now(), message))
	case raftpb.MsgAppResp:
		return !message.GetReject() && c.pacer.suppressAcknowledgement(acknowledgement{term: message.GetTerm(), index: message.GetIndex()})
	case raftpb.MsgHeartbeat:
		// Ticks serve as heartbeats for as long as the follower acknowledges the latest. One that is behind learns that
		// only from heartbeats. They also carry the commit index past queued appends. A context marks a read round.
		return c.leadership != nil && len(message.GetContext()) == 0 && !c.leadership.isWindowInUse() &&
			c.environment.Now()-c.leadership.getFollower(message.GetTo()).caughtUpAt < c.config.ElectionTimeout/3
	default:
		return false
	}
}

// trimRepeatedProbe removes the entries from a repeated append to a follower whose position is unknown. Raft sends one
// after every heartbeat response, which would queue many copies of a batch on a slow link.
func (c *Core) trimRepeatedProbe(message *raftpb.Message) {
	if c.leadership == nil || len(message.GetEntries()) == 0 {
		return
	}
	receiver, firstIndex := c.leadership.getFollower(message.GetTo()), message.GetIndex()+1
	if receiver.batchStartIndex == firstIndex && c.node.Status().Progress[message.GetTo()].State == tracker.StateProbe {
		message.Entries = nil
	}
	receiver.batchStartIndex = firstIndex
}

func (f *follower) suppressAppend(now time.Duration, message *raftpb.Message) bool {
	entryCount := uint64(len(message.GetEntries()))
	isRepeated := entryCount == 0 && message.GetIndex() == f.lastAppend.lastIndex && message.GetCommit() == f.lastAppend.commitIndex
	if isRepeated && now-f.lastAppend.sentAt < repeatedAppendInterval {
		return true
	}
	f.lastAppend = sentAppend{lastIndex: message.GetIndex() + entryCount, commitIndex: message.GetCommit(), sentAt: now}
	return false
}

// suppressAcknowledgement drops the first repetition, which usually answers an append that only announced a commit.
// A leader that has missed the original asks again.
func (p *pacer) suppressAcknowledgement(next acknowledgement) bool {
	isRepeated := next == p.lastAcknowledgement
	if p.lastAcknowledgement = next; isRepeated {
		p.lastAcknowledgement = acknowledgement{}
	}
	return isRepeated
}

// never is later than any time.
const never time.Duration = math.MaxInt64

// isDue reports whether dueAt has been reached. If not, the current Flush asks for another at that time.
func (p *pacer) isDue(dueAt time.Duration) bool {
	delay := dueAt - p.config.Environment.Now()
	if delay > 0 && delay < steadyTimerInterval && (p.flushDelay == 0 || delay < p.flushDelay) {
		p.flushDelay = delay
	}
	return delay <= 0
}
