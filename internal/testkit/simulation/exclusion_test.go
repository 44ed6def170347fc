package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func (c *cluster) requestHandover(leader, successor *host) {
	request := &pb.Message{Body: &pb.Message_HandoverRequest{HandoverRequest: &pb.HandoverRequest{ReplicaId: successor.id}}}
	c.deliverEnvelope(envelope{direction: direction{from: successor.id, to: leader.id}, message: request})
}

func TestForgottenVoteElectsNoCandidateThatLacksALaterWrite(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		candidate, target, lateVoter := followers[0], followers[1], followers[2]
		term, backup := leader.getStatus().Term, target.disk.copySynced()
		var lateRequest envelope
		isHidden := map[uint64]bool{candidate.id: true, target.id: true}
		c.intercept = func(sent envelope) bool {
			kind := decodeRaftMessage(t, sent).GetType()
			if kind == raftpb.MsgVote && sent.to == lateVoter.id {
				lateRequest = sent
			}
			isLateVote := sent.from == lateVoter.id && kind == raftpb.MsgVoteResp
			return isHidden[sent.from] != isHidden[sent.to] && !isLateVote || kind == raftpb.MsgApp && sent.to == lateVoter.id
		}
		c.runFor(10 * time.Millisecond)
		timeoutNow := encodeMessage(t, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader.id, To: &candidate.id, Term: &term})
		c.deliverEnvelope(envelope{direction: direction{from: leader.id, to: candidate.id}, message: &pb.Message{Body: &pb.Message_Raft{Raft: timeoutNow}}})
		c.waitUntil("the target has voted", func() bool { return target.getStatus().Term == term+1 })
		c.runFor(10 * time.Millisecond)

		const suspension = 2 * time.Second // The candidate's clock stops too, so its campaign does not time out.
		candidate.pausedUntil, isHidden[target.id] = c.now+suspension, false
		candidate.process.clockOffset -= suspension
		target.restartWithDisk(backup)
		c.runFor(500 * time.Millisecond)
		index := c.requireWrite(leader) // Neither the candidate nor lateVoter has it.
		require.Equal(t, term, leader.getStatus().Term)

		c.deliverEnvelope(lateRequest)
		c.runFor(3 * time.Second)
		require.NotEqual(t, candidate.id, c.leaders[term+1])
		c.healNetwork()
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(candidate), index)
	})
}

func TestExcludedVoterCanBecomeTheLeader(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		excluded := followers[0]
		excluded.cutPower()
		followers[1].restartWithDisk(followers[1].disk)
		c.waitUntilReady(followers[1])
		c.startHosts()

		c.repeatEvery(100*time.Millisecond, func() { c.requestHandover(leader, excluded) })
		longest, _ := c.measureWriteGap(followers[1], time.Second)
		require.Less(t, longest, 100*time.Millisecond)
		require.True(t, excluded.isLeader())
	})
}

func TestRestartFencesIfTheLeaderGivesNoPromise(t *testing.T) {
	c := startCluster(t, 7)
	leader, followers := c.getRoles()
	term := leader.getStatus().Term
	followers[0].cutPower()
	c.intercept = func(sent envelope) bool {
		if len(sent.message.GetProbe().GetVoteExclusions()) > 0 {
			c.separateHosts(leader, followers[1])
		}
		return c.blocked[sent.direction]
	}
	followers[1].restartWithDisk(followers[1].disk)
	c.waitUntil("the replica has recovered", followers[1].hasStartedRaft)
	require.Greater(t, followers[1].getStatus().Term, term)
}
