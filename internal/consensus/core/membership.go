package core

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// MaxMemberCount bounds the voters and learners of a cluster.
const MaxMemberCount = 16

// MaxReplicaID excludes the ids that Raft reserves for its local threads.
const MaxReplicaID = math.MaxInt64

// removedIDsRulesVersion is the first rules version under which a removal is recorded in Membership.removedIDs.
const removedIDsRulesVersion = 4

// Member is a replica of the cluster.
type Member struct {
	ID          uint64
	PeerAddress string
	ClientURL   string
	// Learner is true for a replica that receives the log but does not vote.
	Learner bool
}

// Membership is an immutable configuration of the cluster.
type Membership struct {
	// Index is that of the entry that made the last change or was the last fence, or 0.
	Index uint64
	// Members is sorted by ID.
	Members []Member
	// previousVoters is kept for recovery. A change takes effect on each replica when that replica applies it, so
	// the leader may go on committing with the previous voters until its own tick shows otherwise.
	previousVoters []uint64
	// removedIDs tells a removed replica from one whose addition this replica has missed.
	removedIDs []uint64
	// initialMemberCount is 0 until a change has recorded it.
	initialMemberCount uint64
	// suspendedID is the voter that Raft treats as a learner, or 0. suspensionIndex is that of the entry that last changed it.
	suspendedID, suspensionIndex uint64
}

// MembershipChange adds or replaces Member, or removes the member with its ID. It has no effect unless the
// membership's index is still ExpectedIndex.
type MembershipChange struct {
	ExpectedIndex uint64
	Member        Member
	Remove        bool
}

func newMembership(members []Member) Membership {
	compareIDs := func(left, right Member) int { return cmp.Compare(left.ID, right.ID) }
	return Membership{Members: slices.SortedFunc(slices.Values(members), compareIDs)}
}

// GetVoters returns the sorted ids of the members that vote.
func (m Membership) GetVoters() []uint64 { return m.selectIDs(false) }

// FindMember returns the member with the given id.
func (m Membership) FindMember(id uint64) (member Member, found bool) {
	index := slices.IndexFunc(m.Members, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return Member{}, false
	}
	return m.Members[index], true
}

// IsRemoved reports whether the removal of id is recorded.
func (m Membership) IsRemoved(id uint64) bool { return slices.Contains(m.removedIDs, id) }

// GetInitialMemberCount returns the number of members before the first change under rules version 4.
func (m Membership) GetInitialMemberCount() int {
	return cmp.Or(int(m.initialMemberCount), len(m.Members))
}

// WithChange returns the members that would result from change.
func (m Membership) WithChange(change MembershipChange) Membership {
	members := slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.ID == change.Member.ID })
	if !change.Remove {
		members = append(members, change.Member)
	}
	return newMembership(members)
}

func (m Membership) selectIDs(learner bool) []uint64 {
	ids := make([]uint64, 0, len(m.Members))
	for _, member := range m.Members {
		if member.Learner == learner {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// isValid reports whether Raft can start with a membership that a peer has sent.
func (m Membership) isValid() bool {
	var previousID uint64
	for _, member := range m.Members {
		if member.ID <= previousID || member.ID > MaxReplicaID {
			return false
		}
		previousID = member.ID
	}
	return len(m.getActiveVoters()) > 0 && (m.suspendedID == 0 || slices.Contains(m.GetVoters(), m.suspendedID))
}

func (m Membership) allowsChange(change MembershipChange) bool {
	return m.suspendedID == 0 && change.Member.ID != 0 && change.Member.ID <= MaxReplicaID && len(m.WithChange(change).GetVoters()) > 0
}

// applyEntry returns the membership after the entry at index.
func (m Membership) applyEntry(index uint64, entry decodedEntry) Membership {
	if suspension := entry.payload.GetSuspension(); entry.changesMembership && suspension != nil {
		return m.applySuspension(index, suspension)
	}
	if entry.changesMembership {
		change := changeFromProto(entry.payload.GetMembershipChange())
		if !m.allowsChange(change) {
			return m
		}
		next := m.WithChange(change)
		next.Index, next.previousVoters = index, m.GetVoters()
		next.initialMemberCount = cmp.Or(m.initialMemberCount, entry.payload.GetMembershipChange().GetInitialMemberCount())
		next.removedIDs = slices.DeleteFunc(slices.Clone(m.removedIDs), func(id uint64) bool { return id == change.Member.ID })
		if change.Remove && entry.payload.GetRulesVersion() >= removedIDsRulesVersion {
			next.removedIDs = append(next.removedIDs, change.Member.ID)
		}
		return next
	}
	if entry.isMembershipFence() {
		m.Index = index
	}
	if tick := entry.payload.GetTick(); tick != nil && tick.GetConfigurationIndex() == m.getLastChangeIndex() {
		m.previousVoters = nil
	}
	return m
}

// isMembershipFence reports whether e gives the membership a new index without changing it.
func (e decodedEntry) isMembershipFence() bool {
	return e.payload.GetRejoin() != nil || e.payload.GetFencesMembership()
}

// createChangeEntry returns the entry for a proposed change. A stale change, or the promotion of a learner that has
// not caught up, becomes a normal entry, which only answers its origin. Every configuration entry of a log thus takes
// effect once it commits.
func (l *leadership) createChangeEntry(payload []byte) *raftpb.Entry {
	entry := &raftpb.Entry{Data: payload}
	change := changeFromProto(decodeEntry(entry).payload.GetMembershipChange())
	voters := l.core.state.membership.WithChange(change).GetVoters()
	if change.ExpectedIndex != l.core.state.membership.Index || !l.core.state.membership.allowsChange(change) {
		return entry
	}
	if _, isCurrent := l.getFollowerProgress(change.Member.ID); !isCurrent && change.Member.ID != l.core.config.ID && slices.Contains(voters, change.Member.ID) {
		return entry
	}
	return createConfChangeEntry(payload)
}

func createConfChangeEntry(payload []byte) *raftpb.Entry {
	confChange := decodeEntry(&raftpb.Entry{Data: payload}).toConfChange()
	confChange.Context = payload
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: mustMarshal(confChange)}
}

// toConfChange returns the effect on Raft of a membership change or a suspension.
func (e decodedEntry) toConfChange() *raftpb.ConfChangeV2 {
	change, kind := changeFromProto(e.payload.GetMembershipChange()), raftpb.ConfChangeAddNode
	if suspension := e.payload.GetSuspension(); suspension != nil {
		change.Member = Member{ID: suspension.GetReplicaId(), Learner: suspension.GetIsSuspended()}
	}
	if change.Remove {
		kind = raftpb.ConfChangeRemoveNode
	} else if change.Member.Learner {
		kind = raftpb.ConfChangeAddLearnerNode
	}
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &kind, NodeId: &change.Member.ID}}}
}

func (m Membership) toConfState() *raftpb.ConfState {
	learners := m.selectIDs(true)
	if m.suspendedID != 0 {
		learners = append(learners, m.suspendedID)
	}
	return &raftpb.ConfState{Voters: m.getActiveVoters(), Learners: learners, AutoLeave: new(false)}
}

func (m Membership) toProto() *pb.Membership {
	encoded := &pb.Membership{
		Index: m.Index, PreviousVoters: m.previousVoters, RemovedIds: m.removedIDs, InitialMemberCount: m.initialMemberCount,
		SuspendedId: m.suspendedID, SuspensionIndex: m.suspensionIndex,
	}
	for _, member := range m.Members {
		encoded.Members = append(encoded.Members, member.toProto())
	}
	return encoded
}

func membershipFromProto(encoded *pb.Membership) Membership {
	membership := Membership{
		Index: encoded.GetIndex(), previousVoters: encoded.GetPreviousVoters(), removedIDs: encoded.GetRemovedIds(), initialMemberCount: encoded.GetInitialMemberCount(),
		suspendedID: encoded.GetSuspendedId(), suspensionIndex: encoded.GetSuspensionIndex(),
	}
	for _, member := range encoded.GetMembers() {
		membership.Members = append(membership.Members, memberFromProto(member))
	}
	return membership
}

func (m Member) toProto() *pb.Member {
	return &pb.Member{Id: m.ID, PeerAddress: m.PeerAddress, ClientUrl: m.ClientURL, Learner: m.Learner}
}

func memberFromProto(encoded *pb.Member) Member {
	return Member{ID: encoded.GetId(), PeerAddress: encoded.GetPeerAddress(), ClientURL: encoded.GetClientUrl(), Learner: encoded.GetLearner()}
}

func (c MembershipChange) toProto() *pb.MembershipChange {
	return &pb.MembershipChange{ExpectedIndex: c.ExpectedIndex, Member: c.Member.toProto(), Remove: c.Remove}
}

func changeFromProto(encoded *pb.MembershipChange) MembershipChange {
	return MembershipChange{ExpectedIndex: encoded.GetExpectedIndex(), Member: memberFromProto(encoded.GetMember()), Remove: encoded.GetRemove()}
}
