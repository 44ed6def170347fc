package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

func TestRejoinNeedsNoElectionIfEveryVoterAnswers(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	target, term := followers[0], leader.getStatus().Term
	for _, replacement := range []disk{target.disk.copySynced(), newDisk()} {
		index := c.requireWrite(leader)
		target.restartWithDisk(replacement)
		c.waitUntilReady(target)
		require.Equal(t, term, leader.getStatus().Term)
		require.Greater(t, target.getStatus().Membership.Index, index, "seals that count a lost body must be stale")
	}
}

func TestRejoinWithoutElectionRegainsAcknowledgedEntries(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	target, holder, backup, term := followers[0], followers[1], followers[0].disk.copySynced(), leader.getStatus().Term
	deliverAppendsTo := func(receiverID uint64) {
		c.intercept = func(sent envelope) bool {
			return decodeRaftMessage(t, sent).GetType() == raftpb.MsgApp && sent.to != receiverID
		}
	}
	deliverAppendsTo(target.id)
	write := c.proposeTransfer(leader)
	c.runFor(20 * time.Millisecond)
	deliverAppendsTo(0)
	target.restartWithDisk(backup)
	c.waitUntil("the target has recovered", target.hasStartedRaft)
	deliverAppendsTo(holder.id) // The leader commits with the acknowledgement of the target's earlier run.
	require.NoError(t, c.waitForAnswer(write))
	require.Equal(t, term, leader.getStatus().Term)

	index := c.getLastAppliedIndex()
	leader.cutPower()
	holder.cutPower()
	c.healNetwork()
	c.waitUntilReady(target)
	require.Greater(t, c.requireWrite(target), index)
}

func TestLaggingReplicaRefusesRequestsUntilItHasCaughtUp(t *testing.T) {
	for name, delayReplica := range map[string]func(*cluster, *host){
		"apply": func(c *cluster, target *host) { target.applyStalledUntil = c.now + 700*time.Millisecond },
		"log": func(c *cluster, target *host) {
			c.intercept = func(sent envelope) bool {
				return sent.to == target.id && decodeRaftMessage(c.t, sent).GetType() == raftpb.MsgApp
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			leader, followers := c.getRoles()
			delayReplica(c, followers[0])
			for range 30 {
				c.requireWrite(leader)
			}
			c.runFor(200 * time.Millisecond)
			startTime := c.now
			require.Equal(t, apierror.Recovering, apierror.ReasonOf(c.waitForAnswer(c.requestRead(followers[0]))))
			require.Less(t, c.now-startTime, time.Millisecond)
			c.healNetwork()
			c.waitUntilReady(followers[0])
		})
	}
}

func TestDiskFromBeforeARestoreIsRefused(t *testing.T) {
	c := startCluster(t, 5)
	require.NoError(t, c.hosts[0].process.store.BeginEpoch(7, false))
	restored := disk{log: newDisk().log, state: c.hosts[0].disk.copySynced().state}
	restoredIndex := c.hosts[0].process.store.GetApplied().Index
	c.hosts[0].stopProcess()
	c.runFor(10 * time.Second)
	target, wiped, backup := c.hosts[1], c.hosts[2], c.hosts[1].disk.copySynced()

	c.ignoresInvariants = true // The history of the first epoch ends at the backup.
	for _, replaced := range c.hosts {
		replaced.restartWithDisk(restored)
	}
	c.waitUntilReady(c.hosts...)
	target.restartWithDisk(backup)
	wiped.restartWithDisk(newDisk())
	c.waitUntilReady(c.listHostsExcept(target)...)
	c.runFor(5 * time.Second)
	require.ErrorContains(t, target.getStatus().Refusal, "from registry epoch 1")
	require.ErrorContains(t, c.vouchForHost(target), "into epoch 7")
	require.EqualValues(t, 7, wiped.process.store.GetEpoch())
	require.NoError(t, c.waitForAnswer(c.requestRead(wiped)))
	require.Greater(t, wiped.getStatus().AppliedIndex, restoredIndex+statemachine.CommitIndex(40))
}

func TestFirstStartNamesAReplicaWithAnotherState(t *testing.T) {
	c := startCluster(t, 3)
	require.NoError(t, c.hosts[0].process.store.BeginEpoch(7, false))
	restored := disk{log: newDisk().log, state: c.hosts[0].disk.copySynced().state}
	c.ignoresInvariants = true
	c.hosts[0].restartWithDisk(restored)
	c.hosts[1].restartWithDisk(restored)
	c.hosts[2].restartWithDisk(newDisk())
	c.runFor(time.Second)
	require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "unlike that of the replicas [3]")
}

func TestFrequentShutdownsDoNotPreventCompaction(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	target := followers[0]
	for range 20 {
		require.NoError(t, target.process.store.Sync())
		target.restartWithDisk(target.disk)
		c.runFor(2 * time.Second)
	}
	require.Less(t, target.getStatus().LogBytes, c.limits.MaxRetainedBytes+c.limits.SyncIntervalBytes)
}

func TestRecoveryCatchesUpIfOneBatchTakesLong(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.limits.RetainedBytes, c.limits.BatchBytes = 1<<20, 1<<20
	c.startHosts()
	_, followers := c.getRoles()
	followers[0].killProcess()
	c.runFor(time.Second)
	c.intercept = func(sent envelope) bool {
		isFetchReply := sent.message.GetFetchReply() != nil
		if isFetchReply {
			c.scheduleEvent(3*time.Second, func() { c.deliverEnvelope(sent) })
		}
		return isFetchReply
	}
	c.startHosts()
}

func TestUnansweredAppendIsNotRepeatedWithItsEntries(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	target := followers[0]
	c.partitionNetwork(target)
	c.runFor(time.Second)
	c.healNetwork()
	copyCounts := map[uint64]int{} // by the index of the entry
	c.intercept = func(sent envelope) bool {
		message := decodeRaftMessage(t, sent)
		if sent.to != target.id || message.GetType() != raftpb.MsgApp {
			return false
		}
		for _, entry := range message.GetEntries() {
			copyCounts[entry.GetIndex()]++
			require.LessOrEqual(t, copyCounts[entry.GetIndex()], 2)
		}
		c.scheduleEvent(time.Second, func() { c.deliverEnvelope(sent) })
		return true
	}
	c.runFor(1900 * time.Millisecond)
	c.healNetwork()
	c.waitUntilReady(target)
}
