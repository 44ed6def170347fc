package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// Expected to fail: empty replicas should not start a registry while a stopped voter holds the data. The test passes while they do
// if none has a marker of that voter.
func TestKnownIssueEmptyInitialMembersWithoutMarkersStartClusterBesideStoppedVoter(t *testing.T) {
	c := startCluster(t, 3)
	c.addVoter(c.hosts[0]).stopProcess()
	c.ignoresInvariants = true
	for _, wiped := range c.hosts[:3] {
		wiped.restartWithDisk(newDisk())
	}
	c.waitUntilReady(c.hosts[:3]...)
	require.Len(t, c.hosts[0].getStatus().Membership.GetVoters(), 3)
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

// Expected to fail: the challenge clock should run while writes commit. The test passes while it stops if every fsync takes 500 ms.
func TestKnownIssueSlowFsyncStopsChallengeClock(t *testing.T) {
	c := startCluster(t, 5)
	require.Greater(t, c.measureClockRate(), 0.95)
	c.logWriteDelay = 500 * time.Millisecond
	require.Less(t, c.measureClockRate(), 0.5)
	c.requireWrite(c.hosts[0])
}

// Expected to fail: the cluster should recover while each entry has an intact copy. The test passes while three damaged logs do
// not refill each other.
func TestKnownIssueDamagedLogsDoNotRefillEachOther(t *testing.T) {
	c, holders, _, _ := writeThroughThreeOfFive(t, 80, func(c *cluster) { c.stateSyncDelay = time.Hour }) // A synced state would cover a damaged record.
	for position, damaged := range holders {
		names, err := damaged.disk.log.List("/log")
		require.NoError(t, err)
		slices.Sort(names)
		damaged.damageRecord(names[len(names)-2-position%2], bytes.LastIndex)
	}
	c.startHostsExcept(nil)
	c.runFor(20 * time.Second)
	for _, damaged := range holders {
		require.ErrorContains(t, damaged.getStatus().Refusal, "its own log is empty or damaged")
	}
}
