package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// A witness replies to a fence, loses its disk, and rejoins the old term before the other witnesses are fenced. The leader then commits with
// that witness and with an acknowledgement that the fencing replica has forgotten.
func TestReplyToAFenceDoesNotOutlastTheDiskOfItsWitness(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		target, witness, lagging := followers[0], followers[1], followers[2:]
		term, isWitnessRebuilt := leader.getStatus().Term, false
		c.intercept = func(sent envelope) bool {
			if slices.Contains(lagging, c.getHost(sent.to)) && (sent.lane == lanes.Log || sent.message.GetProbe().GetFenceTerm() != 0) {
				return true
			}
			isAppendToWitness := sent.to == witness.id && decodeRaftMessage(t, sent).GetType() == raftpb.MsgApp
			return !isWitnessRebuilt && (isAppendToWitness || sent.from == witness.id && sent.to != target.id)
		}
		write := c.proposeTransfer(leader)
		c.runFor(20 * time.Millisecond)

		c.separateHosts(target, leader)
		target.restartWithDisk(newDisk())
		c.waitUntil("the witness is fenced", func() bool { return witness.getStatus().Term > term })
		c.runFor(20 * time.Millisecond)

		c.separateHosts(target, witness)
		isWitnessRebuilt = true
		witness.restartWithDisk(newDisk())
		require.NoError(t, c.waitForAnswer(write))
		index := c.getLastAppliedIndex()

		c.healNetwork()
		c.partitionNetwork(leader, witness)
		c.runFor(5 * time.Second)
		require.False(t, target.hasStartedRaft())
		c.healNetwork()
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(target), index)
	})
}

// One replica forgets its pre-vote, and then another its vote, which is therefore two terms above those of its witnesses.
func TestCampaignThatOutlastsTwoLostDisksElectsNoLeader(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		candidate, first, second, lateVoter := followers[0], followers[1], followers[2], followers[3]
		term := leader.getStatus().Term
		isHidden, lacksAppends := map[uint64]bool{candidate.id: true, first.id: true}, map[uint64]bool{second.id: true, lateVoter.id: true}
		var latePreVote, lateVote envelope
		c.intercept = func(sent envelope) bool {
			message := decodeRaftMessage(t, sent)
			switch kind := message.GetType(); {
			case kind == raftpb.MsgPreVote && sent.from == candidate.id && sent.to == second.id:
				latePreVote = sent
			case kind == raftpb.MsgVote && sent.to == lateVoter.id:
				lateVote = sent
			case kind == raftpb.MsgVoteResp:
				return false
			case kind == raftpb.MsgVote && message.GetTerm() == term+1, kind == raftpb.MsgPreVote && sent.from != candidate.id,
				kind == raftpb.MsgApp && lacksAppends[sent.to], sent.message.GetPing() != nil:
				return true
			}
			return isHidden[sent.from] != isHidden[sent.to]
		}
		// The candidate's clock stops too, so its campaign does not time out.
		wipeDuringPause := func(wiped *host, pause time.Duration) {
			c.runFor(10 * time.Millisecond)
			candidate.pausedUntil, isHidden[wiped.id], lacksAppends[wiped.id] = c.now+pause, false, false
			candidate.process.clockOffset -= pause
			wiped.restartWithDisk(newDisk())
			c.runFor(time.Second)
			require.True(t, wiped.hasStartedRaft())
		}
		c.runFor(10 * time.Millisecond)
		timeoutNow := encodeMessage(t, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader.id, To: &candidate.id, Term: &term})
		c.deliverEnvelope(envelope{direction: direction{from: leader.id, to: candidate.id}, message: &pb.Message{Body: &pb.Message_Raft{Raft: timeoutNow}}})
		c.waitUntil("the first replica has granted a pre-vote", func() bool { return first.getStatus().Term == term+1 })
		wipeDuringPause(first, time.Second)

		isHidden[second.id] = true
		c.deliverEnvelope(latePreVote)
		c.waitUntil("the candidate campaigns", func() bool { return candidate.getStatus().Term == term+2 })
		c.runFor(10 * time.Millisecond)
		wipeDuringPause(second, 3*time.Second)
		index := c.requireWrite(leader) // Neither the candidate nor lateVoter has it.
		require.Equal(t, term, leader.getStatus().Term)

		c.separateHosts(lateVoter, leader)
		c.runFor(2 * electionTimeout)
		c.deliverEnvelope(lateVote)
		c.runFor(2 * time.Second)
		require.NotEqual(t, candidate.id, c.leaders[term+2])
		c.healNetwork()
		c.waitUntilReady(c.hosts...)
		require.Greater(t, c.requireWrite(candidate), index)
	})
}
