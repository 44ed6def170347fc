package core

import (
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// minRunElectionTimeouts is the least interval between two runs of one replica that a replica without a leader answers.
const minRunElectionTimeouts = 4

// candidates withholds this replica's vote from every campaign that began before the last start of any replica that it knows of.
//
// Such a campaign may count a vote that the started replica has forgotten. Recovery bounds the term of that vote by the pre-votes, which
// fails if a second replica has forgotten its pre-vote. So after its own start, and after the first probe of each other run, the
// replica asks the voters for their terms. It votes for a candidate only in a later term than the answer. A witness has thus either voted
// before its reply to that probe, which then shows the term, or never does.
//
// The request precedes the grant of a pre-vote, so it delays no election. See journal/bug-second-lost-disk-undoes-a-recovery.md.
type candidates struct {
	core *Core

	// runs holds the run of each replica's last answered probe.
	runs map[uint64]peerRun
	// roundID identifies the requests since the last start, and terms holds their answers.
	roundID       uint64
	terms         map[uint64]uint64
	nextRequestAt time.Duration
}

type peerRun struct {
	id           uint64
	firstProbeAt time.Duration
}

// admitProbe reports whether the replica may answer a probe of runID. Each new run fails the campaigns in progress, so a crash loop
// would prevent every election. A replica that ignores the probe is no witness of that run, and can still vote.
func (c *candidates) admitProbe(from, runID uint64) bool {
	previous, now := c.runs[from], c.core.environment.Now()
	if runID == 0 || runID == previous.id {
		return true
	}
	isElecting := c.core.node != nil && c.core.election.leaderID == raft.None
	if isElecting && previous.id != 0 && now-previous.firstProbeAt < minRunElectionTimeouts*c.core.config.ElectionTimeout {
		return false
	}
	c.runs[from], c.roundID, c.terms, c.nextRequestAt = peerRun{runID, now}, c.core.createID(), map[uint64]uint64{}, 0
	c.requestTerms(now)
	return true
}

// requestTerms prepares for a handover, which has no pre-vote.
func (c *candidates) requestTerms(now time.Duration) {
	if c.core.node == nil || now < c.nextRequestAt {
		return
	}
	c.nextRequestAt = now + c.core.getHeartbeatInterval()
	for _, id := range c.core.state.membership.GetVoters() {
		c.requestTerm(id)
	}
}

func (c *candidates) requestTerm(id uint64) {
	if _, hasAnswered := c.terms[id]; !hasAnswered && id != c.core.config.ID {
		c.core.sendMessage(id, lanes.Raft, &pb.Message{Body: &pb.Message_TermRequest{TermRequest: &pb.TermRequest{RoundId: c.roundID}}})
	}
}

func (c *candidates) handleTermReply(from uint64, reply *pb.TermReply) {
	if _, hasAnswered := c.terms[from]; !hasAnswered && reply.GetRoundId() == c.roundID {
		c.terms[from] = reply.GetTerm()
	}
}

func (c *candidates) isEligible(id, term uint64) bool {
	answeredTerm, hasAnswered := c.terms[id]
	return hasAnswered && term > answeredTerm
}
