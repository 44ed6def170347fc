package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// ReadersPerPoll is the least mean number of readers for each poll. Unlike the leader's rounds, polls are
	// neither paced nor shared between replicas, so this bounds their messages.
	ReadersPerPoll = 16
	maxPollCredit  = 64 * ReadersPerPoll
	// sparseRoundInterval is the time since the last round from which one reader is enough for a poll. The leader's round
	// would then serve few other replicas, and a poll needs fewer messages.
	sparseRoundInterval = 10 * time.Millisecond
)

// termPoll obtains a read index in one round trip instead of two. The replica asks the leader for its commit index
// and, at the same time, enough other voters for their terms. If a majority of the leader's voters has no higher
// term after the poll began, no later leader had been elected by then. That is all that the heartbeats of Raft's
// ReadIndex prove. journal/verdict-reads.md has the measurements.
//
// A poll is only a fast path: if it is incomplete after maxBatchDelay, the next round goes through the leader.
type termPoll struct {
	// credit counts the recent readers that no poll has been charged to.
	credit int
	// roundID is that of the last poll.
	roundID uint64
	// replies holds the replies to the last poll by sender, or is nil if that poll is complete.
	replies map[uint64]*pb.TermReply
	// missCount counts the polls that remained incomplete. It offsets the choice of voters.
	missCount uint64
}

func (p *termPoll) addCredit(readerCount int, sinceLastRound time.Duration) {
	if sinceLastRound >= sparseRoundInterval {
		readerCount *= ReadersPerPoll
	}
	p.credit = min(p.credit+readerCount, maxPollCredit)
}

// startPoll polls for the round that has just started, unless it has too few readers or an earlier round is unanswered.
func (r *reads) startPoll(roundID uint64) (hasStarted bool) {
	poll, rounds := &r.poll, &r.rounds
	if poll.credit < ReadersPerPoll || len(rounds.sent) > 1 {
		return false
	}
	if poll.replies != nil {
		poll.missCount++
	}
	poll.credit -= ReadersPerPoll
	poll.roundID, poll.replies = roundID, map[uint64]*pb.TermReply{}
	rounds.resendAt = rounds.lastSentAt + maxBatchDelay
	request := &pb.Message{Body: &pb.Message_TermRequest{TermRequest: &pb.TermRequest{RoundId: roundID}}}
	for _, id := range r.choosePolledVoters() {
		r.core.sendMessage(id, lanes.Raft, request)
	}
	return true
}

// choosePolledVoters returns one more than a majority, so that a poll does not wait for the slowest. They include
// the leader and, if it votes, this replica.
func (r *reads) choosePolledVoters() []uint64 {
	voters := r.core.state.membership.getActiveVoters()
	chosen := []uint64{r.core.election.leaderID}
	if r.core.config.ID != r.core.election.leaderID && slices.Contains(voters, r.core.config.ID) {
		chosen = append(chosen, r.core.config.ID)
	}
	for i := range uint64(len(voters)) {
		id := voters[(r.core.config.ID+r.poll.missCount+i)%uint64(len(voters))]
		if len(chosen) <= len(voters)/2+1 && !slices.Contains(chosen, id) {
			chosen = append(chosen, id)
		}
	}
	return chosen
}

// handleTermRequest answers only while Raft runs, because the term on a disk that has not recovered may be old.
func (c *Core) handleTermRequest(from uint64, request *pb.TermRequest) {
	if c.node == nil || c.isUnresponsive() {
		return
	}
	status := c.node.BasicStatus()
	reply := &pb.TermReply{RoundId: request.GetRoundId(), Term: status.GetTerm()}
	if committed, _ := c.log.GetEntryID(c.log.CommitIndex); status.RaftState == raft.StateLeader && committed.Term == reply.GetTerm() {
		reply.CommitIndex, reply.VoterIds = c.log.CommitIndex, c.state.membership.getActiveVoters()
	}
	c.sendMessage(from, lanes.Raft, &pb.Message{Body: &pb.Message_TermReply{TermReply: reply}})
}

func (r *reads) handleTermReply(from uint64, reply *pb.TermReply) {
	poll := &r.poll
	if poll.replies == nil || reply.GetRoundId() != poll.roundID {
		return
	}
	poll.replies[from] = reply
	if leader := poll.findConfirmedLeader(); leader.GetCommitIndex() != 0 {
		poll.replies = nil
		r.handleReadReply(&pb.ReadReply{RoundId: poll.roundID, Index: leader.GetCommitIndex(), Term: leader.GetTerm()})
	}
}

// findConfirmedLeader returns the reply of a leader that the other replies confirm, or nil.
func (p *termPoll) findConfirmedLeader() (confirmed *pb.TermReply) {
	for _, leader := range p.replies {
		confirmationCount := 0
		for _, id := range leader.GetVoterIds() {
			if reply := p.replies[id]; reply != nil && reply.GetTerm() <= leader.GetTerm() {
				confirmationCount++
			}
		}
		if confirmationCount > len(leader.GetVoterIds())/2 && leader.GetCommitIndex() > confirmed.GetCommitIndex() {
			confirmed = leader
		}
	}
	return confirmed
}
