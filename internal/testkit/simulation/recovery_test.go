package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// decodeRaftMessage returns nil for a message that is not Raft's.
func decodeRaftMessage(t *testing.T, sent envelope) *raftpb.Message {
	if sent.message.GetRaft() == nil {
		return nil
	}
	message := &raftpb.Message{}
	require.NoError(t, proto.Unmarshal(sent.message.GetRaft(), message))
	return message
}

func (c *cluster) vouchForHost(target *host) error {
	return c.vouchForSubject(target, bcrv1.VouchSubject_VOUCH_SUBJECT_UNSPECIFIED)
}

func (c *cluster) vouchForSubject(target *host, subject bcrv1.VouchSubject) error {
	wallTime := time.Unix(1<<30, 0).Add(c.now)
	return c.waitForAnswer(c.startRequest(target, func(replica *core.Core, answer func(any, error)) { answer(nil, replica.Vouch(subject, wallTime)) }))
}

func (c *cluster) addVoter(proposer *host) *host { return c.addHostAsVoter(proposer, c.addHost()) }

func (c *cluster) addHostAsVoter(proposer, added *host) *host {
	added.startProcess()
	for _, isLearner := range []bool{true, false} {
		change := core.MembershipChange{Member: core.Member{ID: added.id, Learner: isLearner}}
		require.NoError(c.t, c.waitForAnswer(c.changeMembership(proposer, change)))
		c.waitUntilReady(added)
	}
	return added
}

func TestLeaderCannotCommitWithStaleAcknowledgement(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	target, backup := followers[0], followers[0].disk.copySynced()
	c.partitionNetwork(leader, target)
	write := c.proposeTransfer(leader)
	c.runFor(20 * time.Millisecond) // The leader now counts two of the three copies that it needs.

	c.healNetwork()
	c.partitionNetwork(leader)
	target.restartWithDisk(backup)
	c.waitUntil("the target has recovered", target.hasStartedRaft)
	c.healNetwork()
	c.partitionNetwork(leader, followers[1]) // This follower would be the third copy, in a minority.

	require.Error(t, c.waitForAnswer(write))
	c.waitUntilReady(target)
	c.requireWrite(target)
}

// startUnheardCampaign leaves hosts[0] a candidate that is one term ahead of every other replica. It returns that
// term, and the pre-vote grants of an earlier attempt, which were never delivered.
func startUnheardCampaign(c *cluster) (term uint64, staleGrants []envelope) {
	candidate := c.hosts[0]
	term = candidate.getStatus().Term + 1
	c.intercept = func(sent envelope) bool {
		switch decodeRaftMessage(c.t, sent).GetType() {
		case raftpb.MsgPreVote:
			return sent.from != candidate.id
		case raftpb.MsgPreVoteResp:
			isFirst := !slices.ContainsFunc(staleGrants, func(held envelope) bool { return held.from == sent.from })
			if isFirst {
				staleGrants = append(staleGrants, sent)
			}
			return isFirst
		}
		return true
	}
	c.waitUntil("the candidate has raised its term", func() bool { return candidate.getStatus().Term == term })
	c.runFor(10 * time.Millisecond)
	return term, staleGrants
}

func TestForgottenVoteCannotElectSecondLeader(t *testing.T) {
	c := startCluster(t, 5)
	candidate, target, lateVoter := c.hosts[0], c.hosts[1], c.hosts[2]
	backup := target.disk.copySynced()
	term, _ := startUnheardCampaign(c)

	var lateRequest envelope
	c.intercept = func(sent envelope) bool {
		switch decodeRaftMessage(t, sent).GetType() {
		case raftpb.MsgPreVote:
			return sent.from != candidate.id
		case raftpb.MsgVote:
			if sent.to == lateVoter.id {
				lateRequest = sent
			}
			return sent.to != target.id
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
			return true // The replies would reveal the candidate's term to the old leader.
		}
		return false
	}
	c.waitUntil("the target has voted", func() bool { return target.getStatus().Term == term+1 })
	c.runFor(10 * time.Millisecond)

	// The target forgets its vote and recovers from replicas that know nothing of the candidate's term.
	candidate.pausedUntil = c.now + 3*time.Second
	target.restartWithDisk(backup)
	c.waitUntil("the target has recovered", target.hasStartedRaft)
	c.healNetwork()
	c.partitionNetwork(candidate, lateVoter)
	c.deliverEnvelope(lateRequest)
	c.runFor(4 * time.Second)

	leader, _ := c.getRoles()
	require.Greater(t, leader.getStatus().Term, term+1)
}

func TestPreVoteGrantsOfEarlierTermAreIgnored(t *testing.T) {
	c := startCluster(t, 5)
	term, staleGrants := startUnheardCampaign(c)
	c.partitionNetwork(c.hosts[0])
	c.runFor(2 * time.Second)
	for _, grant := range staleGrants {
		c.deliverEnvelope(grant)
	}
	c.runFor(time.Second)
	require.Equal(t, term, c.hosts[0].getStatus().Term)
}

func TestOldDiskRegainsCommittedEntryBeforeVoting(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	target, holder, backup := followers[0], followers[1], followers[0].disk.copySynced()
	c.partitionNetwork(leader, target, holder)
	// The holder never learns that the entry is committed, so only the floor carries it to the target.
	commitIndex := leader.getStatus().CommitIndex
	c.intercept = func(sent envelope) bool {
		return statemachine.CommitIndex(decodeRaftMessage(t, sent).GetCommit()) > commitIndex
	}
	index := c.requireWrite(leader)

	leader.cutPower()
	c.healNetwork()
	target.restartWithDisk(backup)
	c.waitUntil("the target has recovered", target.hasStartedRaft)
	holder.cutPower()
	c.waitUntilReady(target)
	require.Greater(t, c.requireWrite(target), index)
}

func TestEmptyMajorityNeverStartsSecondCluster(t *testing.T) {
	c := startCluster(t, 5)
	c.partitionNetwork(c.hosts[0])
	for _, wiped := range c.hosts[1:] {
		wiped.restartWithDisk(newDisk())
	}
	c.runFor(5 * time.Second)
	c.healNetwork()
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts[1:], (*host).hasStartedRaft))
	require.ErrorContains(t, c.vouchForHost(c.hosts[1]), "empty or damaged")
}

func TestFirstElectionWaitsUntilEveryLogIsComplete(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.intercept = func(sent envelope) bool { return sent.to == 1 && sent.message.GetProbeReply() != nil }
	for _, started := range c.hosts {
		started.startProcess()
	}
	c.runFor(5 * time.Second)
	require.Nil(t, c.findLeader())
	c.healNetwork()
	c.waitUntilReady(c.hosts...)
}

func TestEmptyDisksDoNotWitnessForEachOther(t *testing.T) {
	for seed := range uint64(4) {
		checkEmptyDisksDoNotWitness(t, seed+1)
	}
}

func checkEmptyDisksDoNotWitness(t *testing.T, seed uint64) {
	c := newCluster(t, seed, 5)
	c.startHosts()
	c.runFor(15 * time.Second) // The log is compacted, so both need a snapshot.
	leader, followers := c.getRoles()
	c.partitionNetwork(leader, followers[0], followers[1])
	index := c.requireWrite(leader)

	c.healNetwork()
	c.partitionNetwork(leader)
	followers[0].restartWithDisk(newDisk())
	followers[1].restartWithDisk(newDisk())
	c.runFor(5 * time.Second)
	require.False(t, followers[0].hasStartedRaft() || followers[1].hasStartedRaft())

	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(followers[0]), index)
	// The log of a replica that was empty begins after its snapshot. If it leads, the two that missed the write need one too.
	laggingCount := 0
	if c.findLeader() != leader {
		laggingCount = 1
	}
	for target, expectedCount := range map[*host]int{leader: 0, followers[0]: 1, followers[1]: 1, followers[2]: laggingCount, followers[3]: laggingCount} {
		require.Equal(t, expectedCount, target.receivedSnapshotCount, "seed %d, replica %d", seed, target.id)
	}
}

func TestWholeClusterRestartsAfterPowerLossWithOneOldDisk(t *testing.T) {
	c := startCluster(t, 5)
	backup := c.hosts[0].disk.copySynced()
	index := c.requireWrite(c.hosts[0])
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.hosts[0].disk = backup
	c.startHosts()
	require.Greater(t, c.requireWrite(c.hosts[0]), index)
}

// syncStateAheadOfLog stalls the log writes of stalled for 2 s, and writes through writer until each has compacted
// its log beyond the last durable entry. It returns the index of the last write.
func (c *cluster) syncStateAheadOfLog(writer *host, stalled ...*host) (index uint64) {
	stallEnd := c.now + 2*time.Second
	for _, target := range stalled {
		target.logStalledUntil = stallEnd
	}
	for range 2 * (c.limits.SyncIntervalBytes + c.limits.RetainedBytes) / raftlog.GetEntrySize(c.workload.createTransfer()) {
		index = c.requireWrite(writer)
	}
	require.Less(c.t, c.now, stallEnd)
	for _, target := range stalled {
		durable, _, err := raftlog.Open(raftlog.Config{FS: target.disk.copySynced().log, Directory: "/log", Logger: c.logger})
		require.NoError(c.t, err)
		status := target.getStatus()
		require.Less(c.t, statemachine.CommitIndex(status.LogBytes), (status.AppliedIndex-statemachine.CommitIndex(durable.GetLast().Index))*statemachine.CommitIndex(raftlog.GetEntrySize(nil)))
	}
	return index
}

func TestStateAheadOfLogSurvivesPowerLossOfAllReplicas(t *testing.T) {
	// After the longer delay, the stalled writes have finished and the compacted log is on disk.
	for _, powerLossDelay := range []time.Duration{0, 2 * time.Second} {
		c := newCluster(t, 1, 5)
		disableLogRetention(c) // Nothing is retained for the stalled follower.
		c.startHosts()
		leader, followers := c.getRoles()
		index := c.syncStateAheadOfLog(followers[1], leader, followers[0])
		c.runFor(powerLossDelay)
		for _, target := range c.hosts {
			target.cutPower()
		}
		c.startHosts()
		require.Greater(t, c.requireWrite(leader), index)
	}
}

func TestVouchEndsWaitForUnreachableVoters(t *testing.T) {
	c := startCluster(t, 5)
	for _, stopped := range c.hosts[:3] {
		stopped.killProcess()
	}
	waiting := c.hosts[0]
	waiting.startProcess()
	c.runFor(5 * time.Second)
	require.ErrorContains(t, waiting.getStatus().Refusal, "needs replies from 3 other voters")

	require.NoError(t, c.vouchForHost(waiting))
	c.waitUntilReady(waiting)
	c.requireWrite(waiting)
}

func TestWrongVouchLeadsBackToRecovery(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	target, backup := followers[0], followers[0].disk.copySynced()
	c.requireWrite(target)
	c.runFor(10 * time.Millisecond)
	c.partitionNetwork(target)
	target.restartWithDisk(backup)
	require.NoError(t, c.vouchForHost(target))
	c.healNetwork()
	c.waitUntilReady(target)
}

func TestDiskWithOldMembershipRecovers(t *testing.T) {
	c := startCluster(t, 3)
	target, backup := c.hosts[0], c.hosts[0].disk.copySynced()
	for range 3 {
		c.addVoter(target)
	}
	c.runFor(time.Second)

	// The other initial replicas cover the old membership, but not the current one.
	c.partitionNetwork(c.hosts[:3]...)
	target.restartWithDisk(backup)
	c.runFor(5 * time.Second)
	require.ErrorContains(t, target.getStatus().Refusal, "[1 2 3 4 5 6]")

	// The current one suffices, although the old one can no longer be covered.
	c.hosts[2].killProcess()
	c.healNetwork()
	target.restartWithDisk(backup)
	c.waitUntilReady(target)
}

func TestRecoveryCoversVotersThatLeaderHasNotReplacedYet(t *testing.T) {
	c := startCluster(t, 5)
	added := c.addHost()
	added.startProcess()
	change := core.MembershipChange{Member: core.Member{ID: added.id, Learner: true}}
	require.NoError(t, c.waitForAnswer(c.changeMembership(c.hosts[0], change)))
	c.waitUntilReady(added)
	c.runFor(time.Second)

	// Every replica but the leader applies the promotion, so the leader still commits on three of the five.
	leader, followers := c.getRoles()
	target, holder := followers[0], followers[1]
	leader.applyStalledUntil, change.Member.Learner = c.now+time.Second, false
	require.NoError(t, c.waitForAnswer(c.changeMembership(holder, change)))
	c.runFor(20 * time.Millisecond)
	require.Len(t, added.getStatus().Membership.GetVoters(), 6)
	backup := target.disk.copySynced()
	c.partitionNetwork(leader, target, holder)
	index := c.requireWrite(holder)

	// The other three cover the six voters, and would form a majority with the target, but none has the write.
	c.healNetwork()
	c.partitionNetwork(leader, holder)
	target.restartWithDisk(backup)
	c.runFor(5 * time.Second)
	require.ErrorContains(t, target.getStatus().Refusal, "[1 2 3 4 5]")

	c.healNetwork()
	c.waitUntilReady(c.hosts...)
	require.Greater(t, c.requireWrite(target), index)
}

func TestLearnerIsNotPromotedBeforeItHasCaughtUp(t *testing.T) {
	c := startCluster(t, 3)
	absent := c.addHost()
	for _, isLearner := range []bool{true, false} {
		change := core.MembershipChange{Member: core.Member{ID: absent.id, Learner: isLearner}}
		require.NoError(t, c.waitForAnswer(c.changeMembership(c.hosts[0], change)))
	}
	require.Len(t, c.membership.Members, 4)
	require.Len(t, c.membership.GetVoters(), 3)
}

func TestNewMemberFindsClusterWithoutInitialMembers(t *testing.T) {
	c := startCluster(t, 1)
	second := c.addVoter(c.hosts[0])
	require.NoError(t, c.waitForAnswer(c.changeMembership(c.hosts[0], core.MembershipChange{Member: core.Member{ID: 1}, Remove: true})))
	c.hosts[0].killProcess()
	c.waitUntil("the second replica leads", second.isLeader)
	c.addVoter(second)
}

func TestLogIsRetainedOnlyThroughAShortOutage(t *testing.T) {
	for outage, expectedSnapshotCount := range map[time.Duration]int{25 * time.Second: 0, 45 * time.Second: 1} {
		c := newCluster(t, 1, 5)
		c.limits.MaxRetainedBytes = 1 << 20
		c.startHosts()
		leader, _ := c.getRoles()
		leader.cutPower()
		c.runFor(outage)
		leader.startProcess()
		c.waitUntilReady(leader)
		require.Equal(t, expectedSnapshotCount, c.snapshotCount, "outage of %v", outage)
	}
}

func TestLaggingFollowerInstallsSnapshotWithoutElection(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	term := leader.getStatus().Term
	c.partitionNetwork(followers[0])
	c.runFor(15 * time.Second)
	c.healNetwork()
	c.waitUntilReady(followers[0])
	c.requireWrite(followers[0])
	require.Equal(t, 1, c.snapshotCount)
	require.Equal(t, term, leader.getStatus().Term)
}

func TestEntriesAppliedWithSnapshotSurvivePowerLoss(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	lagging := followers[0]
	c.partitionNetwork(lagging)
	c.runFor(15 * time.Second)
	c.healNetwork()
	c.waitUntil("the snapshot is opened", func() bool { return c.snapshotCount == 1 })
	snapshotIndex := c.getLastAppliedIndex()
	lagging.applyStalledUntil = c.now + time.Second
	writtenIndex := c.requireWrite(leader)
	c.waitUntil("the snapshot is installed", func() bool { return lagging.getStatus().AppliedIndex >= statemachine.CommitIndex(snapshotIndex) })
	c.partitionNetwork(lagging)
	c.waitUntil("the log is durable", lagging.hasStartedRaft)
	lagging.cutPower()
	lagging.startProcess()
	require.GreaterOrEqual(t, lagging.getStatus().AppliedIndex, statemachine.CommitIndex(writtenIndex))
}
