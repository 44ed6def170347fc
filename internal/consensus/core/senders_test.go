package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func TestAdmissionOfAnAddedMemberDoesNotScanTheUnappliedEntries(t *testing.T) {
	const entryCount, messageCount, addedID = 500_000, 20_000, 2
	addition := &pb.MembershipChange{Member: &pb.Member{Id: addedID, PeerAddress: "added"}}
	confChange := &raftpb.ConfChangeV2{Context: mustMarshal(&pb.Payload{Body: &pb.Payload_MembershipChange{MembershipChange: addition}})}
	entries := make([]*pb.Entry, entryCount)
	for index := range entries {
		entries[index] = &pb.Entry{Term: 1}
	}
	entries[entryCount-1] = &pb.Entry{Term: 1, ChangesMembership: true, Data: mustMarshal(confChange)}
	replaying := &Core{log: raftlog.NewLog()}
	replaying.log.Append(raftlog.EntriesFromProto(1, entries))
	replaying.log.CommitIndex = entryCount
	replaying.state = state{core: replaying, isUsable: true, membership: newMembership([]Member{{ID: 1, PeerAddress: "initial"}})}
	replaying.senders = senders{core: replaying}
	require.Len(t, replaying.listLiveMemberships()[0].Members, 2)

	// A scan for each message visits 10 billion entries.
	deadline := time.Now().Add(10 * time.Second)
	for range messageCount {
		require.True(t, replaying.senders.admitMessage(addedID, &pb.Message{}) && time.Now().Before(deadline))
	}
}
