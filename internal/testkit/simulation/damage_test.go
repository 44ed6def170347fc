package simulation

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
)

func (h *host) restartWithEmptyState() {
	h.restartWithDisk(disk{log: h.disk.log, state: newDisk().state})
}

// damageLastRecord flips a bit in the last frame of a stopped replica's log.
func (h *host) damageLastRecord() {
	names, err := h.disk.log.List("/log")
	require.NoError(h.cluster.t, err)
	h.damageRecord(slices.Max(names), bytes.LastIndex)
}

// damageRecord flips a bit in the frame of a segment whose marker findMarker selects, or destroys the header if it selects that.
func (h *host) damageRecord(segmentName string, findMarker func(data, marker []byte) int) {
	t := h.cluster.t
	file, err := h.disk.log.OpenReadWrite("/log/"+segmentName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	marker := data[4:12]
	offset := findMarker(data, marker)
	data[offset+len(marker)] ^= 1
	if offset == 4 {
		marker[0] ^= 1 // A header with only one damaged field is repaired.
	}
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func TestDamagedLastRecordsDoNotWitnessForEachOther(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	c.partitionNetwork(leader, followers[0], followers[1])
	index := c.requireWrite(leader)
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.healNetwork()
	followers[0].damageLastRecord()
	followers[1].damageLastRecord()
	for range 2 { // The second start finds intact records after the damaged one.
		for _, started := range followers {
			started.restartWithDisk(started.disk)
		}
		c.runFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(followers, (*host).hasStartedRaft))
	}
	require.ErrorContains(t, followers[2].getStatus().Refusal, "start every voter")
	c.startHosts()
	require.Greater(t, c.requireWrite(followers[0]), index)
}

func TestTornLastRecordsRecoverUnaided(t *testing.T) {
	for _, test := range []struct{ voterCount, tornCount, runningCount int }{{1, 1, 1}, {3, 3, 3}, {5, 5, 5}, {7, 1, 6}} {
		c := startCluster(t, test.voterCount)
		index := c.requireWrite(c.hosts[0])
		for _, stopped := range c.hosts {
			stopped.cutPower()
		}
		for _, torn := range c.hosts[:test.tornCount] {
			torn.startProcess() // It writes a record of which no peer learns.
			c.runFor(100 * time.Millisecond)
			torn.cutPower()
			torn.damageLastRecord()
		}
		c.ignoresInvariants = test.voterCount == 1 // A sole voter has applied that record.
		for _, started := range c.hosts[:test.runningCount] {
			started.startProcess()
		}
		c.waitUntilReady(c.hosts[:test.runningCount]...)
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestLostStatesAreCopiedFromTheLastIntactOne(t *testing.T) {
	for _, isIntactRestarted := range []bool{false, true} {
		c := startCluster(t, 3)
		c.addVoter(c.hosts[0])
		intact := c.addVoter(c.hosts[0])
		c.runFor(15 * time.Second) // The log is compacted.
		index := c.requireWrite(intact)
		c.partitionNetwork(intact)
		if isIntactRestarted {
			intact.restartWithDisk(intact.disk)
		}
		for _, damaged := range c.listHostsExcept(intact) {
			damaged.restartWithEmptyState()
		}
		c.runFor(time.Second)
		require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "no reachable member has an intact state")
		require.Error(t, c.vouchForHost(c.hosts[0]))
		c.healNetwork()
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(c.hosts[0]), index)
	}
}

func TestReplicaWithLostStateWitnessesForEmptyDisks(t *testing.T) {
	c := startCluster(t, 5)
	c.runFor(15 * time.Second) // The log is compacted.
	leader, followers := c.getRoles()
	c.partitionNetwork(leader, followers[0], followers[1])
	index := c.requireWrite(leader)
	leader.restartWithEmptyState()
	followers[0].restartWithDisk(newDisk())
	followers[1].restartWithDisk(newDisk())
	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(leader), index)
}

// scheduleDamage adds to the random faults an edited genesis file, lost states, and power losses that tear a record
// on every replica.
func scheduleDamage(c *cluster) {
	c.repeatEvent(func() time.Duration { return c.drawDuration(3 * time.Second) }, func() bool {
		leader := c.findLeader()
		if leader == nil || !leader.isReady() || c.now >= faultPhaseDuration {
			return c.now < faultPhaseDuration
		}
		c.initialMembers = c.initialMembers[:3]
		if target := drawElement(&c.scheduler, c.listHostsExcept(leader)...); c.drawChance(0.6) {
			target.restartWithEmptyState()
			return true
		}
		for _, torn := range c.hosts {
			torn.cutPower()
			torn.appendTornRecord()
			c.scheduleEvent(c.drawDuration(time.Second), torn.startProcess)
		}
		return true
	})
}

func (h *host) openLog() (*raftlog.Log, *raftlog.Writer) {
	c := h.cluster
	log, writer, err := raftlog.Open(raftlog.Config{FS: h.disk.log, Directory: "/log", SegmentBytes: c.limits.SegmentBytes, Logger: c.logger})
	require.NoError(c.t, err)
	return log, writer
}

func (h *host) appendTornRecord() {
	c := h.cluster
	log, writer := h.openLog()
	require.NoError(c.t, writer.Write(log.TakeRecord()))
	require.NoError(c.t, writer.Close())
	h.damageLastRecord()
}

func TestRandomFaultsWithDamage(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, scheduleDamage, disableLogRetention)
		})
	}
}

func TestRecoveryTriesAnotherSnapshotSource(t *testing.T) {
	for workingIndex := range 4 {
		c := startCluster(t, 5)
		c.runFor(15 * time.Second) // The log is compacted.
		for _, failing := range c.listHostsExcept(c.hosts[workingIndex]) {
			failing.failsSnapshots = true
		}
		c.hosts[4].restartWithDisk(newDisk())
		c.waitUntilReady(c.hosts[4])
	}
}

// The new log starts after the lost state, so it accepts no snapshot of the others' stored states, which are older.
func TestIncompleteLogAheadOfEveryStoredStateIsDiscarded(t *testing.T) {
	c := startCluster(t, 3)
	c.runFor(time.Second)
	damaged := c.hosts[0]
	index := c.requireWrite(damaged)
	require.NoError(t, damaged.process.store.Sync())
	c.partitionNetwork(damaged)
	damaged.restartWithDisk(disk{log: newDisk().log, state: damaged.disk.state})
	c.runFor(100 * time.Millisecond)
	damaged.restartWithDisk(disk{log: damaged.disk.log, state: newDisk().state})
	for _, intact := range c.hosts[1:] {
		intact.cutPower()
		intact.startProcess()
	}
	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(damaged), index)
}
