package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// stopWithEarlierLog stops the replica, and leaves a log with the content of format version 1: no epoch, no membership,
// and ticks of rulesVersion. Applying a tick of an earlier rules version violates an invariant, unless allowsEarlierRules is set.
func (h *host) stopWithEarlierLog(rulesVersion uint32, shouldSyncState bool) {
	c := h.cluster
	if shouldSyncState {
		require.NoError(c.t, h.process.store.Sync())
	}
	h.stopProcess()
	original, _ := h.openLog()
	h.disk.log = newDisk().log
	log, writer := h.openLog()
	log.Reset(original.GetBase())
	entries := original.GetEntriesAfter(original.GetBase().Index)
	for _, entry := range entries {
		if payload := new(pb.Payload); payload.UnmarshalVTUnsafe(entry.GetData()) == nil && payload.GetTick() != nil {
			payload.RulesVersion = rulesVersion
			entry.Data = encodeMessage(c.t, payload)
		}
	}
	log.Append(entries)
	log.State, log.CommitIndex = raftlog.State{Term: original.Term, Vote: original.Vote, Complete: true}, original.CommitIndex
	require.NoError(c.t, writer.Write(log.TakeRecord()))
	require.NoError(c.t, writer.Close())
}

func TestUpgradeWithoutAnySyncedStateUsesInitialMembers(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := startCluster(t, voterCount)
		index := c.requireWrite(c.hosts[0])
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
		}
		c.startHosts()
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestUpgradePrefersSyncedStatesToGenesisFile(t *testing.T) {
	for rulesVersion, expectedSnapshotCount := range map[uint32]int{1: 2, statemachine.RulesVersion: 0} {
		c := startCluster(t, 5)
		killed, wiped := c.hosts[0], c.hosts[1]
		c.requireWrite(killed)
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(rulesVersion, upgraded != killed)
		}
		wiped.disk, c.initialMembers = newDisk(), c.initialMembers[:3]
		c.startHosts()
		require.Len(t, killed.getStatus().Membership.GetVoters(), 5)
		require.Len(t, wiped.getStatus().Membership.GetVoters(), 5)
		require.Equal(t, expectedSnapshotCount, c.snapshotCount)
	}
}

func TestUpgradeWithoutAnySyncedStateRefillsEmptyDisks(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startCluster(t, voterCount)
		index := c.requireWrite(c.hosts[0])
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
		}
		for _, wiped := range c.hosts[:voterCount/2] {
			wiped.disk = newDisk()
		}
		c.startHosts()
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func startClusterWithoutCompaction(t *testing.T, voterCount int) *cluster {
	c := newCluster(t, 1, voterCount)
	c.limits.RetainedBytes, c.limits.MaxRetainedBytes = 1<<30, 1<<30
	c.startHosts()
	return c
}

// upgradeAndLoseStates leaves every replica stopped, with an upgraded log and an empty state.
func (c *cluster) upgradeAndLoseStates(rulesVersion uint32) {
	c.allowsRebuiltStates = true
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(rulesVersion, true)
	}
	c.startHosts()
	for _, damaged := range c.hosts {
		damaged.stopProcess()
		damaged.disk.state = newDisk().state
	}
}

func TestUpgradedLogWithMembershipChangesRebuildsState(t *testing.T) {
	c := startClusterWithoutCompaction(t, 3)
	index := c.requireWrite(c.addVoter(c.hosts[0]))
	c.upgradeAndLoseStates(statemachine.RulesVersion)
	c.initialMembers = c.initialMembers[:2]
	first := c.hosts[0]
	first.failingOperation, first.diskFailingUntil = errorfs.OpCreate, c.now+time.Second
	first.startProcess()
	c.waitUntil("the state is rebuilt", func() bool { return first.getStatus().AppliedIndex > 0 })
	c.startHosts()
	require.Greater(t, c.requireWrite(first), index)
	require.Len(t, first.getStatus().Membership.GetVoters(), 4)
}

func TestLogOfEarlyRulesRebuildsStateOnlyIfEveryStateIsLost(t *testing.T) {
	for _, voterCount := range []int{1, 5} {
		c := startClusterWithoutCompaction(t, voterCount)
		c.allowsEarlierRules = true
		c.runFor(time.Second)
		index := c.requireWrite(c.hosts[0])
		c.upgradeAndLoseStates(1)
		for _, started := range c.hosts[1:] {
			started.startProcess()
		}
		c.runFor(2 * time.Second)
		require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
		for _, waiting := range c.hosts[1:] {
			require.ErrorContains(t, c.vouchForHost(waiting), "needs a snapshot")
			require.ErrorContains(t, c.vouchForSubject(waiting, bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE), "start every voter")
		}
		c.hosts[0].startProcess()
		c.runFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
		require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "`bcr cluster vouch --subject genesis-file` rebuilds the state")
		require.NoError(t, c.vouchForSubject(c.hosts[0], bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE))
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestUpgradeWithoutAnySyncedStateRefillsEmptyDiskWhileVoterIsStopped(t *testing.T) {
	c := startCluster(t, 5)
	index := c.requireWrite(c.hosts[0])
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
	}
	c.hosts[0].disk = newDisk()
	for _, started := range c.hosts[:4] {
		started.startProcess()
	}
	c.waitUntilReady(c.hosts[:4]...)
	require.Greater(t, c.requireWrite(c.hosts[0]), index)
}

func TestUpgradeFromEarlyRulesWaitsForStoppedVoterWithSyncedState(t *testing.T) {
	c := startClusterWithoutCompaction(t, 5)
	c.runFor(time.Second)
	index := c.requireWrite(c.hosts[4])
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(1, upgraded == c.hosts[4])
	}
	for _, started := range c.hosts[:4] {
		started.startProcess()
	}
	c.runFor(5 * time.Second)
	require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "start every voter")
	c.startHosts()
	require.Greater(t, c.requireWrite(c.hosts[0]), index)
}

func TestStatesLostAtAnUpgradeAreCopiedFromTheIntactOnes(t *testing.T) {
	for lostCount := 1; lostCount < 5; lostCount++ {
		c := startCluster(t, 5)
		c.runFor(15 * time.Second) // The log is compacted.
		index := c.requireWrite(c.hosts[0])
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(statemachine.RulesVersion, true)
		}
		for range 2 { // The second start finds records of the present format.
			for _, damaged := range c.hosts[:lostCount] {
				damaged.restartWithEmptyState()
			}
			c.runFor(time.Second)
			require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
		}
		c.startHosts()
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestUpgradeWithoutAnySyncedStateRequiresEqualInitialMembers(t *testing.T) {
	for _, listedCount := range []int{1, 3} {
		c := startCluster(t, 5)
		index, original := c.requireWrite(c.hosts[0]), c.initialMembers
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
		}
		c.discoveringUntil = c.now + 2*electionTimeout
		for _, started := range c.hosts[1:] {
			started.startProcess()
		}
		c.initialMembers = original[:listedCount]
		c.hosts[0].startProcess()
		c.runFor(3 * time.Second)
		require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
		require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "differ in replicas")
		c.hosts[0].stopProcess()
		c.initialMembers = original
		c.startHosts()
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

// removeUnderEarlierRules stops target, and removes it with an entry of rules version 3.
func (c *cluster) removeUnderEarlierRules(target *host) {
	target.killProcess()
	c.runFor(2 * time.Second)
	leader, _ := c.getRoles()
	change := &pb.MembershipChange{ExpectedIndex: leader.getStatus().Membership.Index, Member: &pb.Member{Id: target.id}, Remove: true}
	payload := encodeMessage(c.t, &pb.Payload{RulesVersion: 3, Body: &pb.Payload_MembershipChange{MembershipChange: change}})
	forward := &pb.Forward{Term: leader.getStatus().Term, Queue: pb.Queue_QUEUE_MEMBERSHIP, Payloads: [][]byte{payload}}
	c.deliverEnvelope(envelope{direction: direction{from: leader.id, to: leader.id}, message: &pb.Message{Body: &pb.Message_Forward{Forward: forward}}})
	c.runFor(2 * time.Second)
	require.NotContains(c.t, leader.getStatus().Membership.GetVoters(), target.id)
}

// isHeardWithoutQuorum isolates receiver, and reports whether a heartbeat of sender raises its term.
func (c *cluster) isHeardWithoutQuorum(sender, receiver *host) bool {
	c.partitionNetwork(receiver)
	c.runFor(2 * time.Second)
	term := receiver.getStatus().Term
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &sender.id, To: &receiver.id, Term: new(term + 1)}
	c.deliverEnvelope(envelope{direction: direction{from: sender.id, to: receiver.id}, message: &pb.Message{Body: &pb.Message_Raft{Raft: encodeMessage(c.t, heartbeat)}}})
	c.runFor(100 * time.Millisecond)
	return receiver.getStatus().Term > term
}

func TestInitialMemberRemovedUnderEarlierRulesIsIgnored(t *testing.T) {
	c := startCluster(t, 4)
	c.removeUnderEarlierRules(c.hosts[3])
	require.False(t, c.isHeardWithoutQuorum(c.hosts[3], c.hosts[0]))
}

func TestUpgradeWithoutAnySyncedStateDistrustsEquallyEditedFiles(t *testing.T) {
	c := startCluster(t, 5)
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
		upgraded.isGenesisUnverified = true
	}
	c.initialMembers = c.initialMembers[:3]
	for _, started := range c.hosts[:3] {
		started.startProcess()
	}
	c.runFor(5 * time.Second)
	for _, waiting := range c.hosts[:3] {
		require.ErrorContains(t, waiting.getStatus().Refusal, "`bcr cluster vouch --subject genesis-file` rebuilds the state")
	}
}

func TestUpgradeAfterCrashReplaysUnderUnverifiedGenesisOnlyAfterVouch(t *testing.T) {
	for _, rulesVersion := range []uint32{1, statemachine.RulesVersion} {
		c := startClusterWithoutCompaction(t, 3)
		c.allowsEarlierRules = true
		c.runFor(time.Second)
		index := c.requireWrite(c.hosts[0])
		for _, upgraded := range c.hosts {
			upgraded.stopWithEarlierLog(rulesVersion, false)
			upgraded.isGenesisUnverified = true
		}
		for _, started := range c.hosts {
			started.startProcess()
		}
		c.runFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
		require.NoError(t, c.vouchForSubject(c.hosts[1], bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE))
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestRestoredRegistryStartsAfterVouchIfMostStatesAreLostAtAnUpgrade(t *testing.T) {
	c := startCluster(t, 3)
	require.NoError(t, c.hosts[0].process.store.BeginEpoch(7, false))
	restored := disk{log: newDisk().log, state: c.hosts[0].disk.copySynced().state}
	c.ignoresInvariants = true // The history of the first epoch ends at the backup.
	for _, replaced := range c.hosts {
		replaced.restartWithDisk(restored)
	}
	c.waitUntilReady(c.hosts...)
	index := c.hosts[0].getStatus().AppliedIndex
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, true)
	}
	c.hosts[0].startProcess()
	for _, damaged := range c.hosts[1:] {
		damaged.restartWithEmptyState()
	}
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
	for _, damaged := range c.hosts[1:] {
		require.ErrorContains(t, damaged.getStatus().Refusal, "`bcr cluster vouch --subject log-epoch` copies a snapshot")
		require.ErrorContains(t, c.vouchForHost(damaged), "does not ask about its disk")
		require.NoError(t, c.vouchForSubject(damaged, bcrv1.VouchSubject_VOUCH_SUBJECT_LOG_EPOCH))
	}
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.hosts[1].getStatus().AppliedIndex, index)
	require.EqualValues(t, 7, c.hosts[1].process.store.GetEpoch())
}

func TestLateOrRepeatedVouchForGenesisFileSkipsNoRecovery(t *testing.T) {
	const genesisFile = bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE
	c := startClusterWithoutCompaction(t, 3)
	index := c.requireWrite(c.hosts[0])
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
		upgraded.isGenesisUnverified = true
	}
	for _, started := range c.hosts {
		started.startProcess()
	}
	// No fence succeeds, so only a vouch for the disk can end a recovery.
	c.intercept = func(sent envelope) bool { return sent.message.GetProbe().GetFenceTerm() != 0 }
	c.runFor(5 * time.Second)
	first, second := c.hosts[0], c.hosts[1]
	require.ErrorContains(t, second.getStatus().Refusal, "--subject genesis-file")
	require.ErrorContains(t, c.vouchForHost(first), "does not ask about its disk")
	require.ErrorContains(t, c.vouchForSubject(first, bcrv1.VouchSubject_VOUCH_SUBJECT_LOG_EPOCH), "does not ask about")
	require.NoError(t, c.vouchForSubject(first, genesisFile))
	c.runFor(time.Second)

	require.NoError(t, c.vouchForSubject(first, genesisFile))
	require.ErrorContains(t, c.vouchForSubject(second, genesisFile), "does not ask about", "the first replica has supplied the membership")
	c.runFor(time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))

	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(second), index)
}
