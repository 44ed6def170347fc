package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// trialStartDelay is the time without credit after which a follower begins a trial. The other voters support it after
	// trialSupportDelay, because they may have applied the last credit later.
	trialStartDelay   = 5 * clock.TickInterval / 2
	trialSupportDelay = 3 * clock.TickInterval / 2
	// maxHealthyDelay bounds a trial's round trip, and a healthy replica's log writes, applies and pauses. A tick's report takes
	// about three such steps, which must fit in clock.MaxReportDelay.
	maxHealthyDelay = 125 * time.Millisecond
	// maxTimelyStartDelay is that of a leader whose round trips take 1.5 times maxHealthyDelay. Above it, credit does not count.
	maxTimelyStartDelay = 1150 * time.Millisecond
	// creditsPerLoss is the credit that makes up for lost time, so a leader may lose 5% of the clock.
	creditsPerLoss = 20
	// slowStartRoundTrips lets an idle TCP connection grow its window to several MiB.
	slowStartRoundTrips = 8

	// Each deposition multiplies the next one's limit by depositionBackoff, up to maxDepositionCount times, until the credit has been
	// uninterrupted for depositionResetDelay.
	depositionBackoff    = 4
	maxDepositionCount   = 3
	depositionResetDelay = 5 * time.Second
)

// creditMonitor deposes a leader that loses time of the challenge clock which another voter could have credited.
//
// A follower that applies no credit runs a trial: it pings the other voters again and again. A voter replies only if it lacks
// credit too, and is itself healthy. The time during which a majority replies within maxHealthyDelay is the leader's lostTime. One
// failed round clears it, so a fault of this follower, or one of the whole cluster such as an overload, deposes nobody.
//
// Once lostTime reaches its limit, a last round must carry twice the leader's recent traffic, which rules out equally slow
// links. The follower then ends the term, and the majority that replied campaigns first.
//
// The monitor affects only who leads. The credit itself is still that of clock.Meter. See journal/leader-credit.md.
type creditMonitor struct {
	core *Core

	// leaderID is the last leader that the replica knew, and term is its term.
	leaderID, term uint64
	// creditedAt is the time of the last timely credit, and interruptedAt the last time that credit was overdue.
	creditedAt, interruptedAt time.Duration
	// lostTime includes the trial until countedUntil.
	lostTime, countedUntil time.Duration
	// roundDeadline is that of the trial's unanswered round, or 0.
	roundDeadline   time.Duration
	depositionCount int
	// receivedBytes measures the entries that the leader sends to this replica.
	receivedBytes decayingSum
	// heartbeatTransit is the arrival time of the leader's last heartbeat minus its send time, by two clocks, or nil. appendQueueDelay is how
	// much longer its last append took, on the connection that carries the log.
	heartbeatTransit *time.Duration
	appendQueueDelay time.Duration

	// unhealthyUntil outlasts a fault of this replica by the time that the clock needs to resume.
	unhealthyUntil time.Duration
	applyDelay     indexDelay
}

// handleLeader runs whenever the replica finds the leader of term, which it may have found and forgotten before.
func (m *creditMonitor) handleLeader(leaderID, term uint64) {
	if term == m.term {
		return
	}
	m.leaderID, m.term, m.heartbeatTransit, m.appendQueueDelay = leaderID, term, nil, 0
	m.creditedAt, m.lostTime, m.roundDeadline = m.core.environment.Now()+3*clock.TickInterval, 0, 0 // Its first three ticks have no credit.
	m.interruptedAt = m.creditedAt
}

func (m *creditMonitor) observeTransit(kind raftpb.MessageType, sentAtMs uint64) {
	transit := m.core.environment.Now() - time.Duration(sentAtMs)*time.Millisecond
	if kind == raftpb.MsgHeartbeat {
		m.heartbeatTransit = new(transit)
	} else if m.heartbeatTransit != nil {
		m.appendQueueDelay = transit - *m.heartbeatTransit
	}
}

// isLeaderLinkSaturated reports that the log waits for the leader's link. The leader's window then keeps its ticks just in time, and
// delays commands instead. It is false above the rate of which a trial could carry the double.
func (m *creditMonitor) isLeaderLinkSaturated() bool {
	return m.appendQueueDelay > maxHealthyDelay && m.getPaddingBytes(2*maxHealthyDelay) < m.core.config.Limits.LagBytes
}

// getPaddingBytes returns twice what the leader sends to this replica in duration.
func (m *creditMonitor) getPaddingBytes(duration time.Duration) uint64 {
	return uint64(2 * m.receivedBytes.getSum(m.core.environment.Now()) * float64(duration) / float64(m.receivedBytes.period))
}

func (m *creditMonitor) handleAppliedTick(tick *pb.Tick) {
	now, maxStartDelay := m.core.environment.Now(), maxTimelyStartDelay
	if m.receivedBytes.getSum(now) > float64(2*m.core.config.Limits.ApplyBacklogBytes) {
		maxStartDelay += m.core.config.ElectionTimeout // A busy leader's ticks also wait for its window.
	}
	if tick.GetCreditMs() > 0 && tick.GetStartDelayMs() <= uint64(maxStartDelay.Milliseconds()) && !m.isLeaderLinkSaturated() {
		m.creditedAt = now
		m.lostTime = max(m.lostTime-time.Duration(tick.GetCreditMs())*time.Millisecond/creditsPerLoss, 0)
	}
}

// isHealthy reports whether this replica would report ticks in time to a leader that reaches it. sinceTimer is the time since the
// previous timer event.
func (m *creditMonitor) isHealthy(sinceTimer time.Duration) bool {
	c, now := m.core, m.core.environment.Now()
	m.applyDelay.observeProgress(c.state.applied.Index, c.log.CommitIndex, now, maxHealthyDelay)
	isSlow := sinceTimer > steadyTimerInterval+maxHealthyDelay || c.disk.getWriteDuration() > maxHealthyDelay || m.applyDelay.isExcessive
	if isSlow || c.disk.err != nil || !c.startup.isRecovered || !c.environment.IsAcceptingRefutations() {
		m.unhealthyUntil = now + clock.MaxReportDelay
	}
	return now >= m.unhealthyUntil
}

func (m *creditMonitor) supportsTrial() bool {
	now := m.core.environment.Now()
	return m.isHealthy(now-m.core.lastTimerAt) && now-m.creditedAt > trialSupportDelay
}

func (m *creditMonitor) handleTimer(now, elapsed time.Duration) {
	c, isHealthy := m.core, m.isHealthy(elapsed)
	if now-m.creditedAt <= trialStartDelay {
		if m.countedUntil, m.roundDeadline = m.creditedAt+trialStartDelay, 0; now-m.interruptedAt > depositionResetDelay {
			m.depositionCount = 0
		}
		return
	}
	m.interruptedAt = now
	switch {
	case !isHealthy || m.roundDeadline != 0 && now > m.roundDeadline:
		m.lostTime, m.countedUntil, m.roundDeadline = 0, now, 0
	case c.election.leaderID == raft.None || c.leadership != nil || !slices.Contains(c.state.membership.getActiveVoters(), c.config.ID):
		m.countedUntil, m.roundDeadline = now, 0
	case m.roundDeadline == 0:
		m.startRound(0, maxHealthyDelay, func([]uint64) { m.countLostTime(now) })
	}
}

// startRound calls done if a majority supports the trial within timeout, while the credit is still overdue.
func (m *creditMonitor) startRound(paddingBytes uint64, timeout time.Duration, done func(responderIDs []uint64)) {
	m.roundDeadline = m.core.environment.Now() + timeout
	m.core.startPingRound(&pb.Ping{IsTrial: true, Padding: make([]byte, paddingBytes)}, func(responderIDs []uint64) {
		if now := m.core.environment.Now(); now <= m.roundDeadline && now-m.creditedAt > trialStartDelay {
			m.roundDeadline = 0
			done(responderIDs)
		}
	})
}

// countLostTime follows a successful round that began at sentAt. Time without any commit counts twice, because writes wait too.
func (m *creditMonitor) countLostTime(sentAt time.Duration) {
	c, now := m.core, m.core.environment.Now()
	if m.lostTime += now - m.countedUntil; now-c.quorum.committedAt > trialStartDelay {
		m.lostTime += now - m.countedUntil
	}
	m.countedUntil = now
	// A follower that lacks committed entries cannot be elected, so its connections say nothing about the next leader's.
	if m.lostTime < m.getLostTimeLimit() || c.log.GetLast().Index < c.election.leaderCommitIndex {
		return
	}
	timeout := maxHealthyDelay + slowStartRoundTrips*(now-sentAt)
	m.startRound(min(m.getPaddingBytes(timeout), c.config.Limits.LagBytes), timeout, func(responderIDs []uint64) {
		c.config.Logger.Warn("deposing a leader that does not advance the challenge clock", "leader", m.leaderID, "lost_time", m.lostTime, "supporters", responderIDs)
		deposition := &pb.Deposition{Term: m.term, CandidateIds: slices.DeleteFunc(responderIDs, func(id uint64) bool { return id == m.leaderID })}
		c.sendToOtherVoters(lanes.Raft, &pb.Message{Body: &pb.Message_Deposition{Deposition: deposition}})
		m.handleDeposition(deposition)
		c.startCampaign()
	})
}

// getLostTimeLimit exceeds what one late tick costs.
func (m *creditMonitor) getLostTimeLimit() time.Duration {
	limit := max(m.core.config.ElectionTimeout, clock.MaxReportDelay) * 7 / 4
	for range m.depositionCount {
		limit *= depositionBackoff
	}
	return limit
}

// handleDeposition raises the term without a vote. While the leader still appends, the initiator cannot know that its log is the longest.
func (m *creditMonitor) handleDeposition(deposition *pb.Deposition) {
	c := m.core
	if c.node == nil || deposition.GetTerm() != c.election.term {
		return
	}
	m.depositionCount = min(m.depositionCount+1, maxDepositionCount)
	c.enterTerm(deposition.GetTerm() + 1)
	if slices.Contains(deposition.GetCandidateIds(), c.config.ID) {
		c.forgetLeader()
		return
	}
	c.election.failedTermCount = maxCampaignBackoff / 2 // The deposed leader has the longest log, so an early campaign would win.
	c.postponeCampaign()
}
