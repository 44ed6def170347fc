package core

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	"github.com/wuyan-lending/bcr/internal/consensus/recovery"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// handleProbe answers a recovering replica, also while this one recovers, so that a whole cluster can restart.
func (c *Core) handleProbe(from uint64, probe *pb.Probe) {
	if c.isUnresponsive() || probe.GetFenceTerm() > raftlog.MaxNumber || !c.candidates.admitProbe(from, probe.GetRunId()) {
		return
	}
	now := c.environment.Now()
	if probe.GetRunId() == 0 && c.leadership == nil { // The sender runs Raft without a quorum; see countSpareVoters.
		c.quorum.heardAt[from] = now
	}
	if probe.GetFenceTerm() != 0 {
		c.startup.fencedAt[from] = now
	}
	c.startup.excludeCandidates(probe.GetVoteExclusions())
	if c.node == nil {
		c.log.RaiseTerm(probe.GetFenceTerm(), c.config.ID)
	} else {
		c.raiseTermForFence(probe.GetFenceTerm())
		c.processReady(c.node.Ready()) // The log must show the new term and every entry accepted before it.
	}
	reply := c.describeLog()
	fencedAt, hasFenced := c.startup.fencedAt[from]
	reply.Probe, reply.VoteExclusions = probe, maps.Clone(c.startup.voteExclusions)
	// A fence interrupts no write in a cluster that makes no progress, which may need the prober for its quorum.
	reply.FenceDeferred = hasFenced && now-fencedAt < recovery.MinFenceInterval && c.getRefusal() == nil
	c.disk.runAfterSync(func() {
		c.sendMessage(from, lanes.Raft, &pb.Message{Body: &pb.Message_ProbeReply{ProbeReply: reply}})
	})
}

func (s *startup) excludeCandidates(exclusions map[uint64]uint64) {
	for id, term := range exclusions {
		s.voteExclusions[id] = max(s.voteExclusions[id], term)
	}
}

func (s *startup) isExcluded(candidateID, term uint64) bool {
	return term <= s.voteExclusions[candidateID]
}

func (c *Core) handleFetch(from uint64, fetch *pb.Fetch) {
	reply := recovery.ServeFetch(c.log, fetch, c.config.Limits.BatchBytes)
	c.sendMessage(from, lanes.Log, &pb.Message{Body: &pb.Message_FetchReply{FetchReply: reply}})
}

func (s *startup) handleRecoveryReply(from uint64, message *pb.Message) {
	switch procedure := s.recovery; {
	case procedure == nil:
		s.core.senders.handleProbeReply(from, message.GetProbeReply())
	case message.GetProbeReply() != nil:
		procedure.HandleProbeReply(from, message.GetProbeReply())
	default:
		procedure.HandleFetchReply(from, message.GetFetchReply())
	}
}

func (c *Core) describeLog() *pb.ProbeReply {
	reply := &pb.ProbeReply{
		Complete:          c.log.Complete && c.log.Epoch != 0,
		Term:              c.log.Term,
		RunId:             c.runID,
		Epoch:             c.log.Epoch,
		TailUncertain:     c.log.TailUncertain,
		StateUnusable:     !c.state.isUsable || c.state.err != nil,
		InitialMembership: c.getInitialMembership(),
		Last:              c.log.GetLast().ToProto(),
		CommitIndex:       c.log.CommitIndex,
		Leader:            c.election.role == raft.StateLeader,
	}
	if c.log.GetMembership() == nil {
		reply.GenesisVoters = newMembership(c.config.InitialMembers).GetVoters()
	}
	if !c.log.Complete {
		reply.KnownMemberIds = c.config.KnownMemberIDs
	}
	if c.startup.recovery != nil {
		reply.RefillIndex, reply.Unverified = c.startup.recovery.GetRefillIndex(), !c.startup.hasRunRaft
		if c.startup.recovery.GetRefusal() != nil { // Like an old disk it is a witness, but no replica may copy from it.
			reply.CommitIndex, reply.StateUnusable = 0, true
		}
		reply.SuffixCommitIndex, reply.RefillTail = c.startup.recovery.GetSuffixCommitIndex(), c.startup.recovery.GetRefillTail().ToProto()
	}
	memberships := c.listLiveMemberships()
	for _, membership := range memberships {
		reply.VoterSets = append(reply.VoterSets, &pb.VoterSet{Ids: membership.getActiveVoters()})
		reply.Members = append(reply.Members, membership.toProto().GetMembers()...)
	}
	if previous := memberships[0].previousVoters; len(previous) > 0 {
		reply.VoterSets = append(reply.VoterSets, &pb.VoterSet{Ids: previous})
	}
	reply.RemovedIds = slices.DeleteFunc(slices.Clone(memberships[0].removedIDs), func(id uint64) bool { return recovery.IsParticipant(reply, id) })
	return reply
}

// listLiveMemberships returns the last committed membership, followed by the uncommitted ones.
func (c *Core) listLiveMemberships() []Membership {
	memberships, afterIndex := []Membership{c.state.membership}, c.state.applied.Index
	if !c.state.isUsable {
		afterIndex = max(afterIndex, c.log.GetBase().Index, c.log.GetMembership().GetAppliedIndex())
	}
	// This runs for each message of a leader whose addition is not applied yet, so it skips the entries that change nothing.
	for {
		last, entry := memberships[len(memberships)-1], c.log.FindMembershipChange(afterIndex)
		if len(last.previousVoters) > 0 && afterIndex < c.log.CommitIndex {
			entry = c.log.GetEntries(afterIndex, afterIndex+1, 0)[0]
		}
		if entry == nil {
			return memberships
		}
		afterIndex = entry.GetIndex()
		if next := last.applyEntry(afterIndex, decodeEntry(entry)); afterIndex <= c.log.CommitIndex {
			memberships[0] = next
		} else {
			memberships = append(memberships, next)
		}
	}
}

// recoveryHost presents a Core as a recovery.Host.
type recoveryHost struct {
	Environment
	core *Core
}

func (h recoveryHost) CreateID() uint64 { return h.core.createID() }

func (h recoveryHost) DescribeLog() *pb.ProbeReply { return h.core.describeLog() }

// CanHaveOtherVoters also reads the genesis file, because a membership from before rules version 4 has no initial count.
func (h recoveryHost) CanHaveOtherVoters() bool {
	return max(h.core.listLiveMemberships()[0].GetInitialMemberCount(), len(h.core.config.InitialMembers)) > 1
}

func (h recoveryHost) IsStateUsable() bool { return h.core.state.isUsable }

func (h recoveryHost) IsStateBehindLog() bool {
	state, log := &h.core.state, h.core.log
	if state.isUsable || state.isBusy || state.err != nil {
		return false
	}
	appliedIndex := uint64(h.core.config.StateMachine.GetApplied().Index)
	return appliedIndex < log.GetBase().Index && (appliedIndex == 0 || h.GetStateEpoch() == log.Epoch)
}

func (h recoveryHost) IsGenesisUnverified() bool { return h.core.config.IsGenesisUnverified }

func (h recoveryHost) GetStateEpoch() uint64 { return h.core.config.StateMachine.GetEpoch() }

func (h recoveryHost) DiscardLog() {
	if h.core.log.Complete = false; h.IsStateBehindLog() {
		h.core.log.Reset(raftlog.EntryID{})
	}
	if err := h.core.state.loadApplied(); err != nil {
		h.core.state.handleFailure(err)
	}
	h.core.startup.startRecovery()
}

func (h recoveryHost) AdoptInitialMembership(epoch uint64, initial *pb.MembershipSnapshot) bool {
	return h.core.state.adoptInitialMembership(epoch, initial)
}

func (h recoveryHost) AdoptGenesisMembership() bool { return h.core.state.adoptGenesisMembership() }

func (h recoveryHost) ExcludeCandidates(exclusions map[uint64]uint64) {
	h.core.startup.excludeCandidates(exclusions)
}

func (h recoveryHost) SendProbe(to uint64, probe *pb.Probe) {
	h.Send(to, lanes.Raft, &pb.Message{Body: &pb.Message_Probe{Probe: probe}})
}

func (h recoveryHost) SendFetch(to uint64, fetch *pb.Fetch) {
	h.Send(to, lanes.Raft, &pb.Message{Body: &pb.Message_Fetch{Fetch: fetch}})
}

func (h recoveryHost) InstallSnapshot(source uint64, done func(error)) {
	h.core.state.runWhenIdle(func() { h.core.installation.installSnapshot(source, done) })
}
