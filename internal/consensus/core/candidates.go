package core

import (
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// minRunElectionTimeouts is the length below which a run is short, and the time that an election gets between the runs of crash loops.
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

	// runs holds the run of each replica's last probe.
	runs map[uint64]peerRun
	// roundID identifies the requests since the last start, and terms holds their answers.
	roundID        uint64
	roundStartedAt time.Duration
	terms          map[uint64]uint64
	nextRequestAt  time.Duration
}

type peerRun struct {
	id           uint64
	firstProbeAt time.Duration
	// followsShortRun reports that the replica may be in a crash loop.
	followsShortRun, isAdmitted bool
}

// admitProbe reports whether the replica may answer a probe of runID. Each new run fails the campaigns in progress, so crash loops
// would prevent every election. They share one interval, because several would otherwise take turns. A replica that ignores the probe is
// no witness of that run, and can still vote.
func (c *candidates) admitProbe(from, runID uint64) bool {
	run, now, interval := c.runs[from], c.core.environment.Now(), minRunElectionTimeouts*c.core.config.ElectionTimeout
	if runID == 0 || runID == run.id && run.isAdmitted {
		return true
	}
	if runID != run.id {
		run = peerRun{id: runID, firstProbeAt: now, followsShortRun: run.id != 0 && now-run.firstProbeAt < interval}
	}
	isElecting := c.core.node != nil && c.core.election.leaderID == raft.None
	run.isAdmitted = !isElecting || !run.followsShortRun || now-min(c.roundStartedAt, run.firstProbeAt) >= interval
	if c.runs[from] = run; run.isAdmitted {
		c.roundID, c.roundStartedAt, c.terms, c.nextRequestAt = c.core.createID(), now, map[uint64]uint64{}, 0
		c.requestTerms(now)
	}
	return run.isAdmitted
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
