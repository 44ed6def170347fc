package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// A suspension lets a replica restart while only a bare majority of the voters runs.
//
// Recovery needs witnesses that intersect every majority: three of five voters, but only two of four. A majority is three in both
// cases. So a leader that hears only three of five makes one silent voter a learner of Raft, and reverses that once it hears a fourth.
// Raft and recovery see an ordinary change of one voter, and need no rule of their own. These invariants hold:
//
//   - At most one voter is suspended, and only among an odd number. So every quorum of Raft is also a majority of all voters.
//   - No membership change applies during a suspension. The leader ends the suspension first.
//   - Membership.Index and GetVoters do not change, so packs, seals, certificates and the challenge clock are unaffected.
//
// The cost is that a majority which needs the suspended voter is no quorum. See journal/suspension.md.

// suspensionElectionTimeouts is how long a bare majority must last before a suspension. A voter counts as responsive for one more.
const suspensionElectionTimeouts = 2

// GetSuspendedID returns the voter that counts in no quorum of Raft, or 0.
func (m Membership) GetSuspendedID() uint64 { return m.suspendedID }

// getActiveVoters returns the sorted ids of Raft's voters.
func (m Membership) getActiveVoters() []uint64 {
	return slices.DeleteFunc(m.GetVoters(), func(id uint64) bool { return id == m.suspendedID })
}

// getLastChangeIndex differs between any two configurations of Raft, unlike Index.
func (m Membership) getLastChangeIndex() uint64 { return max(m.Index, m.suspensionIndex) }

// canSuspend reports whether a majority of the voters is as large without one of them.
func (m Membership) canSuspend() bool {
	voterCount := len(m.GetVoters())
	return m.suspendedID == 0 && voterCount%2 == 1 && voterCount > 1
}

// applySuspension ignores an entry that would violate the invariants, which no leader appends.
func (m Membership) applySuspension(index uint64, suspension *pb.Suspension) Membership {
	next, id := m, suspension.GetReplicaId()
	switch {
	case !slices.Contains(m.GetVoters(), id):
		return m
	case suspension.GetIsSuspended() && m.canSuspend():
		next.suspendedID = id
	case !suspension.GetIsSuspended() && id == m.suspendedID:
		next.suspendedID = 0
	default:
		return m
	}
	next.suspensionIndex, next.previousVoters = index, m.getActiveVoters()
	return next
}

// describeSuspension returns a suffix for the message of a lost quorum.
func (m Membership) describeSuspension() string {
	if m.suspendedID == 0 {
		return ""
	}
	voters := m.getActiveVoters()
	return fmt.Sprintf("; replica %d is suspended, so a quorum is %d of the replicas %v", m.suspendedID, len(voters)/2+1, voters)
}

// listHeardVoters returns the other voters whose Raft messages or probes have arrived within the election timeout.
func (c *Core) listHeardVoters() []uint64 {
	now := c.environment.Now()
	return slices.DeleteFunc(c.state.membership.GetVoters(), func(id uint64) bool {
		heardAt, isHeard := c.quorum.heardAt[id]
		return !isHeard || now-heardAt >= c.config.ElectionTimeout
	})
}

// countSpareVoters returns the number of responsive voters beyond a majority. It is negative without a majority.
//
// A voter that only a follower hears is responsive too, because it may be needed to elect that follower. It sends pre-votes or, if it
// still hears the leader, the probes of senders.probeMembers.
func (l *leadership) countSpareVoters() int {
	heardIDs := l.core.listHeardVoters()
	responsiveIDs := append([]uint64{l.core.config.ID}, heardIDs...)
	for _, id := range heardIDs {
		responsiveIDs = append(responsiveIDs, l.getFollower(id).heardIDs...)
	}
	voters := l.core.state.membership.GetVoters()
	majority := len(voters)/2 + 1
	return len(slices.DeleteFunc(voters, func(id uint64) bool { return !slices.Contains(responsiveIDs, id) })) - majority
}

func (l *leadership) observeResponsiveVoters(now time.Duration) {
	spareCount := l.countSpareVoters()
	if l.hasSpareVoter, l.bareMajoritySince = spareCount > 0, cmp.Or(l.bareMajoritySince, now); spareCount != 0 {
		l.bareMajoritySince = 0
	}
}

// createSuspensionEntry returns the entry that begins or ends a suspension, or nil if none is due.
func (l *leadership) createSuspensionEntry() *raftpb.Entry {
	membership, now := l.core.state.membership, l.core.environment.Now()
	if membership.suspendedID == 0 && l.bareMajoritySince == 0 || !l.canChangeMembership() {
		return nil
	}
	suspension := &pb.Suspension{ReplicaId: membership.suspendedID}
	switch {
	case l.isMembershipChangeNext():
		if l.bareMajoritySince = 0; membership.suspendedID == 0 {
			return nil
		}
	case membership.suspendedID != 0 && l.hasSpareVoter:
	case membership.canSuspend() && now-l.bareMajoritySince >= suspensionElectionTimeouts*l.core.config.ElectionTimeout:
		suspension = &pb.Suspension{ReplicaId: l.findLongestSilentVoter(), IsSuspended: true}
	default:
		return nil
	}
	l.core.config.Logger.Warn("changing the suspension of a voter", "voter", suspension.GetReplicaId(), "is_suspended", suspension.GetIsSuspended())
	return createConfChangeEntry(mustMarshal(&pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Suspension{Suspension: suspension}}))
}

func (l *leadership) isMembershipChangeNext() bool {
	payloads := l.queues[pb.Queue_QUEUE_MEMBERSHIP].payloads
	return len(payloads) > 0 && decodeEntry(&raftpb.Entry{Data: payloads[0]}).payload.GetMembershipChange() != nil
}

// findLongestSilentVoter returns the voter that is least likely to be needed for a quorum soon.
func (l *leadership) findLongestSilentVoter() uint64 {
	followers := slices.DeleteFunc(l.core.state.membership.GetVoters(), func(id uint64) bool { return id == l.core.config.ID })
	heardAt := l.core.quorum.heardAt
	return slices.MinFunc(followers, func(left, right uint64) int { return cmp.Compare(heardAt[left], heardAt[right]) })
}
