package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

// maxSuspensionDelay is the time from the loss of a minority until a restart needs none of it, an election included.
const maxSuspensionDelay = 3 * time.Second

func (h *host) getSuspendedID() uint64 { return h.getStatus().Membership.GetSuspendedID() }

func (c *cluster) waitForSuspension(leader *host) (suspended *host) {
	c.t.Helper()
	c.waitUntil("a voter is suspended", func() bool { return leader.getSuspendedID() != 0 })
	return c.getHost(leader.getSuspendedID())
}

// startSuspendedCluster returns five replicas, of which the two absent ones are partitioned from the rest. absent[0] is suspended.
func startSuspendedCluster(t *testing.T) (c *cluster, leader *host, followers, absent []*host) {
	c = startCluster(t, 5)
	leader, followers = c.getRoles()
	c.partitionNetwork(followers[2:]...)
	suspended := c.waitForSuspension(leader)
	c.runFor(500 * time.Millisecond)
	return c, leader, followers[:2], append([]*host{suspended}, c.listHostsExcept(leader, followers[0], followers[1], suspended)...)
}

// withholdChangeCommit keeps receivers from learning that the next change of the voters of Raft has committed.
func (c *cluster) withholdChangeCommit(receivers ...*host) {
	var changeIndex uint64
	c.intercept = func(sent envelope) bool {
		message := decodeRaftMessage(c.t, sent)
		for _, entry := range message.GetEntries() {
			if entry.GetType() == raftpb.EntryConfChangeV2 && entry.GetIndex() > message.GetCommit() && changeIndex == 0 {
				changeIndex = entry.GetIndex()
			}
		}
		return changeIndex != 0 && message.GetCommit() >= changeIndex && message.GetTerm() == c.getHost(sent.to).getStatus().Term &&
			slices.Contains(receivers, c.getHost(sent.to))
	}
}

func TestBareMajoritySurvivesARestartWithAnyDisk(t *testing.T) {
	for _, voterCount := range []int{3, 5, 7} {
		runOnEachSeed(t, voterCount, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
			shuffled := slices.Clone(c.hosts)
			c.random.Shuffle(voterCount, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			absent, remaining, oldDisks := shuffled[:voterCount/2], shuffled[voterCount/2:], map[*host]disk{}
			for _, copied := range remaining {
				oldDisks[copied] = copied.disk.copySynced()
			}
			for _, lost := range absent {
				lost.cutPower()
			}
			c.runFor(maxSuspensionDelay)
			for position, restarted := range remaining {
				index := c.requireWrite(restarted)
				restarted.cutPower()
				restarted.restartWithDisk(drawElement(&c.scheduler, restarted.disk, oldDisks[restarted], newDisk()))
				longest, _ := c.measureWriteGap(remaining[(position+1)%len(remaining)], 2*time.Second)
				require.Less(t, longest, 2*time.Second)
				c.waitUntilReady(remaining...)
				require.Greater(t, c.requireWrite(restarted), index)
			}
			c.startHosts()
			c.waitUntil("the suspension ends", func() bool { return absent[0].getSuspendedID() == 0 })
		})
	}
}

func TestBareMajoritySurvivesItsOwnPowerLoss(t *testing.T) {
	c, leader, followers, _ := startSuspendedCluster(t)
	index, remaining := c.requireWrite(leader), append(followers, leader)
	for _, restarted := range remaining {
		restarted.cutPower()
	}
	for _, restarted := range remaining {
		restarted.startProcess()
	}
	c.waitUntilReady(remaining...)
	require.Greater(t, c.requireWrite(leader), index)
}

func TestNoVoterIsSuspendedBesideASpareOneOrAmongAnEvenNumber(t *testing.T) {
	for voterCount, lostCount := range map[int]int{4: 1, 5: 1, 6: 2, 7: 2} {
		c := startCluster(t, voterCount)
		leader, followers := c.getRoles()
		c.partitionNetwork(followers[:lostCount]...)
		require.False(t, c.runUntil(5*time.Second, func() bool { return leader.getSuspendedID() != 0 }), "%d voters", voterCount)
	}
}

func TestVotersThatReachOnlyTheFollowersStayInTheQuorums(t *testing.T) {
	for _, isSuspendedAtFirst := range []bool{false, true} {
		c := startCluster(t, 5)
		leader, followers := c.getRoles()
		if isSuspendedAtFirst {
			c.partitionNetwork(followers[2:]...)
			c.waitForSuspension(leader)
			c.healNetwork()
		}
		c.separateHosts(leader, followers[2:]...)
		c.runFor(time.Second)
		require.False(t, c.runUntil(10*time.Second, func() bool { return leader.getSuspendedID() != 0 }))

		leader.cutPower()
		followers[0].cutPower()
		c.runFor(time.Second)
		c.waitUntilReady(followers[1:]...)
		c.requireWrite(followers[1])
	}
}

// With a suspension, the healthy follower would need the vote of the deposed leader, whose log can be longer.
func TestVotersThatTheLeaderCannotHearStayInTheQuorums(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		for _, unheard := range followers[2:] {
			c.blocked[direction{from: unheard.id, to: leader.id}] = true
		}
		c.runFor(2 * time.Second)
		require.False(t, c.runUntil(3*time.Second, func() bool { return leader.getSuspendedID() != 0 }))

		leader.sendDelay, followers[0].diskStalledUntil = 40*time.Millisecond, c.now+time.Minute
		longest, _ := c.measureWriteGap(followers[1], 2*time.Second)
		require.Less(t, longest, 2*time.Second)
	})
}

func TestLongestSilentVoterIsSuspended(t *testing.T) {
	for _, positions := range [][2]int{{0, 1}, {1, 0}} {
		c := startCluster(t, 5)
		leader, followers := c.getRoles()
		for _, position := range positions {
			followers[position].cutPower()
			c.runFor(300 * time.Millisecond)
		}
		require.Equal(t, followers[positions[0]].id, c.waitForSuspension(leader).id)
	}
}

// The outage of 30 s outlasts the retained log, so the suspended replica learns of its suspension from a snapshot.
func TestReturnOfEitherAbsentVoterEndsTheSuspensionWithoutAPause(t *testing.T) {
	for position := range 2 {
		for _, outage := range []time.Duration{0, 30 * time.Second} {
			t.Run(fmt.Sprint("absent ", position, " for ", outage), func(t *testing.T) {
				c, leader, followers, absent := startSuspendedCluster(t)
				before := leader.getStatus()
				c.runFor(outage)
				c.healNetwork()
				c.partitionNetwork(absent[1-position])
				require.True(t, c.runUntil(200*time.Millisecond, func() bool { return leader.getSuspendedID() == 0 }))
				longest, _ := c.measureWriteGap(leader, 2*time.Second)
				require.Zero(t, longest)
				require.Equal(t, before.Term, leader.getStatus().Term)
				require.Equal(t, before.Membership.Index, leader.getStatus().Membership.Index, "no seal becomes stale")
				require.Equal(t, outage > 0, absent[position].receivedSnapshotCount > 0)

				c.healNetwork()
				c.waitUntilReady(absent...)
				leader.cutPower()
				followers[0].cutPower()
				c.runFor(time.Second)
				c.requireWrite(absent[0])
			})
		}
	}
}

// An accepted limit: the running replicas cannot tell this history from one in which the absent ones committed with the restarted one.
func TestKnownIssueThreeFailuresAtOnceNeedAFourthReplica(t *testing.T) {
	c := startCluster(t, 5)
	_, followers := c.getRoles()
	for _, lost := range followers[:3] {
		lost.cutPower()
	}
	followers[0].startProcess()
	require.False(t, c.runUntil(5*time.Second, followers[0].hasStartedRaft))
	require.ErrorContains(t, followers[0].getStatus().Refusal, "needs replies from 3")

	followers[1].startProcess()
	c.waitUntilReady(followers[:2]...)
}

// An accepted limit: two witnesses would not intersect a quorum with the suspended voter.
func TestKnownIssueSuspendedVoterCompletesNoQuorum(t *testing.T) {
	for _, isLoadedFromState := range []bool{false, true} {
		c, leader, followers, absent := startSuspendedCluster(t)
		for _, restarted := range []*host{leader, followers[1]} {
			if isLoadedFromState {
				require.NoError(t, restarted.process.store.Sync())
				restarted.restartWithDisk(restarted.disk)
				c.waitUntilReady(restarted)
			}
		}
		index := c.requireWrite(leader)
		followers[0].cutPower()
		absent[1].cutPower()
		c.healNetwork()
		c.runFor(3 * time.Second)
		require.ErrorContains(t, c.waitForAnswer(c.proposeTransfer(leader)), fmt.Sprintf("replica %d is suspended, so a quorum is 3 of", absent[0].id))

		followers[0].restartWithDisk(newDisk())
		c.waitUntilReady(leader)
		require.Greater(t, c.requireWrite(leader), index)
	}
}

// requireRecoveryToWait gives target an old disk while it reaches only witnesses, which lack an entry that holders have.
func (c *cluster) requireRecoveryToWait(target *host, oldDisk disk, holders []*host) {
	c.t.Helper()
	index := c.getLastAppliedIndex()
	c.healNetwork()
	c.partitionNetwork(holders...)
	target.restartWithDisk(oldDisk)
	require.False(c.t, c.runUntil(5*time.Second, target.hasStartedRaft))
	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(c.t, c.requireWrite(target), index)
}

func TestDiskFromASuspensionNeedsThreeWitnessesAfterItsEnd(t *testing.T) {
	c, leader, followers, absent := startSuspendedCluster(t)
	oldDisk := leader.disk.copySynced()
	c.healNetwork()
	c.withholdChangeCommit(followers...) // The witnesses have the end of the suspension only as an uncommitted entry.
	c.waitUntil("the suspension ends", func() bool { return leader.getSuspendedID() == 0 })
	c.healNetwork()
	c.partitionNetwork(followers...)
	c.requireWrite(leader)
	require.NotZero(t, followers[0].getSuspendedID())
	c.requireRecoveryToWait(leader, oldDisk, absent)
}

func TestDiskFromAnEarlierSuspensionCountsNoVoterThatIsSuspendedNow(t *testing.T) {
	c, leader, followers, absent := startSuspendedCluster(t)
	target, oldDisk := followers[0], followers[0].disk.copySynced()
	c.healNetwork()
	c.waitUntil("the suspension ends", func() bool { return leader.getSuspendedID() == 0 })
	c.waitUntilReady(absent...)
	c.partitionNetwork(followers[1], absent[1])
	c.waitForSuspension(leader)
	c.runFor(500 * time.Millisecond)
	c.requireWrite(leader)
	c.requireRecoveryToWait(target, oldDisk, []*host{leader, absent[0]})
}

func TestTwoEmptyDisksDuringASuspensionNeedBothOtherVoters(t *testing.T) {
	c, leader, followers, absent := startSuspendedCluster(t)
	index := c.requireWrite(leader)
	c.healNetwork()
	c.partitionNetwork(leader)
	for _, wiped := range followers {
		wiped.restartWithDisk(newDisk())
	}
	require.False(t, c.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(followers, (*host).hasStartedRaft) }))
	c.healNetwork()
	c.partitionNetwork(absent[0])
	c.waitUntilReady(followers...)
	require.Greater(t, c.requireWrite(followers[0]), index)
}

func TestRestartNeedsThreeWitnessesUntilATickFollowsTheSuspension(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	target, absent, oldDisk := followers[0], followers[2:], followers[0].disk.copySynced()
	c.partitionNetwork(absent...)
	c.withholdChangeCommit(target)
	c.waitForSuspension(leader)

	// The target is elected by all five voters, and commits with them for as long as it has not applied the suspension.
	c.healNetwork()
	c.partitionNetwork(leader, followers[1])
	c.waitUntil("the target leads", target.isLeader)
	target.applyStalledUntil = c.now + time.Second
	c.waitUntil("the absent voters apply its entry", func() bool { return absent[0].getStatus().AppliedTerm == target.getStatus().Term })
	c.requireRecoveryToWait(target, oldDisk, absent)
}

func TestMembershipChangeEndsTheSuspensionFirst(t *testing.T) {
	for position := range 2 {
		c, leader, followers, absent := startSuspendedCluster(t)
		change := core.MembershipChange{Member: core.Member{ID: absent[position].id}, Remove: true}
		require.NoError(t, c.waitForAnswer(c.changeMembership(followers[0], change)))
		c.runFor(maxSuspensionDelay)
		require.Len(t, leader.getStatus().Membership.GetVoters(), 4)
		require.Zero(t, leader.getSuspendedID())

		followers[0].cutPower()
		require.Error(t, c.waitForAnswer(c.proposeTransfer(leader)), "two disks are no majority of four")
	}
}

func TestSuspensionResumesAfterALearnerIsAdded(t *testing.T) {
	c, leader, _, absent := startSuspendedCluster(t)
	learner := c.addHost()
	require.NoError(t, c.waitForAnswer(c.changeMembership(leader, core.MembershipChange{Member: core.Member{ID: learner.id, Learner: true}})))
	c.healNetwork()
	c.partitionNetwork(absent...)
	learner.startProcess()
	c.waitUntilReady(learner)
	require.Contains(t, []uint64{absent[0].id, absent[1].id}, c.waitForSuspension(leader).id)
}

// scheduleBareMajorities keeps changing minorities from answering, so that suspensions and their ends overlap the other faults.
func scheduleBareMajorities(c *cluster) {
	c.repeatEvent(func() time.Duration { return 2*time.Second + c.drawDuration(2*time.Second) }, func() bool {
		candidates, end := c.listHostsExcept(c.findLeader()), c.now+1300*time.Millisecond+c.drawDuration(1500*time.Millisecond)
		candidates = slices.DeleteFunc(candidates, func(candidate *host) bool { return !slices.Contains(c.membership.GetVoters(), candidate.id) })
		c.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		for _, silent := range candidates[:min(len(c.membership.GetVoters())/2, len(candidates))] {
			silent.pausedUntil = max(silent.pausedUntil, end)
		}
		return c.now < faultPhaseDuration
	})
}

func TestRandomFaultsAroundSuspensions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runSuspensionFaults(t, seed)
		})
	}
}

// runSuspensionFaults moves a partition at the moments when a suspension begins or ends, and then replaces a disk.
// Independent faults almost never line up in this way.
func runSuspensionFaults(t *testing.T, seed uint64) {
	const roundCount = 4
	c := newCluster(t, seed, []int{3, 5, 5, 7}[seed%4])
	c.getLatency = drawElement(&c.scheduler, getLANLatency, getWANLatency)
	c.diskLatency = drawElement(&c.scheduler, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
	c.readerCount = drawElement(&c.scheduler, 0, core.ReadersPerPoll)
	c.startHosts()
	c.startRandomLoad(time.Hour)
	f := &faultInjector{cluster: c, backups: map[*host]disk{}}
	for range roundCount {
		leader, others := c.getRoles()
		c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		absent, pivot := others[:len(c.hosts)/2], drawElement(&c.scheduler, leader, others[len(others)-1])
		waitForChange := func() {
			f.backups[pivot] = pivot.disk.copySynced()
			suspendedID := leader.getSuspendedID()
			if c.drawChance(0.5) {
				c.withholdChangeCommit(f.drawGroup(drawElement(&c.scheduler, others...))...)
			}
			c.runUntil(maxSuspensionDelay, func() bool { return leader.getSuspendedID() != suspendedID })
			c.runFor(c.drawDuration(drawElement(&c.scheduler, time.Microsecond, 10*c.diskLatency, 500*time.Millisecond)))
			c.healNetwork()
		}
		c.partitionNetwork(absent...)
		if waitForChange(); c.drawChance(0.5) {
			c.partitionNetwork(absent...)
			c.runFor(500 * time.Millisecond)
			c.healNetwork()
			waitForChange()
		}
		c.partitionNetwork(append(slices.Clone(absent), pivot)...)
		c.runFor(c.drawDuration(1500 * time.Millisecond))
		c.healNetwork()
		c.partitionNetwork(absent...)
		f.replaceDisk(pivot)
		c.runFor(c.drawDuration(2 * time.Second))
		f.impairHosts([]*host{drawElement(&c.scheduler, c.hosts...)}, c.drawDuration(time.Second))
		c.runFor(c.drawDuration(time.Second))
		c.healNetwork()
		c.runFor(time.Second)
		c.waitUntilReady(c.hosts...)
	}
	c.waitUntil("every voter counts again", func() bool {
		return !slices.ContainsFunc(c.hosts, func(member *host) bool { return member.getSuspendedID() != 0 })
	})
	c.checkClock()
}
