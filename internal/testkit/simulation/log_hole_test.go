package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// damageOlderRecord flips a bit in a frame of the segment before the last of a stopped replica's log.
func (h *host) damageOlderRecord() {
	names, err := h.disk.log.List("/log")
	require.NoError(h.cluster.t, err)
	slices.Sort(names)
	h.damageRecord(names[len(names)-2], bytes.LastIndex)
	log, _ := h.openLog()
	require.False(h.cluster.t, log.Complete)
}

func TestLogsWithDamagedOlderRecordsAreRefilledFromAnIntactOne(t *testing.T) {
	for _, uptime := range []time.Duration{3 * time.Second, 15 * time.Second} { // The second log is compacted.
		for _, losesStates := range []bool{false, true} {
			c := startCluster(t, 5)
			c.runFor(uptime)
			for range 10 {
				c.requireWrite(c.hosts[0])
			}
			c.runFor(200 * time.Millisecond)
			leader, followers := c.getRoles()
			damaged := []*host{leader, followers[0], followers[1]}
			c.partitionNetwork(damaged...)
			index := c.requireWrite(leader) // Only the damaged logs have this entry.
			for _, stopped := range c.hosts {
				stopped.cutPower()
			}
			c.healNetwork()
			for _, target := range damaged {
				if target.damageOlderRecord(); losesStates {
					target.disk.state = newDisk().state
				}
			}
			for range 2 { // The later starts find the records of an empty log after the damaged ones.
				for _, target := range damaged {
					target.restartWithDisk(target.disk)
				}
				c.runFor(time.Second)
			}
			c.startHosts()
			require.Greater(t, c.requireWrite(followers[2]), index)
		}
	}
}

func findLastButOne(data, marker []byte) int {
	return bytes.LastIndex(data[:bytes.LastIndex(data, marker)], marker)
}

func TestLastCopyOfAnEntryIsKeptIfOnlyUncommittedEntriesCanRefillItsLog(t *testing.T) {
	for _, refillDelay := range []time.Duration{0, 5 * time.Second} {
		c := startCluster(t, 5)
		c.runFor(3 * time.Second)
		leader, followers := c.getRoles()
		c.intercept = func(sent envelope) bool { return sent.to == leader.id && sent.message.GetRaft() != nil }
		c.runFor(150 * time.Millisecond) // Every log gets a tick, and none learns of its commit.
		c.intercept = nil
		c.partitionNetwork(leader, followers[0], followers[1])
		index := c.requireWrite(leader)
		for _, stopped := range c.hosts {
			stopped.cutPower()
		}
		c.healNetwork()
		c.discoveringUntil = c.now + 2*electionTimeout // The damaged log then has every reply when it decides.
		leader.damageLastRecord()
		followers[0].damageLastRecord()
		names, err := followers[1].disk.log.List("/log")
		require.NoError(t, err)
		followers[1].damageRecord(slices.Max(names), findLastButOne)
		c.intercept = func(sent envelope) bool { return sent.from == followers[1].id && sent.message.GetFetch() != nil }
		c.startHostsExcept(nil)
		c.runFor(refillDelay)
		c.intercept = nil
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(leader), index)
	}
}

func TestStaleLogThatLacksACommittedEntryDoesNotProlongARefill(t *testing.T) {
	c := startCluster(t, 5)
	c.runFor(3 * time.Second)
	leader, followers := c.getRoles()
	damaged, majority := followers[0], followers[1:]
	c.partitionNetwork(leader, damaged)
	for range 15 {
		c.proposeTransfer(leader)
		c.runFor(10 * time.Millisecond)
	}
	c.waitUntil("the majority has a leader", func() bool { return slices.ContainsFunc(majority, (*host).isLeader) })
	index := c.requireWrite(majority[slices.IndexFunc(majority, (*host).isLeader)])
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.healNetwork()
	majority[0].appendTornRecord()
	names, err := damaged.disk.log.List("/log")
	require.NoError(t, err)
	damaged.damageRecord(slices.Max(names), findLastButOne)
	log, _ := damaged.openLog()
	require.Greater(t, log.TakeSuffix().GetRefillIndex(), index)
	c.discoveringUntil = c.now + 2*electionTimeout // The damaged log then has every reply when it decides.
	c.startHosts()
	require.Greater(t, c.requireWrite(damaged), index)
}

func TestLogsThatLostARecordNearTheirEndAreRefilledWithUncommittedEntries(t *testing.T) {
	for _, lastWriteCount := range []int{0, 1} {
		c := startCluster(t, 5)
		c.runFor(3 * time.Second)
		leader, followers := c.getRoles()
		damaged := []*host{leader, followers[0], followers[1]}
		c.intercept = func(sent envelope) bool { return sent.to == leader.id && sent.message.GetRaft() != nil }
		index := uint64(leader.getStatus().CommitIndex)
		c.runFor(300 * time.Millisecond) // Every log gets the ticks, and none of them commits.
		c.partitionNetwork(damaged...)
		for range lastWriteCount {
			c.proposeTransfer(leader)
			c.runFor(10 * time.Millisecond)
		}
		for _, stopped := range c.hosts {
			stopped.cutPower()
		}
		c.healNetwork()
		c.intercept = nil
		for _, target := range damaged {
			names, err := target.disk.log.List("/log")
			require.NoError(t, err)
			target.damageRecord(slices.Max(names), findLastButOne)
			log, _ := target.openLog()
			require.False(t, log.Complete)
			require.Greater(t, log.TakeSuffix().GetRefillIndex(), index)
		}
		c.startHosts()
		require.Greater(t, c.requireWrite(followers[2]), index)
	}
}

// writeThroughThreeOfFive commits entryCount entries that only holders have, and cuts the power of every host. oldDisk is an earlier one of holders[0].
func writeThroughThreeOfFive(t *testing.T, entryCount int, edits ...func(*cluster)) (c *cluster, holders []*host, oldDisk disk, index uint64) {
	c = startCluster(t, 5)
	c.runFor(3 * time.Second)
	for range 10 {
		c.requireWrite(c.hosts[0])
	}
	c.runFor(200 * time.Millisecond)
	leader, followers := c.getRoles()
	holders, oldDisk = []*host{followers[0], followers[1], leader}, followers[0].disk.copySynced()
	c.partitionNetwork(holders...)
	for _, edit := range edits {
		edit(c)
	}
	for range entryCount {
		index = c.requireWrite(leader)
	}
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.healNetwork()
	c.discoveringUntil = c.now + 2*electionTimeout // A damaged log then has every reply when it decides.
	return c, holders, oldDisk, index
}

func (c *cluster) startHostsExcept(late *host) {
	for _, started := range c.listHostsExcept(late) {
		started.startProcess()
	}
}

func TestDamagedOlderRecordBesideAnOldDiskLosesNoEntry(t *testing.T) {
	c, holders, oldDisk, index := writeThroughThreeOfFive(t, 1)
	holders[0].disk = oldDisk
	holders[1].damageOlderRecord()
	c.startHostsExcept(holders[2])
	c.waitUntilReady(holders[:2]...)
	require.Greater(t, c.requireWrite(holders[0]), index)
}

func TestLogThatCannotBeRefilledWaitsForEveryVoterIfItWasTheNewest(t *testing.T) {
	c, holders, oldDisk, index := writeThroughThreeOfFive(t, 80) // They fill more than one segment.
	holders[0].disk = oldDisk
	holders[1].damageOlderRecord()
	c.startHostsExcept(holders[2])
	c.runFor(5 * time.Second)
	require.ErrorContains(t, holders[1].getStatus().Refusal, "start every voter")
	holders[2].startProcess()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(holders[0]), index)
}

func TestDamagedLastRecordsAreNoWitnessesBeforeAnotherLogIsRefilled(t *testing.T) {
	c, holders, _, index := writeThroughThreeOfFive(t, 1)
	holders[0].damageLastRecord()
	holders[1].damageLastRecord()
	holders[2].damageOlderRecord()
	c.intercept = func(sent envelope) bool { return sent.from == holders[2].id && sent.message.GetFetch() != nil }
	c.startHostsExcept(nil)
	c.runFor(5 * time.Second)
	c.intercept = nil
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(holders[0]), index)
}

func TestLogThatLostItsEndDistrustsRecoveringWitnesses(t *testing.T) {
	for _, findMarker := range []func(data, marker []byte) int{bytes.LastIndex, bytes.Index} { // The first marker is in the segment's header.
		c, holders, oldDisk, index := writeThroughThreeOfFive(t, 1)
		holders[0].disk = oldDisk
		names, err := holders[1].disk.log.List("/log")
		require.NoError(t, err)
		holders[1].damageRecord(slices.Max(names), findMarker)
		c.startHostsExcept(holders[2])
		for range 2 { // The second start finds intact records after the damage.
			c.runFor(5 * time.Second)
			require.ErrorContains(t, holders[1].getStatus().Refusal, "start every voter")
			holders[1].restartWithDisk(holders[1].disk)
		}
		holders[2].startProcess()
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(holders[0]), index)
	}
}

func TestLogThatLostItsEndRecoversFromARunningMajority(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	index := c.requireWrite(leader)
	followers[0].cutPower()
	leader.cutPower()
	leader.damageLastRecord()
	leader.startProcess()
	c.waitUntilReady(leader)
	require.Greater(t, c.requireWrite(leader), index)
}

func TestOneVouchEndsTheWaitOfATornLogForALostVoter(t *testing.T) {
	c := startCluster(t, 5)
	index := c.requireWrite(c.hosts[0])
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.hosts[0].appendTornRecord()
	c.startHostsExcept(c.hosts[4])
	c.runFor(time.Second)
	require.NoError(t, c.vouchForHost(c.hosts[0]))
	c.waitUntilReady(c.hosts[:4]...)
	require.Greater(t, c.requireWrite(c.hosts[0]), index)
}

func TestNoReplicaProceedsBelowTheCommitIndexOfADamagedLog(t *testing.T) {
	c, holders, oldDisk, _ := writeThroughThreeOfFive(t, 40)
	holders[0].disk = oldDisk
	holders[1].disk = newDisk()
	holders[2].damageOlderRecord()
	holders[2].disk.state = newDisk().state
	c.startHostsExcept(nil)
	c.runFor(10 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
	require.ErrorContains(t, holders[2].getStatus().Refusal, "was committed")
}

func (c *cluster) startWithVouch(hosts []*host) {
	for _, started := range hosts {
		started.startProcess()
		c.runFor(10 * time.Millisecond)
		require.NoError(c.t, c.vouchForHost(started))
	}
	c.waitUntilReady(hosts...)
}

func TestOthersWaitForADamagedLogWhoseStateHasTheLastCopy(t *testing.T) {
	c, holders, oldDisk, index := writeThroughThreeOfFive(t, 1)
	c.startWithVouch(holders)
	c.runFor(3 * time.Second)
	require.NoError(t, holders[2].process.store.Sync())
	for _, stopped := range holders {
		stopped.cutPower()
	}
	holders[0].disk, holders[1].disk = oldDisk, oldDisk.copySynced()
	holders[1].appendTornRecord() // It has lost its last records, and knows it.
	names, err := holders[2].disk.log.List("/log")
	require.NoError(t, err)
	holders[2].damageRecord(slices.Max(names), bytes.Index)
	c.discoveringUntil = c.now + 5*time.Second // Only the damaged log waits for that.
	c.startHosts()
	require.Greater(t, c.requireWrite(holders[0]), index)
}

func TestDamagedLogFollowsReplicasThatGaveUpItsEntries(t *testing.T) {
	c, holders, oldDisk, index := writeThroughThreeOfFive(t, 1)
	c.startWithVouch(holders) // The intact replicas miss this term.
	for range 400 {
		index = c.requireWrite(holders[0])
	}
	for _, stopped := range holders {
		stopped.cutPower()
	}
	c.ignoresInvariants = true
	damaged := holders[2]
	acknowledged, _ := damaged.openLog()
	holders[0].disk, holders[1].disk, damaged.disk.state = oldDisk, newDisk(), newDisk().state
	damaged.damageOlderRecord()
	c.startHostsExcept(nil)
	c.runFor(3 * time.Second)
	intact := slices.DeleteFunc(slices.Clone(c.hosts), func(other *host) bool { return other == damaged || other == holders[1] })
	for _, vouched := range intact {
		require.NoError(t, c.vouchForHost(vouched))
	}
	c.waitUntilReady(c.hosts...)
	require.Less(t, c.requireWrite(damaged), index)
	require.Greater(t, damaged.getStatus().AppliedTerm, acknowledged.GetLast().Term)
}

func TestHolderThatMissedAVouchKeepsNoEntryThatItGaveUp(t *testing.T) {
	for _, lostCount := range []int{1, 100} { // The last holder's commit index stays above the cluster's.
		c, holders, oldDisk, _ := writeThroughThreeOfFive(t, lostCount)
		c.startWithVouch(holders) // The others miss this term.
		for range lostCount {
			c.requireWrite(holders[0])
		}
		c.runFor(time.Second)
		for _, stopped := range holders {
			stopped.cutPower()
		}
		c.ignoresInvariants, holders[0].disk = true, oldDisk
		vouched := slices.DeleteFunc(slices.Clone(c.hosts), func(other *host) bool { return slices.Contains(holders[1:], other) })
		c.startWithVouch(vouched)
		index := c.requireWrite(holders[0])
		holders[2].startProcess()
		c.runFor(3 * time.Second)
		require.ErrorContains(t, holders[2].getStatus().Refusal, "move its data directory away")
		holders[1].restartWithDisk(newDisk())
		c.waitUntilReady(holders[1])
		require.Greater(t, c.requireWrite(holders[1]), index)
	}
}

func TestDamagedLogsAreRefilledIfAWitnessIsTornDuringTheirFence(t *testing.T) {
	c, holders, _, index := writeThroughThreeOfFive(t, 0)
	damaged, torn := holders[:2], holders[2]
	for _, target := range damaged {
		target.damageOlderRecord()
	}
	c.intercept = func(sent envelope) bool { return sent.message.GetProbe().GetFenceTerm() != 0 }
	c.startHostsExcept(nil)
	c.runFor(2 * time.Second)
	torn.cutPower()
	torn.appendTornRecord()
	torn.startProcess()
	c.intercept = nil
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(torn), index)
}
