package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// stopWithEarlierLog stops the replica, and leaves a log with the content of format version 1: no epoch, no membership,
// and ticks of rulesVersion. Applying a tick of an earlier rules version violates an invariant.
func (h *host) stopWithEarlierLog(rulesVersion uint32, shouldSyncState bool) {
	c := h.cluster
	if shouldSyncState {
		require.NoError(c.t, h.process.store.Sync())
	}
	h.stopProcess()
	original, _ := h.openLog()
	h.disk.log = newDisk().log
	log, writer := h.openLog()
	for _, entry := range original.GetEntriesAfter(0) {
		if payload := new(pb.Payload); payload.UnmarshalVTUnsafe(entry.GetData()) == nil && payload.GetTick() != nil {
			payload.RulesVersion = rulesVersion
			entry.Data = encodeMessage(c.t, payload)
		}
	}
	log.Append(original.GetEntriesAfter(0))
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
