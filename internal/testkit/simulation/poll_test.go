package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// startPollingCluster returns a ready cluster in which every read starts with a term poll.
func startPollingCluster(t *testing.T) (c *cluster, leader *host, followers []*host) {
	c = startCluster(t, 5)
	c.readerCount = core.ReadersPerPoll
	leader, followers = c.getRoles()
	return c, leader, followers
}

func isReadRequest(sent envelope) bool { return sent.message.GetReadRequest() != nil }

func TestPollAnswersAReadWithoutTheLeadersRound(t *testing.T) {
	c, leader, followers := startPollingCluster(t)
	c.intercept = isReadRequest
	c.requireWrite(leader)
	require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
}

func TestSparseReaderPolls(t *testing.T) {
	c, _, followers := startPollingCluster(t)
	c.readerCount, c.intercept = 1, isReadRequest
	c.runFor(time.Second)
	require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
}

func TestReplicaThatReachesOnlyTheLeaderStillReads(t *testing.T) {
	c, leader, followers := startPollingCluster(t)
	c.intercept = func(sent envelope) bool { return sent.from != leader.id && sent.to != leader.id }
	require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
}

func TestPollsMoveAwayFromSilentVoters(t *testing.T) {
	c, _, followers := startPollingCluster(t)
	followers[1].cutPower()
	followers[2].cutPower()
	for range c.hosts {
		require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
	}
	c.intercept = isReadRequest
	require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
}

// The old leader and one follower hear only polls, so neither learns of the new term from Raft.
func TestPollDoesNotConfirmADeposedLeader(t *testing.T) {
	c, leader, followers := startPollingCluster(t)
	reader, successor := followers[0], followers[1]
	c.intercept = func(sent envelope) bool {
		isPoll := sent.message.GetTermRequest() != nil || sent.message.GetTermReply() != nil
		return !isPoll && (sent.to == leader.id || sent.to == reader.id)
	}
	leader.process.postEvent(func() { leader.process.core.HandleMessage(leader.id, newTransferMessage(successor.id)) })
	c.waitUntil("the successor leads", successor.isLeader)
	c.requireWrite(successor)
	require.True(t, leader.isLeader())
	reads := []*request{c.requestRead(leader), c.requestRead(reader)}
	for _, stale := range reads {
		require.Error(t, c.waitForAnswer(stale))
	}
}

func newTransferMessage(replicaID uint64) *pb.Message {
	return &pb.Message{Body: &pb.Message_HandoverRequest{HandoverRequest: &pb.HandoverRequest{ReplicaId: replicaID}}}
}
