package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// state tracks the state machine, whose calls run as jobs on WorkerState, at most one at a time.
//
// applied and membership are those of the last job that succeeded. A job changes its own batch, and finishApply adopts that on the
// core's goroutine before it resolves proposals and releases reads. So a caller gets a result only once the state has it.
type state struct {
	core *Core

	// isUsable is false while the state cannot apply the log: it is older than the base, or its membership is unknown.
	// membership is then that of the log or, if that has none, Config.InitialMembers.
	isUsable   bool
	applied    raftlog.EntryID
	membership Membership
	hasBacklog bool
	// reportedBacklogBytes is the last Message.ApplyBacklogBytes that was sent.
	reportedBacklogBytes uint64
	// isHealthy reports that the replica has accepted refutations ever since it applied the last tick.
	isHealthy bool
	// isLagging reports that the replica is too far behind the leader to take client requests.
	isLagging bool
	// commitDelay follows the commit index toward announcedIndex, which is that of the leader's last heartbeat. That of an append is as
	// old as the append. At a low write rate, a follower on a slow link can be minutes behind although it lacks few bytes.
	commitDelay    indexDelay
	announcedIndex uint64

	isBusy                bool // WorkerState has a job
	jobStartedAt, retryAt time.Duration
	// afterJob, unless it is nil, runs when the job has ended.
	afterJob func()
	// err is the failure of Apply or Sync, until Reopen succeeds.
	err error
	// generation changes whenever the state is replaced, which invalidates the results of other workers.
	generation uint64
}

// batch is the input and output of one call of Apply. It belongs to the job until that ends.
type batch struct {
	entries    []appliedEntry
	membership Membership // before the job, then after it
	hasBacklog bool
}

type appliedEntry struct {
	decodedEntry
	id     raftlog.EntryID
	result any
}

// decodedEntry is the content of a log entry, whose memory it shares.
type decodedEntry struct {
	payload           *pb.Payload
	changesMembership bool
}

// decodeEntry treats malformed data, which no replica writes, as an empty entry, and does so on every replica alike.
func decodeEntry(entry *raftpb.Entry) decodedEntry {
	decoded, data := decodedEntry{payload: &pb.Payload{}}, entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		confChange := &raftpb.ConfChangeV2{}
		if proto.Unmarshal(data, confChange) != nil {
			return decodedEntry{}
		}
		data, decoded.changesMembership = confChange.GetContext(), true
	}
	if decoded.payload.UnmarshalVTUnsafe(data) != nil {
		return decodedEntry{}
	}
	return decoded
}

func (c *Core) connectToMembers() {
	addresses := map[uint64]string{}
	for _, member := range c.state.membership.Members {
		addresses[member.ID] = member.PeerAddress
	}
	// A member that was added again at another address may be the leader, from which alone the replica can learn that address.
	if newest := c.senders.newestLog; newest.GetCommitIndex() > c.state.applied.Index {
		for _, member := range newest.GetMembers() {
			if _, isKnown := addresses[member.GetId()]; isKnown {
				addresses[member.GetId()] = member.GetPeerAddress()
			}
		}
	}
	c.environment.SetPeers(addresses)
}

func (s *state) startJob(work func() error, done func(error)) {
	s.isBusy, s.jobStartedAt = true, s.core.environment.Now()
	s.core.environment.StartJob(WorkerState, work, func(err error) {
		s.isBusy = false
		done(err)
		if callback := s.afterJob; callback != nil {
			s.afterJob = nil
			s.runWhenIdle(callback)
		}
	})
}

// runWhenIdle calls callback as soon as WorkerState has no job. At most one callback may wait.
func (s *state) runWhenIdle(callback func()) {
	if s.isBusy {
		s.afterJob = callback
		return
	}
	callback()
}

// applyCommitted takes the entries from the log rather than from Raft's MsgStorageApply, which would wait for this
// replica's own fsync although a majority has them. If a crash leaves the state ahead, loadApplied aligns the log.
func (s *state) applyCommitted() {
	if s.core.node == nil && !s.core.startup.canApplyBeforeRaft() || s.isBusy || s.core.disk.err != nil || s.applied.Index == s.core.log.CommitIndex {
		return
	}
	entries := s.core.log.GetEntries(s.applied.Index, s.core.log.CommitIndex, s.getBatchBytes())
	work := &batch{membership: s.membership}
	s.startJob(func() error { return work.applyEntries(s.core.config.StateMachine, entries) }, func(err error) {
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.finishApply(work)
		// Raft starts only while no job runs, so a node that exists now is the one that committed the entries.
		if s.core.node != nil {
			s.core.acknowledgeApply(work, entries)
		}
	})
}

// getBatchBytes grows with the backlog, because each call of Apply commits once and then waits for that commit's writes. It stays
// within what the replica has applied in the last 125 ms. See journal/catch-up.md.
func (s *state) getBatchBytes() uint64 {
	recentBytes := uint64(s.core.pacer.appliedBytes.getSum(s.core.environment.Now())) / 4
	return max(s.core.config.Limits.BatchBytes, min(s.getApplyBacklogBytes()/2, recentBytes))
}

func (b *batch) applyEntries(machine statemachine.StateMachine, entries []*raftpb.Entry) error {
	inputs := b.decodeEntries(entries)
	return b.applyInputs(machine, inputs, b.membership.toProto())
}

// decodeEntries replaces b.entries, advances b.membership, and returns the inputs of the state machine.
func (b *batch) decodeEntries(entries []*raftpb.Entry) []statemachine.Entry {
	inputs := make([]statemachine.Entry, 0, len(entries))
	b.entries = make([]appliedEntry, 0, len(entries))
	for _, entry := range entries {
		inputs = b.addEntry(inputs, entry)
	}
	return inputs
}

// applyInputs applies the result of decodeEntries, and stores membership with it.
func (b *batch) applyInputs(machine statemachine.StateMachine, inputs []statemachine.Entry, membership *pb.Membership) error {
	firstIndex, last := b.entries[0].id.Index, b.entries[len(b.entries)-1].id
	metadata := mustMarshal(&pb.AppliedMetadata{Term: last.Term, Membership: membership})
	results, err := machine.Apply(inputs, statemachine.Applied{Index: statemachine.CommitIndex(last.Index), Metadata: metadata})
	if err != nil {
		return err
	}
	for i, result := range results {
		b.entries[uint64(inputs[i].Index)-firstIndex].result = result
	}
	b.hasBacklog = machine.HasBacklog()
	return nil
}

// addEntry decodes entry, and appends it to inputs if it is for the state machine.
func (b *batch) addEntry(inputs []statemachine.Entry, entry *raftpb.Entry) []statemachine.Entry {
	applied := appliedEntry{decodedEntry: decodeEntry(entry), id: raftlog.IdentifyEntry(entry)}
	b.membership = b.membership.applyEntry(applied.id.Index, applied.decodedEntry)
	applied.changesMembership = applied.changesMembership && b.membership.getLastChangeIndex() == applied.id.Index
	input := statemachine.Entry{
		Index: statemachine.CommitIndex(applied.id.Index), Term: applied.id.Term, ConfigurationIndex: statemachine.CommitIndex(b.membership.Index), RulesVersion: applied.payload.GetRulesVersion(),
	}
	switch body := applied.payload.GetBody().(type) {
	case *pb.Payload_Command:
		input.Command = body.Command
		inputs = append(inputs, input)
	case *pb.Payload_Tick:
		input.Tick = &statemachine.Tick{CreditMs: body.Tick.GetCreditMs(), StartDelayMs: body.Tick.GetStartDelayMs()}
		inputs = append(inputs, input)
	}
	b.entries = append(b.entries, applied)
	return inputs
}

func (s *state) finishApply(work *batch) {
	previous := s.applied
	s.applied, s.hasBacklog = work.entries[len(work.entries)-1].id, work.hasBacklog
	s.membership = work.membership
	for _, entry := range work.entries {
		if entry.payload.GetOriginId() == s.core.config.ID {
			s.core.proposals.resolveProposal(s.core.proposals.byID[entry.payload.GetProposalId()], entry.result, nil)
		}
	}
	if s.applied.Term != previous.Term {
		s.core.proposals.requeueLostProposals()
	}
	for _, entry := range work.entries {
		if tick := entry.payload.GetTick(); tick != nil {
			s.core.reportHealth(entry.id.Term, tick)
			s.core.creditMonitor.handleAppliedTick(tick)
		}
	}
	s.core.releaseBackpressure(s.core.log.GetSizeBetween(previous.Index, s.applied.Index))
	s.core.reads.releaseReads()
}

func (c *Core) acknowledgeApply(work *batch, entries []*raftpb.Entry) {
	for _, entry := range work.entries {
		if c.leadership != nil && (entry.changesMembership || entry.isMembershipFence()) {
			c.leadership.isChangePending = false
		}
		if entry.changesMembership {
			applied := c.node.ApplyConfChange(entry.toConfChange())
			c.config.Logger.Info("applied a membership change",
				"index", entry.id.Index, "voters", applied.GetVoters(), "learners", applied.GetLearners())
			c.connectToMembers()
		}
	}
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	c.observeRole()
}
