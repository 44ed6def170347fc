package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
