package claim_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newMemberSet returns members at every second height from firstHeight, their root, and a proof of each.
func newMemberSet(firstHeight uint64, memberCount uint32) (claim.Members, common.Hash, []*claim.MemberProof) {
	var members claim.Members
	var leaves []common.Hash
	var proofs []*claim.MemberProof
	for index := range memberCount {
		event := ledger.Event{Position: ledger.Position{Height: firstHeight + 2*uint64(index)}}
		members, leaves = event.AppendPacked(members), append(leaves, event.LeafHash())
		proofs = append(proofs, &claim.MemberProof{Index: index, Member: event})
	}
	var tree merkle.Tree
	tree.Build(leaves)
	for _, proof := range proofs {
		proof.Path = tree.Prove(proof.Index)
	}
	return members, tree.Root(), proofs
}

func TestExactlyOneOfMembershipAndAbsenceVerifies(t *testing.T) {
	for memberCount := range uint32(65) {
		members, root, proofs := newMemberSet(1, memberCount)
		neighbors := append(append([]*claim.MemberProof{nil}, proofs...), nil)
		for height := range uint64(2*memberCount + 1) {
			position, verifiedCount := ledger.Position{Height: height}, 0
			for gap := range memberCount + 1 {
				absence := claim.AbsenceProof{MemberCount: memberCount, Predecessor: neighbors[gap], Successor: neighbors[gap+1]}
				if absence.Verify(root, position) == nil {
					verifiedCount++
				}
				if member := absence.Successor; member != nil && member.Member.Position == position && member.Verify(root, memberCount) == nil {
					verifiedCount++
				}
			}
			require.Equal(t, 1, verifiedCount, "height %d among %d members", height, memberCount)

			absence, err := members.ProveAbsence(position)
			if height%2 == 1 {
				requireMemberError(t, apierror.EventIsMember, uint32(height/2), err)
			} else {
				require.NoError(t, absence.Verify(root, position))
			}
		}
	}
}

func TestAbsenceNeedsAdjacentNeighbors(t *testing.T) {
	_, root, proofs := newMemberSet(1, 3)
	for name, proof := range map[string]claim.AbsenceProof{
		"member between the neighbors": {MemberCount: 3, Predecessor: proofs[0], Successor: proofs[2]},
		"lone predecessor is not last": {MemberCount: 3, Predecessor: proofs[0]},
		"lone successor is not first":  {MemberCount: 3, Successor: proofs[2]},
		"understated member count":     {MemberCount: 1, Predecessor: proofs[0]},
		"no neighbors":                 {MemberCount: 3},
		"no members":                   {},
	} {
		t.Run(name, func(t *testing.T) {
			requireReason(t, apierror.InvalidProof, proof.Verify(root, proofs[1].Member.Position))
		})
	}
	require.Error(t, claim.AbsenceProof{}.Verify(common.Hash{}, ledger.Position{}), "zero root")
	require.Error(t, claim.AbsenceProof{MemberCount: 1}.Verify(claim.EmptyMembersRoot, ledger.Position{}), "empty root with a count")
}

func TestZeroPositionIsNoSentinel(t *testing.T) {
	members, root, proofs := newMemberSet(0, 2)
	_, err := members.ProveAbsence(ledger.Position{})
	requireReason(t, apierror.EventIsMember, err)
	require.Error(t, claim.AbsenceProof{MemberCount: 2, Successor: proofs[0]}.Verify(root, ledger.Position{}))
	require.Error(t, claim.AbsenceProof{MemberCount: 2, Predecessor: proofs[0], Successor: proofs[1]}.Verify(root, ledger.Position{}))
	require.True(t, claim.EncodePositions([]ledger.Position{{}}).Contains(ledger.Position{}))
	require.False(t, claim.EncodePositions(nil).Contains(ledger.Position{}))
}

func FuzzVerifyAbsence(f *testing.F) {
	members, root, _ := newMemberSet(1, 5)
	for _, height := range []uint64{0, 4, 10} {
		proof, err := members.ProveAbsence(ledger.Position{Height: height})
		require.NoError(f, err)
		decoded, err := claim.AbsenceProofFromProto(proof.ToProto())
		require.NoError(f, err)
		require.Equal(f, proof, decoded)
		encoded, err := proto.Marshal(proof.ToProto())
		require.NoError(f, err)
		f.Add(encoded, height)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, height uint64) {
		var message bcrv1.AbsenceProof
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if proof, err := claim.AbsenceProofFromProto(&message); err == nil && proof.Verify(root, ledger.Position{Height: height}) == nil {
			require.True(t, height%2 == 0 || height > 9)
		}
	})
}
