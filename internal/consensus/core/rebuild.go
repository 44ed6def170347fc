package core

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// CanRebuildState implements recovery.Host.
func (h recoveryHost) CanRebuildState() (isPossible, dependsOnGenesisFile bool) {
	log, applied := h.core.log, h.core.state.applied
	membershipIndex := log.GetMembership().GetAppliedIndex()
	if h.GetStateEpoch() != log.Epoch || !log.Contains(applied) || applied.Index >= membershipIndex || h.Now() < h.core.state.retryAt {
		return false, false
	}
	return true, slices.ContainsFunc(log.GetEntries(log.GetBase().Index, membershipIndex, math.MaxUint64), predatesFixedGenesis)
}

// HasGenesisDependentEntries implements recovery.Host.
func (h recoveryHost) HasGenesisDependentEntries() bool {
	return slices.ContainsFunc(h.core.log.GetEntriesAfter(h.core.log.GetBase().Index), predatesFixedGenesis)
}

// RebuildState implements recovery.Host. Only the last batch stores a membership, so a crash leaves an unusable state, from which
// the next call continues.
func (h recoveryHost) RebuildState(done func()) {
	state, machine, log, logged := &h.core.state, h.core.config.StateMachine, h.core.log, h.core.log.GetMembership()
	var batches [][]*raftpb.Entry
	for index := log.GetBase().Index; index < logged.GetAppliedIndex(); {
		entries := log.GetEntries(index, logged.GetAppliedIndex(), h.core.config.Limits.BatchBytes)
		batches, index = append(batches, entries), index+uint64(len(entries))
	}
	needsReopen := state.err != nil
	state.startJob(func() error {
		if needsReopen {
			if err := machine.Reopen(); err != nil {
				return err
			}
		}
		return replayEpoch(machine, batches, logged)
	}, func(err error) {
		if err == nil {
			err = state.loadApplied()
		}
		if err != nil {
			state.handleFailure(err)
		}
		state.err = err
		done()
	})
}

// replayEpoch applies the entries of batches that machine lacks. They reach from the start of the epoch to the index of final.
func replayEpoch(machine statemachine.StateMachine, batches [][]*raftpb.Entry, final *pb.MembershipSnapshot) error {
	// Apply depends only on Membership.Index. Every committed change took effect, as it does with a voter that none can remove.
	work := &batch{membership: newMembership([]Member{{ID: MaxReplicaID + 1}})}
	for _, entries := range batches {
		for ; len(entries) > 0 && entries[0].GetIndex() <= uint64(machine.GetApplied().Index); entries = entries[1:] {
			work.membership = work.membership.applyEntry(entries[0].GetIndex(), decodeEntry(entries[0]))
		}
		if len(entries) == 0 {
			continue
		}
		var membership *pb.Membership
		if entries[len(entries)-1].GetIndex() == final.GetAppliedIndex() {
			membership = final.GetMembership()
		}
		if err := work.applyInputs(machine, work.decodeEntries(entries), membership); err != nil {
			return err
		}
	}
	return machine.Sync()
}
