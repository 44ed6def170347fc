package claim

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// MemberProof proves one member against a members root.
type MemberProof struct {
	Index  uint32
	Member ledger.Event
	Path   []common.Hash
}

// Verify checks the proof against the root over memberCount members.
func (p *MemberProof) Verify(membersRoot common.Hash, memberCount uint32) error {
	if err := p.Member.Validate(); err != nil {
		return err
	}
	if err := merkle.VerifyPath(membersRoot, memberCount, p.Index, p.Member.LeafHash(), p.Path); err != nil {
		return apierror.New(apierror.InvalidProof, "invalid proof: %v", err).AtMember(int(p.Index))
	}
	return nil
}

// AbsenceProof shows that no member has some position, by the adjacent members around it. It relies on the
// members being in ascending order, which a registry checks before it seals.
type AbsenceProof struct {
	MemberCount uint32
	// Predecessor is nil if the position precedes every member, and Successor if it follows every member.
	Predecessor *MemberProof
	Successor   *MemberProof
}

// ProveAbsence proves that no member has the given position, or returns an EventIsMember error.
func (m Members) ProveAbsence(position ledger.Position) (AbsenceProof, error) {
	events, err := m.Decode()
	if err != nil {
		return AbsenceProof{}, err
	}
	successor, found := slices.BinarySearchFunc(events, position, ledger.Event.Compare)
	if found {
		return AbsenceProof{}, newMembershipError(position, successor)
	}
	hasher := leafHashers.Get().(*leafhash.Hasher)
	defer leafHashers.Put(hasher)
	leaves, err := m.hashLeaves(hasher)
	if err != nil {
		return AbsenceProof{}, err
	}
	var tree merkle.Tree
	tree.Build(leaves)
	proveMember := func(index int) *MemberProof {
		if index < 0 || index >= len(events) {
			return nil
		}
		return &MemberProof{Index: uint32(index), Member: events[index], Path: tree.Prove(uint32(index))}
	}
	return AbsenceProof{MemberCount: uint32(len(events)), Predecessor: proveMember(successor - 1), Successor: proveMember(successor)}, nil
}

// Verify checks that no member under membersRoot has the given position.
func (p AbsenceProof) Verify(membersRoot common.Hash, position ledger.Position) error {
	if p.Predecessor == nil && p.Successor == nil && membersRoot != EmptyMembersRoot {
		return apierror.New(apierror.InvalidProof, "invalid absence proof: it has no neighbor, but members_root is not the empty root")
	}
	// The members between the neighbors are those at [gapStart, gapEnd).
	gapStart, gapEnd, bracketed := uint32(0), p.MemberCount, true
	if p.Predecessor != nil {
		if err := p.Predecessor.Verify(membersRoot, p.MemberCount); err != nil {
			return err
		}
		gapStart, bracketed = p.Predecessor.Index+1, p.Predecessor.Member.Compare(position) < 0
	}
	if p.Successor != nil {
		if err := p.Successor.Verify(membersRoot, p.MemberCount); err != nil {
			return err
		}
		gapEnd, bracketed = p.Successor.Index, bracketed && p.Successor.Member.Compare(position) > 0
	}
	if gapStart != gapEnd || !bracketed {
		return apierror.New(apierror.InvalidProof, "invalid absence proof: its members are not the adjacent ones around %s", position)
	}
	return nil
}

// ToProto returns the API form of p.
func (p AbsenceProof) ToProto() *bcrv1.AbsenceProof {
	return &bcrv1.AbsenceProof{MemberCount: p.MemberCount, Predecessor: p.Predecessor.toProto(), Successor: p.Successor.toProto()}
}

// AbsenceProofFromProto is the inverse of AbsenceProof.ToProto. It does not verify the proof.
func AbsenceProofFromProto(message *bcrv1.AbsenceProof) (AbsenceProof, error) {
	predecessor, predecessorErr := memberProofFromProto(message.GetPredecessor())
	successor, successorErr := memberProofFromProto(message.GetSuccessor())
	proof := AbsenceProof{MemberCount: message.GetMemberCount(), Predecessor: predecessor, Successor: successor}
	return proof, cmp.Or(predecessorErr, successorErr)
}

func (p *MemberProof) toProto() *bcrv1.MemberProof {
	if p == nil {
		return nil
	}
	return &bcrv1.MemberProof{Index: p.Index, Member: p.Member.ToProto(), Path: hexfield.FormatHashes(p.Path)}
}

func memberProofFromProto(message *bcrv1.MemberProof) (*MemberProof, error) {
	if message == nil {
		return nil, nil
	}
	member, memberErr := ledger.EventFromProto(message.GetMember())
	path, pathErr := hexfield.ParseHashes("path", message.GetPath())
	return &MemberProof{Index: message.GetIndex(), Member: member, Path: path}, cmp.Or(memberErr, pathErr)
}
