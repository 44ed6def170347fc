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
	core *Core

	queues [queueCount]payloadQueue
	reads  rounds[remoteRead]
	// readContext is the highest that Raft has put in a heartbeat.
	readContext uint64
	// lastAppendAt is the time of the last batch of normal commands, and pacedUntil the end of its share of the window.
	lastAppendAt, pacedUntil time.Duration
	appliedBytes             decayingSum
	// saturatedUntil is the end of the use of saturatedPacingGain.
	saturatedUntil  time.Duration
	slack           slack
	meter           clock.Meter
	heartbeatAt     time.Duration
	lastTickAt      time.Duration
	unappliedTicks  []uint64 // indexes, ascending
	isTickDue       bool
	followers       map[uint64]*follower
	isChangePending bool // a membership change is in the log but not applied
	// bareMajoritySince is the time since which exactly a majority of the voters has been responsive, or 0.
	bareMajoritySince time.Duration
	// hasSpareVoter reports that more than a majority was responsive at the last timer event.
	hasSpareVoter bool
	// firstReplyAt is one round trip, as long as that of the votes, after the election. Raft's quorum check starts then.
	firstReplyAt time.Duration
}

// follower is what a leader knows of another replica, in addition to Raft's progress.
type follower struct {
	lastAppend sentAppend
	// batchStartIndex is the first index of the last append that had entries.
	batchStartIndex uint64
	// caughtUpAt is the last time that it acknowledged every committed entry.
	caughtUpAt time.Duration
	// acknowledgedAt is the time of its last MsgAppResp that was no rejection.
	acknowledgedAt    time.Duration
	applyBacklogBytes uint64
	// appliedIndex is the last one that it reported. 0 is unknown.
	appliedIndex uint64
	// firstMessageAt is the time of its first message after a silence.
	firstMessageAt, lastMessageAt time.Duration
	// runID is that of its last probe during a recovery.
	runID   uint64
	catchUp catchUp
	// absence is nil unless it is silent or returns.
	absence *absence
	// heardIDs is Message.HeardIds of its last message.
	heardIDs []uint64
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
func (l *leadership) getFollowerProgress(followerID uint64) (matchIndex uint64, isCurrent bool) {
	l.core.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == followerID && id != l.core.config.ID {
			matchIndex = progress.Match
		}
	})
	isRecent := l.core.environment.Now()-l.getFollower(followerID).acknowledgedAt < l.core.config.ElectionTimeout
	return matchIndex, matchIndex > 0 && isRecent && l.core.log.GetSizeAfter(matchIndex) <= l.core.getMaxLagBytes()
}

func (l *leadership) handleTimer(now time.Duration) {
	l.unappliedTicks = slices.DeleteFunc(l.unappliedTicks, func(index uint64) bool { return index <= l.core.state.applied.Index })
	if now-l.lastTickAt >= clock.TickInterval-TimerInterval/2 || l.isEarlyTickDue() {
		l.isTickDue = true
	}
	l.adjustSlack(now)
	l.observeResponsiveVoters(now)
	if l.core.shouldResign() {
		l.core.startHandover(AnyVoter)
	}
	if now >= l.heartbeatAt {
		l.heartbeatAt = now + l.core.getHeartbeatInterval() - TimerInterval/2
		if now < l.firstReplyAt {
			l.core.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
			return
		}
		l.core.node.Tick()
		l.core.observeRole()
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
func (l *leadership) appendProposals() {
	if l.core.isHandingOver() {
		return // Raft would drop them.
	}
	var entries []*raftpb.Entry
	// Under load, a refutation waits for the next batch of normal commands, but never for their backpressure.
	if queue := &l.queues[pb.Queue_QUEUE_REFUTATION]; queue.bytes > 0 && (l.isTickDue || l.core.pacer.isDue(l.lastAppendAt+l.core.pacer.scaleInterval(appendInterval))) {
		for queue.bytes > 0 {
			entries = append(entries, &raftpb.Entry{Data: queue.popPayload()})
		}
	}
	if entry := l.createSuspensionEntry(); entry != nil {
		entries, l.isChangePending = append(entries, entry), true
	} else if queue := &l.queues[pb.Queue_QUEUE_MEMBERSHIP]; queue.bytes > 0 && l.canChangeMembership() {
		entry := l.createChangeEntry(queue.popPayload())
		entries, l.isChangePending = append(entries, entry), entry.GetType() == raftpb.EntryConfChangeV2 || decodeEntry(entry).isMembershipFence()
	}
	if l.isTickDue {
		entries = append(entries, l.createTickEntry())
		l.unappliedTicks = append(l.unappliedTicks, l.core.log.GetLast().Index+uint64(len(entries)))
	}
	entries = append(entries, l.takeNormalCommands(len(entries) > 0)...)
	if len(entries) > 0 {
		l.core.stepRaft(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.core.config.ID, Entries: entries})
	}
}

// takeNormalCommands returns the next batch of normal commands, if one is due. A batch that shares the append of
// other entries costs no fsync, so it may be early by one appendInterval.
func (l *leadership) takeNormalCommands(sharesAppend bool) (entries []*raftpb.Entry) {
	queue, dueAt := &l.queues[pb.Queue_QUEUE_NORMAL], l.getNextAppendTime()
	if sharesAppend {
		dueAt -= l.core.pacer.scaleInterval(appendInterval)
	}
	if queue.bytes == 0 || !l.core.pacer.isDue(dueAt) || !l.canAppendNormalCommands() {
		return nil
	}
	initialBytes := queue.bytes
	for queue.bytes > 0 && initialBytes-queue.bytes < l.getMaxAppendBytes() {
		entries = append(entries, &raftpb.Entry{Data: queue.popPayload()})
	}
	l.recordAppend(initialBytes - queue.bytes)
	l.slack.recordAppend(l.lastAppendAt, initialBytes-queue.bytes)
	return entries
}

// canChangeMembership implies Raft's own condition, under which it would replace the change by an empty entry.
func (l *leadership) canChangeMembership() bool {
	return l.core.state.applied.Term == l.core.election.term && !l.isChangePending &&
		len(l.core.state.membership.previousVoters) == 0
}
