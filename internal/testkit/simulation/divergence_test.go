package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// vouchWithoutRunningHolder gives up entries that diverged has committed, while it runs in a partition of its own.
// The cluster's commit index is below that of diverged afterwards.
func vouchWithoutRunningHolder(t *testing.T) (c *cluster, diverged *host, vouched []*host) {
	c, holders, oldDisk, _ := writeThroughThreeOfFive(t, 1)
	c.startWithVouch(holders)
	for range 60 {
		c.requireWrite(holders[0])
	}
	diverged = holders[2]
	c.partitionNetwork(diverged)
	holders[0].cutPower()
	holders[1].cutPower()
	c.ignoresInvariants, holders[0].disk = true, oldDisk
	vouched = c.listHostsExcept(holders[1:]...)
	c.startWithVouch(vouched)
	c.runFor(time.Second)
	require.Less(t, vouched[0].getStatus().CommitIndex, diverged.getStatus().CommitIndex)
	return c, diverged, vouched
}

// dropContradictions drops the appends by which a leader tells a follower of a contradiction. Only they lack a commit index.
func (c *cluster) dropContradictions() {
	c.intercept = func(sent envelope) bool {
		message := &raftpb.Message{}
		require.NoError(c.t, proto.Unmarshal(sent.message.GetRaft(), message))
		return message.GetType() == raftpb.MsgApp && message.Commit == nil
	}
}

func TestRunningHolderOfGivenUpEntriesAsksForAnEmptyDirectory(t *testing.T) {
	for _, writeCount := range []int{0, 100} { // With 100 the new log is the longer one.
		c, diverged, vouched := vouchWithoutRunningHolder(t)
		for range writeCount {
			c.requireWrite(vouched[0])
		}
		c.healNetwork()
		c.runFor(3 * time.Second)
		require.ErrorContains(t, diverged.getStatus().Refusal, "move its data directory away")
		c.requireWrite(vouched[0])
	}
}

func TestRunningHolderOfGivenUpEntriesDoesNotCountInTheQuorum(t *testing.T) {
	c, diverged, vouched := vouchWithoutRunningHolder(t)
	c.healNetwork()
	c.dropContradictions()
	c.runFor(time.Second)
	leader := vouched[slices.IndexFunc(vouched, (*host).isLeader)]
	vouched[slices.IndexFunc(vouched, func(other *host) bool { return other != leader })].cutPower()
	c.runFor(100 * time.Millisecond)
	commitIndex := leader.getStatus().CommitIndex
	require.Less(t, commitIndex, diverged.getStatus().CommitIndex)
	c.runFor(20 * time.Second)
	require.Equal(t, commitIndex, leader.getStatus().CommitIndex)
}

// A diverged replica accepts a read only if its clock stood still during the vouch. The test edits the leader's reply instead.
func TestReplicaAnswersNoReadWhoseIndexNamesAnotherEntry(t *testing.T) {
	c := startCluster(t, 5)
	_, followers := c.getRoles()
	c.intercept = func(sent envelope) bool {
		if reply := sent.message.GetReadReply(); reply != nil {
			reply.Index, reply.Term = reply.GetIndex()-1, reply.GetTerm()+1
		}
		return sent.message.GetTermReply() != nil
	}
	require.ErrorContains(t, c.waitForAnswer(c.requestRead(followers[0])), "is recovering")
	c.intercept = nil
	c.waitUntilReady(c.hosts...)
	require.NoError(t, c.waitForAnswer(c.requestRead(followers[0])))
}

func TestCheckLogFailsOnAReplicaThatRefusesToJoin(t *testing.T) {
	c, diverged, _ := vouchWithoutRunningHolder(t)
	c.healNetwork()
	c.runFor(3 * time.Second)
	require.ErrorContains(t, diverged.getStatus().CheckLog(), "move its data directory away")
	require.True(t, diverged.getStatus().IsRecovering())
}
