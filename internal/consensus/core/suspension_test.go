package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func createVoters(count uint64) (membership Membership) {
	for id := range count {
		membership.Members = append(membership.Members, Member{ID: id + 1})
	}
	return membership
}

func createSuspension(id uint64, isSuspended bool) decodedEntry {
	suspension := &pb.Suspension{ReplicaId: id, IsSuspended: isSuspended}
	return decodedEntry{payload: &pb.Payload{Body: &pb.Payload_Suspension{Suspension: suspension}}, changesMembership: true}
}

func TestOnlyATickThatNamesTheSuspensionEndsThePreviousVoters(t *testing.T) {
	createTick := func(configurationIndex uint64) decodedEntry {
		return decodedEntry{payload: &pb.Payload{Body: &pb.Payload_Tick{Tick: &pb.Tick{ConfigurationIndex: configurationIndex}}}}
	}
	suspended := createVoters(5).applyEntry(7, createSuspension(4, true))
	require.Equal(t, []uint64{1, 2, 3, 5}, suspended.getActiveVoters())
	require.Equal(t, suspended, membershipFromProto(suspended.toProto()))
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, suspended.applyEntry(8, createTick(0)).previousVoters)
	require.Empty(t, suspended.applyEntry(8, createTick(7)).previousVoters)
}

func TestEntriesThatWouldShrinkAQuorumHaveNoEffect(t *testing.T) {
	suspended := createVoters(5).applyEntry(7, createSuspension(4, true))
	removal := MembershipChange{Member: Member{ID: 5}, Remove: true}
	for name, invalid := range map[string]struct {
		membership Membership
		entry      decodedEntry
	}{
		"a second suspension":     {suspended, createSuspension(5, true)},
		"the end of another one":  {suspended, createSuspension(5, false)},
		"an even number":          {createVoters(6), createSuspension(5, true)},
		"the only voter":          {createVoters(1), createSuspension(1, true)},
		"an id that is no member": {createVoters(5), createSuspension(6, true)},
		"a removal": {suspended, decodedEntry{
			payload: &pb.Payload{Body: &pb.Payload_MembershipChange{MembershipChange: removal.toProto()}}, changesMembership: true,
		}},
	} {
		require.Equal(t, invalid.membership, invalid.membership.applyEntry(8, invalid.entry), name)
	}
}
