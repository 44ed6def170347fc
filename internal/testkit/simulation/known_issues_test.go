package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// Expected to fail: empty replicas should not start a registry while a stopped voter holds the data. The test passes while they do.
func TestKnownIssueEmptyInitialMembersStartClusterWhileAddedVoterIsStopped(t *testing.T) {
	c := startCluster(t, 3)
	c.addVoter(c.hosts[0]).stopProcess()
	c.ignoresInvariants = true
	for _, wiped := range c.hosts[:3] {
		wiped.restartWithDisk(newDisk())
	}
	c.waitUntilReady(c.hosts[:3]...)
	require.Len(t, c.hosts[0].getStatus().Membership.GetVoters(), 3)
}

// Expected to fail: one intact state and three intact logs should suffice. The test passes while the replicas wait.
func TestKnownIssueRestoredRegistryWaitsIfMostStatesAreLostAtAnUpgrade(t *testing.T) {
	c := startCluster(t, 3)
	require.NoError(t, c.hosts[0].process.store.BeginEpoch(7, false))
	restored := disk{log: newDisk().log, state: c.hosts[0].disk.copySynced().state}
	c.ignoresInvariants = true // The history of the first epoch ends at the backup.
	for _, replaced := range c.hosts {
		replaced.restartWithDisk(restored)
	}
	c.waitUntilReady(c.hosts...)
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, true)
	}
	c.hosts[0].startProcess()
	for _, damaged := range c.hosts[1:] {
		damaged.restartWithEmptyState()
	}
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
	require.ErrorContains(t, c.hosts[1].getStatus().Refusal, "names no registry epoch")
}

// Expected to fail: a removed replica should be ignored. The test passes while that needs a second removal.
func TestKnownIssueAddedMemberRemovedUnderEarlierRulesIsHeard(t *testing.T) {
	for _, isRemovedAgain := range []bool{false, true} {
		c := startCluster(t, 3)
		added := c.addVoter(c.hosts[0])
		c.removeUnderEarlierRules(added)
		if isRemovedAgain {
			c.removeVoter(c.hosts[0], added)
		}
		require.Equal(t, !isRemovedAgain, c.isHeardWithoutQuorum(added, c.hosts[0]))
	}
}

// Expected to fail: the voters should remain five. The test passes while an equal edit of every genesis file changes them.
func TestKnownIssueUpgradeWithoutAnySyncedStateTrustsEquallyEditedFiles(t *testing.T) {
	c := startCluster(t, 5)
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(statemachine.RulesVersion, false)
	}
	c.initialMembers, c.ignoresInvariants = c.initialMembers[:3], true
	for _, started := range c.hosts[:3] {
		started.startProcess()
	}
	c.waitUntilReady(c.hosts[:3]...)
	require.Len(t, c.hosts[0].getStatus().Membership.GetVoters(), 3)
}

// Expected to fail: entries of v0.2.0 should not be replayed under an unverifiable genesis file. The test passes while an upgrade
// after a crash of every replica replays them without a call of Vouch.
func TestKnownIssueUpgradeAfterCrashReplaysEarlyRulesWithoutVouch(t *testing.T) {
	c := startClusterWithoutCompaction(t, 3)
	c.allowsEarlierRules = true
	c.runFor(time.Second)
	for _, upgraded := range c.hosts {
		upgraded.stopWithEarlierLog(1, false)
	}
	c.startHosts()
	c.requireWrite(c.hosts[0])
}

// measureClockRate returns the challenge clock's advance during 10 s, as a fraction of that time.
func (c *cluster) measureClockRate() float64 {
	const duration = 10 * time.Second
	c.runFor(duration) // An election after a fault ends before the measurement.
	startClock := c.getClock()
	c.runFor(duration)
	return float64(c.getClock()-startClock) / float64(duration)
}

// Expected to fail: the challenge clock runs while a majority can commit.
func TestKnownIssueNetworkDelayStopsChallengeClock(t *testing.T) {
	c := startCluster(t, 5)
	require.Greater(t, c.measureClockRate(), 0.95)
	for _, delayed := range c.hosts {
		delayed.sendDelay = 200 * time.Millisecond
	}
	require.Less(t, c.measureClockRate(), 0.05)
	leader, _ := c.getRoles()
	c.requireWrite(leader)
}

// Expected to fail: client traffic on the links between replicas does not slow the challenge clock.
func TestKnownIssueClientTrafficSlowsChallengeClock(t *testing.T) {
	const clientCount, firstClientID = 80, 1000
	c := startCluster(t, 5)
	for _, limited := range c.hosts {
		limited.sendBytesPerSecond = slowLinkBytesPerSecond
	}
	require.Greater(t, c.measureClockRate(), 0.95)

	payload := &pb.Message{Body: &pb.Message_Raft{Raft: make([]byte, 1<<20)}} // No transfer of this size ends within the test.
	for _, saturated := range c.hosts {
		for index := range uint64(clientCount) {
			saturated.enqueueMessage(envelope{direction: direction{saturated.id, firstClientID + index}, message: payload})
		}
	}
	require.Less(t, c.measureClockRate(), 0.9)
}
