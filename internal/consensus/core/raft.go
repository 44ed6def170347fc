package core

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	maxInflightMessages = 4096
	maxInflightBatches  = 16
	// firstCampaignDelay is the interval of recovery's probes, within which all voters of a restored cluster start Raft.
	firstCampaignDelay = 50 * time.Millisecond
)

// startRaft creates the RawNode, which regards the whole log as durable.
func (c *Core) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.config.ID,
		HeartbeatTick:             1,
		ElectionTick:              checkQuorumHeartbeats,
		Storage:                   raftStorage{log: c.log, confState: c.state.membership.toConfState()},
		Applied:                   c.state.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             c.config.Limits.BatchBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBatches * c.config.Limits.BatchBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		panic(err) // NewRawNode itself panics on an invalid configuration and has no other failure.
	}
	c.node = node
	c.connectToMembers()
	c.compaction.restartCompactionAt = c.environment.Now() + retainRequestInterval
	c.quorum.committedAt, c.quorum.contactAt = c.environment.Now(), c.environment.Now()
	c.quorum.echoedSentAt = c.environment.Now()
	c.election = election{term: c.log.Term}
	startsAtSnapshot := c.log.GetBase().Index > 0 && c.log.GetSizeAfter(0) < c.config.Limits.RetainedBytes/2
	if startsAtSnapshot && c.log.Term == 0 {
		// This is the first start after a restore, at which every voter has the same state.
		c.election.campaignAt = c.environment.Now() + firstCampaignDelay + c.drawDuration(firstCampaignDelay)
		return
	}
	if startsAtSnapshot {
		// As the leader, this replica would have to send a snapshot even to a follower that is only slightly behind, so the others
		// campaign first.
		c.election.failedTermCount = maxCampaignBackoff / 2
	}
	c.postponeCampaign()
}

// stopRaft discards the RawNode. The log keeps everything that the replica has promised, so Raft can start again
// without recovery. The caller has recorded the reason, which outstanding requests receive.
func (c *Core) stopRaft() {
	c.node, c.leadership, c.loopback = nil, nil, nil
	c.election, c.pingRound = election{}, pingRound{}
	c.failRequests(c.getRefusal())
}

func (c *Core) handleRaftMessage(from uint64, envelope *pb.Message) {
	if c.node == nil || c.isUnresponsive() {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.GetRaft(), message); err != nil || message.GetFrom() != from || !c.isValid(message) {
		c.config.Logger.Warn("dropped a malformed Raft message", "from", from, "type", message.GetType(), "error", err)
		return
	}
	isCurrent := message.GetTerm() >= c.election.term
	switch message.GetType() {
	case raftpb.MsgSnap:
		base := message.GetSnapshot().GetMetadata()
		if isCurrent && !c.stopIfDiverged(raftlog.EntryID{Term: base.GetTerm(), Index: base.GetIndex()}) {
			c.installation.handleSnapshotNotice(from, base)
		}
		return
	case raftpb.MsgApp:
		if isCurrent && c.stopIfDiverged(raftlog.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}) || c.state.isApplyBacklogFull() {
			return
		}
		c.creditMonitor.receivedBytes.addValue(c.environment.Now(), float64(len(envelope.GetRaft())))
	case raftpb.MsgAppResp:
		if !c.verifyAcknowledgement(message) {
			return
		}
	case raftpb.MsgHeartbeat:
		if isCurrent && message.GetCommit() > c.log.GetLast().Index {
			c.handleLostEntries()
			return
		}
	case raftpb.MsgVote:
		if c.startup.isExcluded(from, message.GetTerm()) || !c.candidates.isEligible(from, message.GetTerm()) { // Its pre-vote still passes, so that it can reach a later term.
			return
		}
	case raftpb.MsgPreVote:
		c.candidates.requestTerm(from)
		c.preparePreVote(message)
	case raftpb.MsgPreVoteResp:
		if !c.isPreVoteResponseUsable(message) {
			return
		}
	}
	c.stepPeerMessage(message, envelope)
}

// stepRaft passes a message to Raft, which reports an error only for a message that it ignores.
func (c *Core) stepRaft(message *raftpb.Message) {
	if err := c.node.Step(message); err != nil {
		c.config.Logger.Debug("Raft ignored a message", "type", message.GetType(), "error", err)
	}
}

func (c *Core) processReady(ready raft.Ready) {
	c.observeRole()
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			c.log.Append(message.GetEntries())
			if message.Term != nil {
				c.log.Term, c.log.Vote = message.GetTerm(), message.GetVote()
				c.quorum.advanceCommitIndex(message.GetCommit())
			}
			c.deliverAfterSync(message.GetResponses())
		case raftpb.MsgStorageApply: // applyCommitted reads the log instead.
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		default:
			c.deliverRaftMessage(message)
		}
	}
	// Raft would send these immediately. Waiting ensures that a disk at term 0 has never asked for a vote.
	c.deliverAfterSync(voteRequests)
	for _, read := range ready.ReadStates {
		c.handleConfirmedRead(read)
	}
}

func (c *Core) deliverAfterSync(messages []*raftpb.Message) {
	if len(messages) == 0 {
		return
	}
	node := c.node
	c.disk.runAfterSync(func() {
		if c.node != node {
			return
		}
		for _, message := range messages {
			c.deliverRaftMessage(message)
		}
		c.observeRole()
	})
}

func (c *Core) deliverRaftMessage(message *raftpb.Message) {
	if message.GetTo() == c.config.ID {
		if message.GetType() != raftpb.MsgPreVoteResp || c.isPreVoteResponseUsable(message) {
			c.stepRaft(message)
		}
		return
	}
	if c.trimRepeatedProbe(message); c.suppressMessage(message) {
		return
	}
	c.labelAcknowledgement(message)
	lane := lanes.Raft
	switch message.GetType() {
	case raftpb.MsgApp:
		lane = lanes.Log
	case raftpb.MsgSnap:
		// The message only tells the follower to fetch a snapshot. The leader resumes probing meanwhile.
		c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
	envelope := &pb.Message{Body: &pb.Message_Raft{Raft: mustMarshal(message)}, SentAtMs: uint64(c.environment.Now().Milliseconds())}
	if c.leadership != nil {
		envelope.ContactAgeMs = uint64(c.quorum.getContactAge(message.GetTo()).Milliseconds())
		envelope.CommitIndex = c.log.CommitIndex
		envelope.EchoedSentAtMs = c.quorum.peerSentAtMs[message.GetTo()]
		if readContext, _ := decodeReadContext(message); message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() == c.election.term {
			c.leadership.readContext = max(c.leadership.readContext, readContext)
		}
	} else {
		envelope.HeardIds = slices.DeleteFunc(c.listHeardVoters(), func(id uint64) bool { return id == message.GetTo() })
	}
	c.sendWithBacklog(message.GetTo(), lane, envelope)
}

// raftStorage presents a log as a raft.Storage.
type raftStorage struct {
	log       *raftlog.Log
	confState *raftpb.ConfState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.log.Term), Vote: new(s.log.Vote), Commit: new(s.log.CommitIndex)}, s.confState, nil
}

func (s raftStorage) Entries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if startIndex <= s.log.GetBase().Index {
		return nil, raft.ErrCompacted
	}
	return s.log.GetEntries(startIndex-1, endIndex-1, maxBytes), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	id, found := s.log.GetEntryID(index)
	switch {
	case found:
		return id.Term, nil
	case index < s.log.GetBase().Index:
		return 0, raft.ErrCompacted
	default:
		return 0, raft.ErrUnavailable
	}
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.GetLast().Index, nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.GetBase().Index + 1, nil }

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	base := s.log.GetBase()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &base.Term, Index: &base.Index}}, nil
}
