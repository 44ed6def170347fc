package core

import (
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// pacingGain is the append rate in windows for each period. It exceeds 1 so that the window can grow.
	// For saturationRetention after Apply has limited the rate, the lower gain avoids the bursts that make ticks late.
	pacingGain, saturatedPacingGain = 1.5, 1.2
	saturationRetention             = 2 * time.Second
	// batchesPerWindow lets batches that are appendInterval apart exceed the paced rate.
	batchesPerWindow = 16
	// maxLagDuration is how far a ready replica may be behind, as a duration of the log at its current rate.
	maxLagDuration = 750 * time.Millisecond
)

// decayingSum adds up values whose weight decays exponentially. At a steady rate it is that rate times period.
type decayingSum struct {
	period, updatedAt time.Duration
	sum               float64
}

func (s *decayingSum) getSum(now time.Duration) float64 {
	return s.sum * math.Exp(-float64(now-s.updatedAt)/float64(s.period))
}

func (s *decayingSum) addValue(now time.Duration, value float64) {
	s.sum, s.updatedAt = s.getSum(now)+value, now
}

// withPeriod returns the sum that the same rate would have over period.
func (s *decayingSum) withPeriod(now, period time.Duration) decayingSum {
	return decayingSum{period: period, updatedAt: now, sum: s.getSum(now) * float64(period) / float64(s.period)}
}

// getWindowBytes returns how much log may be unapplied: as much as the leader applies in getWindowDuration at its recent
// rate. That bounds the delay of a tick or a refutation in time, whatever a byte costs to apply.
func (l *leadership) getWindowBytes() uint64 {
	windowBytes := l.appliedBytes.getSum(l.core.environment.Now()) * float64(l.getWindowDuration()) / float64(l.appliedBytes.period)
	return max(uint64(windowBytes), l.core.config.Limits.ApplyBacklogBytes)
}

// getWindowDuration grows on a slow path, such as one between zones, as far as the deadline of a tick has grown.
func (l *leadership) getWindowDuration() time.Duration {
	return l.appliedBytes.period + min(l.meter.GetExtension(), l.appliedBytes.period/2)
}

// isWindowInUse reports whether more log is uncommitted than the smallest window holds.
func (l *leadership) isWindowInUse() bool {
	return l.core.log.GetSizeAfter(l.core.log.CommitIndex) >= l.core.config.Limits.ApplyBacklogBytes
}

// getNextAppendTime returns when the next batch of normal commands is due. While commits are slow, the window is
// spread over its period: appended at once, it would also commit at once, and Apply would alternate between idling
// and lagging.
func (l *leadership) getNextAppendTime() time.Duration {
	earliest := l.lastAppendAt + trial.Select(appendInterval, 7, time.Millisecond)
	if l.queues[pb.Queue_QUEUE_NORMAL].bytes < l.getMaxAppendBytes() { // A full batch cannot grow.
		earliest = l.lastAppendAt + l.core.pacer.scaleInterval(appendInterval)
	}
	if l.isWindowInUse() {
		earliest = max(earliest, l.pacedUntil)
	}
	return max(earliest, l.slack.throttledUntil)
}

func (l *leadership) getMaxAppendBytes() uint64 {
	return max(l.core.config.Limits.ApplyBacklogBytes/2, min(l.getWindowBytes(), l.core.config.Limits.UnappliedBytes)/batchesPerWindow)
}

func (l *leadership) recordAppend(batchBytes uint64) {
	now := l.core.environment.Now()
	startAt := min(max(l.pacedUntil, now-appendInterval), now) // A slightly late timer must not lower the rate.
	windowShare := min(float64(batchBytes)/float64(l.getWindowBytes()), 1)
	gain := pacingGain
	if now < l.saturatedUntil {
		gain = saturatedPacingGain
	}
	l.lastAppendAt = now
	l.pacedUntil = startAt + time.Duration(float64(l.getWindowDuration())*windowShare/gain)
}

// Throttled is the time during which commands have waited in this replica's queue as the leader, by cause.
type Throttled struct {
	// BySlack is for a replica that catches up, and ByWindow for a majority that commits or applies no faster.
	BySlack, ByWindow time.Duration
}

// sampleThrottling attributes elapsed, the time since the last timer event, to the present state of the queue.
func (l *leadership) sampleThrottling(now, elapsed time.Duration) {
	if queuedBytes := l.queues[pb.Queue_QUEUE_NORMAL].bytes; queuedBytes > 0 && now < l.slack.throttledUntil {
		l.core.pacer.throttled.BySlack += elapsed
	} else if queuedBytes > l.getMaxAppendBytes() {
		l.core.pacer.throttled.ByWindow += elapsed
	}
}

// getMaxBacklogBytes allows for one batch in Apply and for another that waits, so that Apply does not idle.
func (l *leadership) getMaxBacklogBytes() uint64 {
	return max(2*l.core.config.Limits.ApplyBacklogBytes, min(uint64(l.appliedBytes.getSum(l.core.environment.Now())), l.core.config.Limits.UnappliedBytes)/2)
}

// canAppendNormalCommands keeps a backlog in the leader's queue, where a refutation can pass it, rather than in the
// log. The fastest majority sets the rate, so a stalled disk blocks no write, even if it is the leader's.
func (l *leadership) canAppendNormalCommands() bool {
	windowBytes, maxBacklogBytes, commitIndex := min(l.getWindowBytes(), l.core.config.Limits.UnappliedBytes), l.getMaxBacklogBytes(), l.core.log.CommitIndex
	uncommittedBytes := l.core.log.GetSizeAfter(commitIndex)
	voterCount, readyCount, saturatedCount := 0, 0, 0
	l.core.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypeLearner {
			return
		}
		backlogBytes := l.core.state.getApplyBacklogBytes()
		if id != l.core.config.ID {
			backlogBytes = l.getFollower(id).applyBacklogBytes + l.core.log.GetSizeBetween(min(progress.Match, commitIndex), commitIndex)
		}
		voterCount++
		if backlogBytes >= maxBacklogBytes {
			saturatedCount++
		} else if backlogBytes+uncommittedBytes < windowBytes {
			readyCount++
		}
	})
	if voterCount-saturatedCount <= voterCount/2 {
		l.saturatedUntil = l.core.environment.Now() + saturationRetention
	}
	return readyCount > voterCount/2
}

func (c *Core) getMeanEntryBytes() uint64 {
	return max(c.log.GetSizeAfter(0)/max(c.log.GetLast().Index-c.log.GetBase().Index, 1), raftlog.GetEntrySize(nil))
}

// getMaxLagBytes returns how far a ready replica may be behind.
func (c *Core) getMaxLagBytes() uint64 {
	return max(min(uint64(c.quorum.committedBytes.getSum(c.environment.Now())), 2*c.config.Limits.UnappliedBytes), c.config.Limits.LagBytes)
}

func (s *state) getApplyBacklogBytes() uint64 {
	return s.core.log.GetSizeBetween(s.applied.Index, s.core.log.CommitIndex)
}

// getLagBytes adds to the apply backlog an estimate of the committed entries that the replica lacks.
func (s *state) getLagBytes() uint64 {
	lastIndex := s.core.log.GetLast().Index
	missingCount := max(s.core.election.leaderCommitIndex, s.announcedIndex, lastIndex) - lastIndex
	return s.getApplyBacklogBytes() + missingCount*s.core.getMeanEntryBytes()
}

// isFarBehind reports that the replica will soon leave service, or has yet to return to it, because of its lag in bytes.
func (s *state) isFarBehind() bool {
	if s.isLagging {
		return s.getLagBytes() > s.core.getMaxLagBytes()/4
	}
	return s.getLagBytes() > s.core.getMaxLagBytes()/2
}

// observeLag takes a replica out of service while it is further behind than the leader's window lets a majority be, so
// that its clients move to another one and its processor is free to catch up. It does the same while the log arrives late,
// whether later than the heartbeats (commitDelay) or together with them (quorum.echoedSentAt).
func (s *state) observeLag() {
	limit := s.core.getMaxLagBytes()
	now, maxEchoAge := s.core.environment.Now(), 2*s.core.getProgressTimeout()
	if s.isLagging {
		limit /= 4
		maxEchoAge /= 2
	}
	if s.core.leadership != nil {
		s.core.quorum.echoedSentAt = now
	}
	s.commitDelay.observeProgress(s.core.log.CommitIndex, s.announcedIndex, now, 2*s.core.getProgressTimeout())
	s.isLagging = s.getLagBytes() > limit || s.commitDelay.isExcessive ||
		now-s.core.quorum.echoedSentAt > maxEchoAge
}

// isApplyBacklogFull reports that the replica must stop extending its log, which would otherwise grow without a
// bound while a faster majority commits. It leaves space for the appends that were in flight at the leader's own limit.
func (s *state) isApplyBacklogFull() bool {
	return s.getApplyBacklogBytes() > s.core.config.Limits.RetainedBytes+maxInflightBatches*s.core.config.Limits.BatchBytes
}

// isFollowerBacklogFull reports that the leader must send no append to followerID. Raft would resend each one that the
// follower drops, at many times the rate of the log.
func (c *Core) isFollowerBacklogFull(followerID uint64) bool {
	return c.leadership.getFollower(followerID).applyBacklogBytes > c.config.Limits.RetainedBytes
}

// sendWithBacklog sends message with the size of this replica's apply backlog.
func (c *Core) sendWithBacklog(to uint64, lane lanes.Lane, message *pb.Message) {
	c.state.reportedBacklogBytes = c.state.getApplyBacklogBytes()
	message.ApplyBacklogBytes, message.AppliedIndex = c.state.reportedBacklogBytes, c.state.applied.Index
	if c.startup.isRecovered && !c.state.isLagging {
		message.ApplyCapacity = uint64(c.pacer.getApplyCapacity())
	}
	c.sendMessage(to, lane, message)
}

// releaseBackpressure runs after each Apply. A follower lets a leader that waits for it resume before their next
// Raft message. One that still copies its log tells every voter, because the leader's slack depends on its rate.
func (c *Core) releaseBackpressure(appliedBytes uint64) {
	c.pacer.recordApply(appliedBytes, c.environment.Now()-c.state.jobStartedAt)
	switch {
	case c.leadership != nil:
		c.leadership.appliedBytes.addValue(c.environment.Now(), float64(appliedBytes))
	case c.startup.canApplyBeforeRaft():
		for _, voter := range c.state.membership.GetVoters() {
			if voter != c.config.ID {
				c.sendWithBacklog(voter, lanes.Raft, &pb.Message{})
			}
		}
	case c.election.leaderID != raft.None && c.state.reportedBacklogBytes >= c.config.Limits.ApplyBacklogBytes:
		c.sendWithBacklog(c.election.leaderID, lanes.Raft, &pb.Message{})
	}
}

func (c *Core) recordFollowerBacklog(from uint64, message *pb.Message) {
	c.pacer.peerCapacities[from] = float64(message.GetApplyCapacity())
	if c.leadership != nil {
		sender := c.leadership.getFollower(from)
		sender.applyBacklogBytes, sender.appliedIndex = message.GetApplyBacklogBytes(), message.GetAppliedIndex()
	}
}
