package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// slowRoundTrip is half of the round trip at which a tick's report, which takes two, exceeds clock.MaxReportDelay.
	slowRoundTrip = clock.MaxReportDelay / 4
	// A leader measures for offerInterval before its first offer, and for that much longer before each further one.
	offerInterval    = 350 * time.Millisecond
	maxOfferInterval = 2 * time.Second
)

// latencyMonitor replaces a leader whose own network is slow, but not one that is as slow as its followers.
//
// While a tick is still uncommitted at the next one, the leader pings the voters behind its queued appends. If every
// round takes slowRoundTrip or longer, it sends a HandoverOffer to one follower. That follower pings the others with
// as many bytes as the leader has in flight, and campaigns if a majority replies in half the leader's time. Both sides
// thus measure the same work, which includes delay and bandwidth and excludes disks.
//
// The successor does not wait for the leader's uncommitted entries, which would cross the slow link. Their origins
// forward them again. The alternatives are in journal/slow-leader.md.
type latencyMonitor struct {
	// tickIndex is the tick that was appended at sampledAt.
	tickIndex uint64
	sampledAt time.Duration
	// offerCount is the number of offers since the leader was last fast.
	offerCount  int
	measurement measurement
}

// measurement is a sequence of slow ping rounds. roundCount includes the unanswered one, and is 0 if there is none.
type measurement struct {
	startedAt           time.Duration
	roundCount          int
	maxUncommittedBytes uint64
}

// pingRound is a replica's last round of pings in the current term.
type pingRound struct {
	id     uint64
	sentAt time.Duration
	// missingCount of pendingVoters must still reply for a majority.
	pendingVoters []uint64
	missingCount  int
	done          func(roundTrip time.Duration)
}

// monitorLatency runs when the leader appends the tick at tickIndex.
func (l *leadership) monitorLatency(tickIndex uint64) {
	monitor, now := &l.latency, l.core.environment.Now()
	if now-monitor.sampledAt < clock.TickInterval-TimerInterval {
		return
	}
	isCommitted := l.core.log.CommitIndex >= monitor.tickIndex
	monitor.tickIndex, monitor.sampledAt = tickIndex, now
	if isCommitted {
		l.resetLatencyMonitor()
		return
	}
	current := &monitor.measurement
	current.maxUncommittedBytes = max(current.maxUncommittedBytes, l.core.log.GetSizeAfter(l.core.log.CommitIndex))
	if current.roundCount > 0 {
		elapsed := now - current.startedAt
		if elapsed < min(offerInterval*time.Duration(monitor.offerCount+1), maxOfferInterval) {
			return
		}
		l.offerHandover(elapsed/time.Duration(current.roundCount), current.maxUncommittedBytes)
	}
	*current = measurement{startedAt: now}
	l.measureRoundTrip()
}

func (l *leadership) resetLatencyMonitor() {
	l.latency.measurement, l.latency.offerCount, l.core.pingRound = measurement{}, 0, pingRound{}
}

func (l *leadership) measureRoundTrip() {
	l.latency.measurement.roundCount++
	l.core.startPingRound(0, func(roundTrip time.Duration) {
		if roundTrip < slowRoundTrip {
			l.resetLatencyMonitor()
			return
		}
		l.measureRoundTrip()
	})
}

// offerHandover tries the running followers round-robin. The longest log comes first, because it gets every vote.
func (l *leadership) offerHandover(roundTrip time.Duration, uncommittedBytes uint64) {
	candidates := slices.DeleteFunc(l.core.listOtherFollowers(), func(id uint64) bool {
		return l.core.environment.Now()-l.core.quorum.heardAt[id] > l.core.getProgressTimeout()
	})
	if len(candidates) == 0 {
		return
	}
	monitor := &l.latency
	successor := candidates[monitor.offerCount%len(candidates)]
	if monitor.offerCount == 0 {
		progress := l.core.node.Status().Progress
		successor = slices.MaxFunc(candidates, func(left, right uint64) int { return cmp.Compare(progress[left].Match, progress[right].Match) })
	}
	monitor.offerCount++
	l.core.sendMessage(successor, lanes.Raft, &pb.Message{Body: &pb.Message_HandoverOffer{HandoverOffer: &pb.HandoverOffer{
		Term:         l.core.election.term,
		PayloadBytes: min(uncommittedBytes, l.core.config.Limits.UnappliedBytes) * uint64(len(candidates)),
		TimeoutMs:    uint64(roundTrip.Milliseconds() / 2),
	}}})
}

func (c *Core) hasOfferedHandover() bool {
	return c.leadership != nil && c.leadership.latency.offerCount > 0
}

func (c *Core) handleHandoverOffer(from uint64, offer *pb.HandoverOffer) {
	if from != c.election.leaderID || offer.GetTerm() != c.election.term {
		return
	}
	c.startPingRound(offer.GetPayloadBytes(), func(roundTrip time.Duration) {
		timeout := time.Duration(offer.GetTimeoutMs()) * time.Millisecond
		if roundTrip > timeout || !c.startup.isRecovered || c.disk.isStalled() || c.shouldResign() {
			return
		}
		c.config.Logger.Warn("replacing a slow leader", "leader", from, "leader_round_trip", 2*timeout, "round_trip", roundTrip)
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &from, Term: &offer.Term})
		c.observeRole()
	})
}

// listOtherFollowers returns the voters except this replica and the leader.
func (c *Core) listOtherFollowers() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.state.membership.GetVoters()), func(id uint64) bool {
		return id == c.config.ID || id == c.election.leaderID
	})
}

// startPingRound divides payloadBytes among the other followers. It calls done once a majority of the voters, counting
// this replica, has replied, unless another round or another term begins first.
func (c *Core) startPingRound(payloadBytes uint64, done func(roundTrip time.Duration)) {
	voters := c.listOtherFollowers()
	c.pingRound = pingRound{
		id: c.createID(), sentAt: c.environment.Now(), pendingVoters: voters, missingCount: len(c.state.membership.GetVoters()) / 2, done: done,
	}
	ping := &pb.Ping{RoundId: c.pingRound.id, Padding: make([]byte, payloadBytes/uint64(max(len(voters), 1)))}
	for _, voter := range voters {
		c.sendMessage(voter, lanes.Log, &pb.Message{Body: &pb.Message_Ping{Ping: ping}})
	}
}

func (c *Core) handlePing(from uint64, ping *pb.Ping) {
	if c.node != nil && !c.isUnresponsive() { // Otherwise the replica would neither vote nor acknowledge an append.
		c.sendMessage(from, lanes.Raft, &pb.Message{Body: &pb.Message_PingReply{PingReply: &pb.PingReply{RoundId: ping.GetRoundId()}}})
	}
}

func (c *Core) handlePingReply(from uint64, reply *pb.PingReply) {
	round := &c.pingRound
	index := slices.Index(round.pendingVoters, from)
	if reply.GetRoundId() != round.id || index < 0 {
		return
	}
	round.pendingVoters = slices.Delete(round.pendingVoters, index, index+1)
	if round.missingCount--; round.missingCount == 0 {
		round.done(c.environment.Now() - round.sentAt)
	}
}
