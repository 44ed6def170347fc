package core

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// fixedGenesisRulesVersion is the first rules version whose replicas refuse a genesis file with another initial state.
const fixedGenesisRulesVersion = 2

// IdentifyApplied returns the last entry that a state with applied reflects.
func IdentifyApplied(applied statemachine.Applied) (raftlog.EntryID, error) {
	id, _, err := decodeApplied(applied)
	return id, err
}

// decodeApplied also returns the membership at that entry. The first state of an epoch has none.
func decodeApplied(applied statemachine.Applied) (raftlog.EntryID, *pb.Membership, error) {
	metadata := &pb.AppliedMetadata{}
	if err := proto.Unmarshal(applied.Metadata, metadata); err != nil {
		return raftlog.EntryID{}, nil, fmt.Errorf("decode the metadata of applied index %d: %w", applied.Index, err)
	}
	return raftlog.EntryID{Term: metadata.GetTerm(), Index: uint64(applied.Index)}, metadata.GetMembership(), nil
}

// loadApplied reads the position of a state that was opened or replaced, and aligns the log with it. A log that is
// too new for the state stays intact, so the replica remains a witness for others while it waits for a snapshot.
func (s *state) loadApplied() error {
	config, log := &s.core.config, s.core.log
	applied, membership, err := decodeApplied(config.StateMachine.GetApplied())
	if err != nil {
		return err
	}
	s.generation++
	epoch := config.StateMachine.GetEpoch()
	isBehindLog := log.GetMembership() != nil && (epoch < log.Epoch || epoch == log.Epoch && applied.Index < log.GetBase().Index)
	if log.Epoch == 0 { // Recovery decides whether a log of format version 1 belongs to the present epoch.
		isBehindLog = log.Complete && applied.Index < log.GetBase().Index
	}
	if isBehindLog {
		config.Logger.Error("the state is older than the compacted log and will be copied from a peer",
			"applied_index", applied.Index, "compacted_index", log.GetBase().Index)
		applied, membership = raftlog.EntryID{}, nil
	} else {
		s.core.alignLog(applied, epoch)
		s.core.initializeLogMembership(applied.Index, membership)
	}
	s.applied, s.core.compaction.durableIndex = applied, applied.Index
	switch logged := log.GetMembership(); {
	case membership != nil:
		s.membership, s.isUsable = membershipFromProto(membership), true
	case logged != nil:
		s.membership, s.isUsable = membershipFromProto(logged.GetMembership()), !isBehindLog && logged.GetAppliedIndex() == applied.Index
	default:
		s.membership, s.isUsable = newMembership(config.InitialMembers), false
	}
	return nil
}

// alignLog makes the log contain the applied entry of a state of the given epoch.
func (c *Core) alignLog(applied raftlog.EntryID, epoch uint64) {
	isUnrelated := applied.Index < c.log.GetBase().Index || c.log.Epoch != 0 && c.log.Epoch != epoch
	if isUnrelated || !c.log.Contains(applied) {
		c.log.Reset(applied)
	}
	c.log.Complete, c.log.Epoch = c.log.Complete && !isUnrelated, epoch
	c.log.CommitIndex = max(c.log.CommitIndex, applied.Index)
	c.log.RaiseTerm(applied.Term, c.config.ID)
}

// initializeLogMembership completes a log that was reset or compacted, or has format version 1. membership is
// that of the state.
func (c *Core) initializeLogMembership(appliedIndex uint64, membership *pb.Membership) {
	switch base := c.log.GetBase(); {
	case c.log.GetMembership() != nil || membership == nil:
	case base.Term == 0 && !slices.ContainsFunc(c.log.GetEntries(base.Index, appliedIndex, math.MaxUint64), preventsReplay):
		c.log.SetMembership(base.Index, &pb.Membership{Members: membership.GetMembers()})
	default:
		c.log.SetMembership(appliedIndex, membership)
	}
}

// preventsReplay reports whether the start of a log of format version 1 cannot be reconstructed from a state that
// includes entry. A change hides the first membership, and an early rules version admitted edits of the genesis file.
func preventsReplay(entry *raftpb.Entry) bool {
	return decodeEntry(entry).changesMembership || predatesFixedGenesis(entry)
}

func predatesFixedGenesis(entry *raftpb.Entry) bool {
	decoded := decodeEntry(entry)
	isApplied := decoded.payload.GetTick() != nil || decoded.payload.GetCommand() != nil
	return isApplied && decoded.payload.GetRulesVersion() < fixedGenesisRulesVersion
}

// getInitialMembership returns the membership before the first entry of the epoch, or nil if the log does not have it.
func (c *Core) getInitialMembership() *pb.MembershipSnapshot {
	if logged := c.log.GetMembership(); c.log.GetBase() == (raftlog.EntryID{Index: logged.GetAppliedIndex()}) {
		return logged
	}
	return nil
}

// adoptInitialMembership makes the state usable if it is the first one of epoch, and reports whether it is usable.
func (s *state) adoptInitialMembership(epoch uint64, initial *pb.MembershipSnapshot) bool {
	log, first := s.core.log, raftlog.EntryID{Index: initial.GetAppliedIndex()}
	isFirstState := s.applied == first && log.GetBase() == first && log.Epoch == epoch && s.core.config.StateMachine.GetEpoch() == epoch
	if membership := membershipFromProto(initial.GetMembership()); !s.isUsable && isFirstState && membership.isValid() {
		log.SetMembership(first.Index, initial.GetMembership())
		s.membership, s.isUsable = membership, true
	}
	return s.isUsable
}

// adoptGenesisMembership is like adoptInitialMembership, with Config.InitialMembers. A membership in the log prevails.
func (s *state) adoptGenesisMembership() bool {
	if s.core.log.GetMembership() != nil {
		return s.isUsable
	}
	initial := newMembership(s.core.config.InitialMembers).toProto()
	return s.adoptInitialMembership(s.core.log.Epoch, &pb.MembershipSnapshot{AppliedIndex: s.applied.Index, Membership: initial})
}
