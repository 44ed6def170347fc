package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	heartbeatsPerElectionTimeout = 8
	// checkQuorumHeartbeats is the period in which a leader must hear from a majority and finish a handover.
	checkQuorumHeartbeats = 10
	// maxTimerDelay is the longest gap between timer events that counts as silence of the leader. The rest of a
	// longer gap is a pause of this process, during which heartbeats may be waiting unread.
	maxTimerDelay = 2 * steadyTimerInterval
	// maxCampaignBackoff bounds the factor by which failed elections lengthen the next one, for slow disks.
	maxCampaignBackoff = 6
)

// election holds the timers of a replica that is not the leader. Only a leader's RawNode is ever ticked: Raft draws
// its own election timeout from crypto/rand and from a range as wide as the timeout itself, which is neither
// repeatable nor fast.
type election struct {
	// term, leaderID and role mirror the RawNode.
	term, leaderID uint64
	role           raft.StateType

	termStartedAt, leaderExpiresAt, campaignAt time.Duration
	// failedTermCount is the number of terms since the replica last knew a leader, except those that it entered for a fence.
	failedTermCount int
	// isYielding makes a pre-candidate ignore its grants in favor of a better candidate. hasYielded allows that only
	// once for each lost leader and each term, because the better candidate may be unable to receive.
	isYielding, hasYielded bool
	// isBehindLeader reports that the leader's last append ended below its commit index.
	isBehindLeader bool
	// leaderCommitIndex is that of the leader's last message.
	leaderCommitIndex uint64
}

// HandleDisconnect reports that a peer closed its connection. If that is the leader, its process has probably
// exited, so the election need not wait for the timeout. Pre-vote makes a false positive harmless.
func (c *Core) HandleDisconnect(peerID uint64) {
	if c.node != nil && c.election.leaderID == peerID {
		c.forgetLeader()
	}
}

func (c *Core) handleElectionTimer(now, elapsed time.Duration) {
	if elapsed > maxTimerDelay {
		c.election.leaderExpiresAt = min(c.election.leaderExpiresAt+elapsed-maxTimerDelay, now+c.config.ElectionTimeout)
	}
	switch {
	case c.election.leaderID != raft.None:
		if now >= c.election.leaderExpiresAt {
			c.forgetLeader()
		}
	case now >= c.election.campaignAt:
		c.startCampaign()
	}
}

// forgetLeader ends the leader's lease, so that the replica grants votes. Its own campaign follows once the other
// followers have done the same.
func (c *Core) forgetLeader() {
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	c.observeRole()
	c.election.campaignAt = c.environment.Now() + TimerInterval + c.drawDuration(c.config.ElectionTimeout/8)
}

func (c *Core) startCampaign() {
	c.postponeCampaign()
	if c.disk.isStalled() || c.isUnresponsive() {
		return
	}
	c.election.isYielding = false
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
	c.observeRole()
}

func (c *Core) postponeCampaign() {
	delay := c.config.ElectionTimeout / 2 * time.Duration(min(max(c.election.failedTermCount, 1), maxCampaignBackoff))
	c.election.campaignAt = c.environment.Now() + delay + c.drawDuration(delay)
}

func (c *Core) getHeartbeatInterval() time.Duration {
	return c.config.ElectionTimeout / heartbeatsPerElectionTimeout
}

func (c *Core) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *Core) stepPeerMessage(message *raftpb.Message, envelope *pb.Message) {
	now := c.environment.Now()
	c.quorum.heardAt[message.GetFrom()] = now
	c.quorum.peerSentAtMs[message.GetFrom()] = envelope.GetSentAtMs()
	if c.leadership != nil {
		c.leadership.getFollower(message.GetFrom()).heardIDs = envelope.GetHeardIds()
	}
	if message.GetType() == raftpb.MsgAppResp {
		c.raiseTerm(message.GetTerm()) // A fenced follower answers a leader of a lower term with this type.
		if c.leadership != nil && !message.GetReject() {
			sender := c.leadership.getFollower(message.GetFrom())
			sender.acknowledgedAt = now
			if message.GetIndex() >= c.log.CommitIndex {
				sender.caughtUpAt = now
			}
		}
	}
	c.stepRaft(message)
	c.observeRole()
	isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
	if isFromLeader && message.GetTerm() == c.election.term {
		c.election.leaderExpiresAt = now + c.config.ElectionTimeout
		c.quorum.contactAt = max(c.quorum.contactAt, now-time.Duration(envelope.GetContactAgeMs())*time.Millisecond)
		c.quorum.recordEcho(envelope.GetEchoedSentAtMs())
		c.election.leaderCommitIndex = envelope.GetCommitIndex()
		c.creditMonitor.observeTransit(message.GetType(), envelope.GetSentAtMs())
		if message.GetType() == raftpb.MsgApp {
			c.election.isBehindLeader = message.GetIndex()+uint64(len(message.GetEntries())) < message.GetCommit()
		} else {
			c.state.announcedIndex = envelope.GetCommitIndex()
		}
	}
}

// raiseTerm makes the running RawNode a follower in term, unless it has reached that term. A leader that is deposed
// in this way has the best log and no competing candidate, so it campaigns immediately.
func (c *Core) raiseTerm(term uint64) {
	if term <= c.election.term {
		return
	}
	keepsLeading := c.leadership != nil && !c.isHandingOver()
	if c.enterTerm(term); keepsLeading {
		c.startCampaign()
	}
}

// raiseTermForFence is raiseTerm without a longer backoff, which could exceed the time that an election gets between the runs of crash loops.
func (c *Core) raiseTermForFence(term uint64) {
	if term > c.election.term {
		c.election.failedTermCount-- // observeRole counts every new term.
		c.raiseTerm(term)
	}
}

// enterTerm makes the running RawNode a follower without a leader in term, which must exceed its own.
func (c *Core) enterTerm(term uint64) {
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	c.observeRole()
}

// preparePreVote raises the term to that of the pre-candidate. Together with isPreVoteResponseUsable this ensures
// that a majority has durably reached term t-1 before anyone asks for votes in term t, so recovery's fence term is
// at least that of every forgotten vote.
func (c *Core) preparePreVote(request *raftpb.Message) {
	c.raiseTerm(request.GetTerm() - 1)
	if c.election.leaderID != raft.None || c.election.hasYielded || request.GetTerm() != c.election.term+1 {
		return
	}
	last := raftlog.EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
	order := last.Compare(c.log.GetLast())
	if c.election.role == raft.StatePreCandidate {
		order = cmp.Or(order, cmp.Compare(c.config.ID, request.GetFrom()))
	}
	if order >= 0 {
		// Pre-votes are not exclusive, so over long links several candidates would pass and then split the votes.
		c.election.isYielding, c.election.hasYielded = true, true
		c.postponeCampaign()
	}
}

// isPreVoteResponseUsable rejects the grants of an earlier campaign, which Raft would count.
func (c *Core) isPreVoteResponseUsable(response *raftpb.Message) bool {
	return response.GetReject() || (response.GetTerm() == c.node.BasicStatus().GetTerm()+1 && !c.election.isYielding)
}

// observeRole must follow everything that can change the RawNode's term, leader or role.
func (c *Core) observeRole() {
	status := c.node.BasicStatus()
	isNewTerm, isNewLeader := status.GetTerm() != c.election.term, status.Lead != c.election.leaderID
	c.election.term, c.election.leaderID, c.election.role = status.GetTerm(), status.Lead, status.RaftState
	if !isNewTerm && !isNewLeader {
		return
	}
	now := c.environment.Now()
	if isNewTerm {
		c.election.termStartedAt, c.election.hasYielded, c.pingRound = now, false, pingRound{}
	}
	c.leadership, c.state.isHealthy = nil, false
	c.election.isBehindLeader = false
	c.reads.rounds.scheduleResend()
	if status.Lead == raft.None {
		if isNewTerm {
			c.election.failedTermCount++
		}
		c.postponeCampaign()
		return
	}
	c.election.failedTermCount, c.election.hasYielded = 0, false
	c.creditMonitor.handleLeader(status.Lead, status.GetTerm())
	c.config.Logger.Info("found the leader", "leader", status.Lead, "term", status.GetTerm())
	if status.RaftState == raft.StateLeader {
		c.leadership = &leadership{
			core:         c,
			followers:    map[uint64]*follower{},
			appliedBytes: c.quorum.committedBytes.withPeriod(now, c.config.ElectionTimeout/2), // The window starts at the last leader's rate.
			slack:        slack{startedAt: now, startIndex: c.log.CommitIndex},
			firstReplyAt: now + (now - c.election.termStartedAt),
		}
	}
}
