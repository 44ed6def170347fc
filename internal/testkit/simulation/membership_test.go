package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// removeVoter removes and stops target, and returns once no leader counts it.
func (c *cluster) removeVoter(proposer, target *host) {
	require.NoError(c.t, c.waitForAnswer(c.changeMembership(proposer, core.MembershipChange{Member: core.Member{ID: target.id}, Remove: true})))
	target.killProcess()
	c.runFor(2 * time.Second)
	c.requireWrite(proposer)
}

func (c *cluster) handOverLeadership(successor *host) {
	c.waitUntil("the successor leads", func() bool {
		successor.process.postEvent(func() { successor.process.core.RequestHandover(successor.id) })
		c.runFor(100 * time.Millisecond)
		return successor.isLeader() && successor.isReady()
	})
}

func encodeMessage(t *testing.T, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func TestEditedInitialMembersDoNotChangeVoters(t *testing.T) {
	for name, restartTarget := range map[string]func(*cluster){
		"empty disk":  func(c *cluster) { c.hosts[0].restartWithDisk(newDisk()) },
		"empty log":   func(c *cluster) { c.hosts[0].restartWithDisk(disk{log: newDisk().log, state: c.hosts[0].disk.state}) },
		"empty state": func(c *cluster) { c.hosts[0].restartWithEmptyState() },
		"power loss before the first state sync": func(c *cluster) {
			for _, stopped := range c.hosts {
				stopped.cutPower()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, listedCount := range []int{1, 3} {
				c := startCluster(t, 5)
				c.initialMembers = c.initialMembers[:listedCount]
				restartTarget(c)
				c.startHosts()
				require.Equal(t, []uint64{1, 2, 3, 4, 5}, c.hosts[0].getStatus().Membership.GetVoters())
			}
		})
	}
}

func TestFirstStartRequiresEqualInitialMembers(t *testing.T) {
	c := newCluster(t, 1, 5)
	for _, started := range c.hosts[3:] {
		started.startProcess()
	}
	c.hosts[2].startProcess()
	c.initialMembers = c.initialMembers[:3]
	c.hosts[0].startProcess()
	c.hosts[1].startProcess()
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
	require.ErrorContains(t, c.hosts[0].getStatus().Refusal, "differ in replicas")
}

func TestEmptyInitialMembersStartNoClusterBesideAddedVoter(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := startCluster(t, 3)
		added := c.addVoter(c.hosts[0])
		added.sendDelay = 100 * time.Millisecond
		if isRestarted {
			added.restartWithDisk(added.disk)
		}
		c.partitionNetwork(added) // Its connections take longer than those among the others.
		c.discoveringUntil = c.now + 2*electionTimeout
		c.scheduleEvent(electionTimeout, c.healNetwork)
		for _, wiped := range c.hosts[:3] {
			wiped.restartWithDisk(newDisk())
		}
		c.runFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(c.hosts[:3], (*host).hasStartedRaft))
	}
}

func TestEmptyDiskFindsAddedVotersThatAreRecovering(t *testing.T) {
	c := startCluster(t, 3)
	wiped := c.hosts[2]
	for _, replaced := range c.hosts[:2] {
		c.addVoter(wiped)
		c.removeVoter(wiped, replaced)
	}
	for _, stopped := range c.hosts {
		stopped.cutPower()
	}
	c.runFor(time.Second)
	wiped.disk = newDisk()
	for _, started := range c.hosts[2:] {
		started.startProcess()
	}
	c.waitUntilReady(c.hosts[2:]...)
}

func TestNonMemberChangesNeitherLogNorTerm(t *testing.T) {
	for _, sender := range []string{"removed", "removed, to a follower without a quorum", "never added"} {
		t.Run(sender, func(t *testing.T) {
			c := startCluster(t, 4)
			outsider := c.hosts[3]
			c.removeVoter(c.hosts[0], outsider)
			leader, followers := c.getRoles()
			receivers, term, command := c.hosts[:3], leader.getStatus().Term, c.workload.createTransfer()
			if sender == "never added" {
				outsider = c.addHost()
			} else if sender != "removed" {
				receivers = followers[:1]
				c.partitionNetwork(receivers...)
				c.runFor(2 * time.Second)
			}
			payload := encodeMessage(t, &pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Command{Command: command}})
			for _, receiver := range receivers {
				heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &outsider.id, To: &receiver.id, Term: new(term + 1)}
				for _, message := range []*pb.Message{
					{Body: &pb.Message_Forward{Forward: &pb.Forward{Term: term, Queue: pb.Queue_QUEUE_NORMAL, Payloads: [][]byte{payload}}}},
					{Body: &pb.Message_HandoverRequest{HandoverRequest: &pb.HandoverRequest{}}},
					{Body: &pb.Message_Probe{Probe: &pb.Probe{FenceTerm: term + 1}}},
					{Body: &pb.Message_Raft{Raft: encodeMessage(t, heartbeat)}},
				} {
					c.deliverEnvelope(envelope{direction: direction{from: outsider.id, to: receiver.id}, message: message})
					c.runFor(100 * time.Millisecond)
					require.Equal(t, term, receiver.getStatus().Term, "%v", message)
					require.NotContains(t, c.commandIndexes, string(command))
				}
			}
		})
	}
}

func TestRecoveryIgnoresRemovedReplica(t *testing.T) {
	c := startCluster(t, 4)
	target, removed := c.hosts[0], c.hosts[3]
	c.removeVoter(target, removed)
	term := target.getStatus().Term
	c.intercept = func(sent envelope) bool {
		if probe := sent.message.GetProbe(); probe != nil {
			reply := &pb.ProbeReply{
				Probe: probe, Complete: true, Epoch: 1, Term: term + 1, Last: &pb.EntryID{Term: term + 1, Index: 1000}, CommitIndex: 1000,
				VoterSets: []*pb.VoterSet{{Ids: []uint64{removed.id}}}, Members: []*pb.Member{{Id: target.id}, {Id: removed.id}},
			}
			c.deliverEnvelope(envelope{direction: direction{from: removed.id, to: target.id}, message: &pb.Message{Body: &pb.Message_ProbeReply{ProbeReply: reply}}})
		}
		require.False(t, sent.to == removed.id && sent.message.GetFetch() != nil)
		return false
	}
	target.restartWithDisk(target.disk)
	c.waitUntilReady(target)
	require.Len(t, target.getStatus().Membership.GetVoters(), 3)
}

func TestReturningFollowerAcceptsLeaderThatItDoesNotKnow(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	returning := followers[0]
	c.partitionNetwork(returning)
	added := c.addVoter(leader)
	c.addVoter(leader)
	c.removeVoter(added, leader)
	c.removeVoter(added, followers[1])
	c.healNetwork()
	c.waitUntilReady(returning)
	c.requireWrite(returning)
}

func TestReturningFollowerFindsLeaderThatWasAddedAgainAtAnotherAddress(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	returning, moved := followers[0], followers[1]
	c.partitionNetwork(returning)
	c.removeVoter(leader, moved)
	moved.restartWithDisk(newDisk())
	member := core.Member{ID: moved.id, PeerAddress: "moved:1"}
	for _, member.Learner = range []bool{true, false} {
		require.NoError(t, c.waitForAnswer(c.changeMembership(leader, core.MembershipChange{Member: member})))
		c.waitUntilReady(moved)
	}
	c.handOverLeadership(moved)
	c.healNetwork()
	c.intercept = func(sent envelope) bool {
		address, isConfigured := returning.process.addresses[moved.id]
		return sent.direction == direction{from: returning.id, to: moved.id} && isConfigured && address != member.PeerAddress
	}
	c.waitUntilReady(returning)
	c.requireWrite(returning)
}

func TestReturningFollowerAcceptsLeaderThatWasRemovedAndAddedAgain(t *testing.T) {
	c := startCluster(t, 4)
	leader, followers := c.getRoles()
	returning, readded := followers[0], followers[1]
	c.removeVoter(leader, readded)
	c.partitionNetwork(returning)
	c.addHostAsVoter(leader, readded)
	c.handOverLeadership(readded)
	c.runFor(time.Second)
	c.healNetwork()
	c.waitUntilReady(returning)
	require.True(t, readded.isLeader())
}

func TestOneMarkerOfStoppedVoterPreventsFirstStart(t *testing.T) {
	c := startCluster(t, 3)
	added := c.addVoter(c.hosts[0])
	added.stopProcess()
	c.hosts[1].knownMemberIDs = c.hosts[0].getStatus().Membership.GetVoters()
	for _, wiped := range c.hosts[:3] {
		wiped.restartWithDisk(newDisk())
	}
	c.runFor(5 * time.Second)
	for _, wiped := range c.hosts[:3] {
		require.ErrorContains(t, wiped.getStatus().Refusal, "the replicas [4] may hold the registry")
	}
	added.startProcess()
	c.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.hosts, (*host).hasStartedRaft))
}

func TestRemovedReplicaCannotFetchTheLog(t *testing.T) {
	c := startCluster(t, 4)
	removed, unknown := c.hosts[3], c.addHost()
	c.removeVoter(c.hosts[0], removed)
	var receiverIDs []uint64
	c.intercept = func(sent envelope) bool {
		if sent.message.GetFetchReply() != nil {
			receiverIDs = append(receiverIDs, sent.to)
		}
		return false
	}
	for _, sender := range []*host{removed, unknown} {
		c.deliverEnvelope(envelope{direction: direction{from: sender.id, to: 1}, message: &pb.Message{Body: &pb.Message_Fetch{Fetch: &pb.Fetch{}}}})
	}
	c.runFor(time.Second)
	require.Equal(t, []uint64{unknown.id}, receiverIDs)
}

func TestSoleVoterOfAShrunkClusterDistrustsItsDisk(t *testing.T) {
	c := startCluster(t, 3)
	sole := c.hosts[0]
	c.handOverLeadership(sole)
	c.removeVoter(sole, c.hosts[2])
	c.removeVoter(sole, c.hosts[1])
	oldDisk := sole.disk.copySynced()
	c.initialMembers = c.initialMembers[:1] // The genesis file may be edited.
	sole.restartWithDisk(sole.disk)
	c.runFor(5 * time.Second)
	require.ErrorContains(t, sole.getStatus().Refusal, "bcr cluster vouch")
	require.NoError(t, c.vouchForHost(sole))
	c.waitUntilReady(sole)

	added := []*host{c.addVoter(sole), c.addVoter(sole)}
	index := c.requireWrite(sole)
	sole.restartWithDisk(oldDisk)
	c.waitUntilReady(sole, added[0], added[1])
	require.Greater(t, c.requireWrite(sole), index)
}

func TestReplicaThatMissedItsRemovalLearnsOfIt(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	c.partitionNetwork(followers[0])
	require.NoError(t, c.waitForAnswer(c.changeMembership(leader, core.MembershipChange{Member: core.Member{ID: followers[0].id}, Remove: true})))
	c.runFor(2 * time.Second)
	c.healNetwork()
	c.runFor(2 * time.Second)
	require.ErrorContains(t, followers[0].getStatus().Refusal, "was removed")
}

func TestCheckLogFailsWhileRecoveryWaitsForVoters(t *testing.T) {
	c := startCluster(t, 3)
	c.hosts[1].cutPower()
	c.hosts[0].restartWithDisk(newDisk())
	c.runFor(time.Second)
	require.ErrorContains(t, c.hosts[0].getStatus().CheckLog(), "needs replies from 2 other voters")
}

func TestCheckLogFailsWhileSnapshotsKeepFailing(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	receiver := followers[0]
	c.partitionNetwork(receiver)
	c.runFor(15 * time.Second) // The log is compacted.
	receiver.truncatesSnapshots = true
	c.healNetwork()
	c.waitUntil("the second snapshot is opened", func() bool { return receiver.receivedSnapshotCount == 2 })
	require.NoError(t, receiver.getStatus().CheckLog())
	c.waitUntil("the fourth snapshot is opened", func() bool { return receiver.receivedSnapshotCount == 4 })
	require.ErrorContains(t, receiver.getStatus().CheckLog(), "3 consecutive snapshots failed")

	c.waitUntil("the fifth snapshot is opened", func() bool { return receiver.receivedSnapshotCount == 5 })
	receiver.truncatesSnapshots = false
	c.waitUntil("the sixth snapshot is opened", func() bool { return receiver.receivedSnapshotCount == 6 })
	receiver.applyStalledUntil = c.now + 2*time.Second
	c.runFor(time.Second)
	require.False(t, receiver.hasStartedRaft())
	require.NoError(t, receiver.getStatus().CheckLog(), "this snapshot has outlasted the failed ones")
	c.waitUntilReady(receiver)
	require.NoError(t, receiver.getStatus().CheckLog())
}

func TestCheckLogFailsOnceTheLongestFetchHasTimedOut(t *testing.T) {
	c := startCluster(t, 3)
	receiver := c.hosts[0]
	c.intercept = func(sent envelope) bool { return sent.message.GetFetchReply() != nil }
	receiver.restartWithDisk(newDisk())
	c.runFor(100 * time.Second)
	require.NoError(t, receiver.getStatus().CheckLog(), "the reply to the longest fetch may still arrive")
	c.runFor(50 * time.Second)
	require.ErrorContains(t, receiver.getStatus().CheckLog(), "the link is slow or loses messages")

	c.intercept = nil
	c.runFor(70 * time.Second)
	c.waitUntilReady(receiver)
	require.NoError(t, receiver.getStatus().CheckLog())
}
