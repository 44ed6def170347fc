package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// leadership is the state of one term as the leader. Queued proposals are dropped with it: their origins propose
// them again once they apply an entry of a later term.
type leadership struct {
	queues [queueCount]payloadQueue
	reads  rounds[remoteRead]
	// readContext is the highest that Raft has put in a heartbeat.
	readContext uint64
	// lastAppendAt is the time of the last batch of normal commands, and pacedUntil the end of its share of the window.
	lastAppendAt, pacedUntil time.Duration
	appliedBytes             decayingSum
	meter                    clock.Meter
	latency                  latencyMonitor
	heartbeatAt              time.Duration
	lastTickAt               time.Duration
	unappliedTicks           []uint64 // indexes, ascending
	isTickDue                bool
	followers                map[uint64]*follower
	isChangePending          bool // a membership change is in the log but not applied
	// firstReplyAt is one round trip, as long as that of the votes, after the election. Raft's quorum check starts then.
	firstReplyAt time.Duration
}

// follower is what a leader knows of another replica, in addition to Raft's progress.
type follower struct {
	lastAppend sentAppend
	// acknowledgedAt is the time of its last MsgAppResp that was no rejection.
	acknowledgedAt    time.Duration
	applyBacklogBytes uint64
	// retention is what the leader requests for it if it falls behind.
	retention retention
}

func (l *leadership) getFollower(id uint64) *follower {
	if l.followers[id] == nil {
		l.followers[id] = &follower{}
	}
	return l.followers[id]
}

type payloadQueue struct {
	payloads [][]byte
	bytes    uint64
}

func (q *payloadQueue) pushPayloads(payloads [][]byte) {
	for _, payload := range payloads {
		q.payloads, q.bytes = append(q.payloads, payload), q.bytes+raftlog.GetEntrySize(payload)
	}
}

func (q *payloadQueue) popPayload() []byte {
	payload := q.payloads[0]
	q.payloads[0] = nil
	q.payloads, q.bytes = q.payloads[1:], q.bytes-raftlog.GetEntrySize(payload)
	return payload
}

// getFollowerProgress returns the last index that another replica acknowledged, and whether that is recent and near
// the end of the log.
func (c *Core) getFollowerProgress(followerID uint64) (matchIndex uint64, isCurrent bool) {
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == followerID && id != c.config.ID {
			matchIndex = progress.Match
		}
	})
	isRecent := c.environment.Now()-c.leadership.getFollower(followerID).acknowledgedAt < c.config.ElectionTimeout
	return matchIndex, matchIndex > 0 && isRecent && c.log.GetSizeAfter(matchIndex) <= 2*c.config.Limits.UnappliedBytes
}

func (c *Core) handleLeaderTimer(now time.Duration) {
	leader := c.leadership
	leader.unappliedTicks = slices.DeleteFunc(leader.unappliedTicks, func(index uint64) bool { return index <= c.state.applied.Index })
	if now-leader.lastTickAt >= clock.TickInterval-TimerInterval/2 || c.isEarlyTickDue() {
		leader.isTickDue = true
	}
	if c.shouldResign() {
		c.startHandover(AnyVoter)
	}
	if now >= leader.heartbeatAt {
		leader.heartbeatAt = now + c.getHeartbeatInterval() - TimerInterval/2
		if now < leader.firstReplyAt {
			c.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
			return
		}
		c.node.Tick()
		c.observeRole()
	}
}

func (c *Core) handleForward(from uint64, forward *pb.Forward) {
	if c.leadership == nil || forward.GetTerm() != c.election.term || uint(forward.GetQueue()) >= queueCount {
		return
	}
	queue := &c.leadership.queues[forward.GetQueue()]
	if queue.bytes >= MaxMemberCount*c.config.Limits.PendingBytes {
		return // Origins limit themselves, so only proposals that they have abandoned can fill the queue.
	}
	queue.pushPayloads(forward.GetPayloads())
	receipt := &pb.ForwardReceipt{ForwardId: forward.GetForwardId()}
	c.sendMessage(from, lanes.Raft, &pb.Message{Body: &pb.Message_ForwardReceipt{ForwardReceipt: receipt}})
}

// appendProposals moves queued proposals to the log. Refutations precede the tick that could close their window.
func (c *Core) appendProposals() {
	if c.isHandingOver() {
		return // Raft would drop them.
	}
	leader := c.leadership
	var entries []*raftpb.Entry
	// Under load, a refutation waits for the next batch of normal commands, but never for their backpressure.
	if queue := &leader.queues[pb.Queue_QUEUE_REFUTATION]; queue.bytes > 0 && (leader.isTickDue || c.isDue(leader.lastAppendAt+c.scaleInterval(appendInterval))) {
		for queue.bytes > 0 {
			entries = append(entries, &raftpb.Entry{Data: queue.popPayload()})
		}
	}
	if queue := &leader.queues[pb.Queue_QUEUE_MEMBERSHIP]; queue.bytes > 0 && c.canChangeMembership() {
		entry := c.createChangeEntry(queue.popPayload())
		entries, leader.isChangePending = append(entries, entry), entry.GetType() == raftpb.EntryConfChangeV2 || decodeEntry(entry).payload.GetRejoin() != nil
	}
	if leader.isTickDue {
		entries = append(entries, c.createTickEntry())
		tickIndex := c.log.GetLast().Index + uint64(len(entries))
		leader.unappliedTicks = append(leader.unappliedTicks, tickIndex)
		c.monitorLatency(tickIndex)
	}
	entries = append(entries, c.takeNormalCommands(len(entries) > 0)...)
	if len(entries) > 0 {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.config.ID, Entries: entries})
	}
}

// takeNormalCommands returns the next batch of normal commands, if one is due. A batch that shares the append of
// other entries costs no fsync, so it may be early by one appendInterval.
func (c *Core) takeNormalCommands(sharesAppend bool) (entries []*raftpb.Entry) {
	leader := c.leadership
	queue, dueAt := &leader.queues[pb.Queue_QUEUE_NORMAL], c.getNextAppendTime()
	if sharesAppend {
		dueAt -= c.scaleInterval(appendInterval)
	}
	if queue.bytes == 0 || !c.isDue(dueAt) || !c.canAppendNormalCommands() {
		return nil
	}
	initialBytes := queue.bytes
	for queue.bytes > 0 && initialBytes-queue.bytes < c.getMaxAppendBytes() {
		entries = append(entries, &raftpb.Entry{Data: queue.popPayload()})
	}
	c.recordAppend(initialBytes - queue.bytes)
	return entries
}

// canChangeMembership implies Raft's own condition, under which it would replace the change by an empty entry.
func (c *Core) canChangeMembership() bool {
	return c.state.applied.Term == c.election.term && !c.leadership.isChangePending &&
		len(c.state.membership.previousVoters) == 0
}
