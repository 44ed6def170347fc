package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// state tracks the state machine.
type state struct {
	applied    raftlog.EntryID
	membership Membership
	epoch      uint64
	hasBacklog bool
	// appliedEntries counts the entries of the last applyRatePeriod.
	appliedEntries decayingSum
	// reportedBacklogBytes is the last Message.ApplyBacklogBytes that was sent.
	reportedBacklogBytes uint64
	// isHealthy reports that the replica has accepted refutations ever since it applied the last tick.
	isHealthy bool
	// isLagging reports that the replica is too far behind the leader to take client requests.
	isLagging bool

	isBusy                bool // WorkerState has a job
	jobStartedAt, retryAt time.Duration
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

// decodedEntry is the content of a log entry.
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
	if proto.Unmarshal(data, decoded.payload) != nil {
		return decodedEntry{}
	}
	return decoded
}

// readApplied returns the last entry that the state reflects, and the membership at that entry. Jobs may call it.
func (c *Config) readApplied() (raftlog.EntryID, Membership, error) {
	applied, metadata := c.StateMachine.GetApplied(), &pb.AppliedMetadata{}
	if err := proto.Unmarshal(applied.Metadata, metadata); err != nil {
		return raftlog.EntryID{}, Membership{}, fmt.Errorf("decode the metadata of applied index %d: %w", applied.Index, err)
	}
	id := raftlog.EntryID{Term: metadata.GetTerm(), Index: uint64(applied.Index)}
	if metadata.GetMembership() == nil {
		return id, newMembership(c.InitialMembers), nil
	}
	return id, membershipFromProto(metadata.GetMembership()), nil
}

// loadApplied reads the position of a state that was opened or replaced, and aligns the log with it.
func (c *Core) loadApplied() error {
	applied, membership, err := c.config.readApplied()
	if err != nil {
		return err
	}
	c.state.generation++
	c.state.epoch = c.config.StateMachine.GetEpoch()
	c.state.applied, c.state.membership, c.compaction.durableIndex = applied, membership, applied.Index
	if applied.Index < c.log.GetBase().Index {
		c.config.Logger.Error("the state is older than the compacted log and will be copied from a peer",
			"applied_index", applied.Index, "compacted_index", c.log.GetBase().Index)
		c.log.Complete = false
	}
	if !c.log.Contains(c.state.applied) {
		c.log.Reset(c.state.applied)
	}
	c.log.CommitIndex = max(c.log.CommitIndex, applied.Index)
	c.log.RaiseTerm(applied.Term, c.config.ID)
	return nil
}

func (c *Core) connectToMembers() {
	addresses := map[uint64]string{}
	for _, member := range c.state.membership.Members {
		addresses[member.ID] = member.PeerAddress
	}
	c.environment.SetPeers(addresses)
}

func (c *Core) startStateJob(work func() error, done func(error)) {
	c.state.isBusy, c.state.jobStartedAt = true, c.environment.Now()
	c.environment.StartJob(WorkerState, work, func(err error) {
		c.state.isBusy = false
		done(err)
	})
}

// applyCommitted takes the entries from the log rather than from Raft's MsgStorageApply, which would wait for this
// replica's own fsync although a majority has them. If a crash leaves the state ahead, loadApplied aligns the log.
func (c *Core) applyCommitted() {
	if c.node == nil || c.state.isBusy || c.disk.err != nil || c.state.applied.Index == c.log.CommitIndex {
		return
	}
	entries := c.log.GetEntries(c.state.applied.Index, c.log.CommitIndex, c.config.Limits.BatchBytes)
	work := &batch{membership: c.state.membership}
	c.startStateJob(func() error { return work.applyEntries(c.config.StateMachine, entries) }, func(err error) {
		if err != nil {
			c.handleStateFailure(err)
			return
		}
		c.finishApply(work)
		// Raft starts only while no job runs, so a node that exists now is the one that committed the entries.
		if c.node != nil {
			c.acknowledgeApply(work, entries)
		}
	})
}

func (b *batch) applyEntries(machine statemachine.StateMachine, entries []*raftpb.Entry) error {
	inputs := make([]statemachine.Entry, 0, len(entries))
	b.entries = make([]appliedEntry, 0, len(entries))
	for _, entry := range entries {
		inputs = b.addEntry(inputs, entry)
	}
	firstIndex, last := b.entries[0].id.Index, b.entries[len(b.entries)-1].id
	metadata := mustMarshal(&pb.AppliedMetadata{Term: last.Term, Membership: b.membership.toProto()})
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
	applied.changesMembership = applied.changesMembership && b.membership.Index == applied.id.Index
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

func (c *Core) finishApply(work *batch) {
	previous := c.state.applied
	c.state.applied, c.state.hasBacklog = work.entries[len(work.entries)-1].id, work.hasBacklog
	c.state.membership = work.membership
	c.state.appliedEntries.addValue(c.environment.Now(), float64(len(work.entries)))
	for _, entry := range work.entries {
		if entry.payload.GetOriginId() == c.config.ID {
			c.resolveProposal(c.proposals.byID[entry.payload.GetProposalId()], entry.result, nil)
		}
	}
	if c.state.applied.Term != previous.Term {
		c.requeueLostProposals()
	}
	for _, entry := range work.entries {
		if tick := entry.payload.GetTick(); tick != nil {
			c.reportHealth(entry.id.Term, tick)
		}
	}
	c.releaseBackpressure(c.log.GetSizeBetween(previous.Index, c.state.applied.Index))
	c.releaseReads()
}

func (c *Core) acknowledgeApply(work *batch, entries []*raftpb.Entry) {
	for _, entry := range work.entries {
		if c.leadership != nil && (entry.changesMembership || entry.payload.GetRejoin() != nil) {
			c.leadership.isChangePending = false
		}
		if entry.changesMembership {
			applied := c.node.ApplyConfChange(changeFromProto(entry.payload.GetMembershipChange()).toConfChange())
			c.config.Logger.Info("applied a membership change",
				"index", entry.id.Index, "voters", applied.GetVoters(), "learners", applied.GetLearners())
			c.connectToMembers()
		}
	}
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	c.observeRole()
}
