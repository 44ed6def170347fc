package recovery

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// skipFence joins the term of leaderID, once every voter has replied or unanimityTimeout has led to an exclusion of the rest.
func (p *Procedure) skipFence(leaderID uint64) {
	exclusions := p.listRequiredExclusions(p.probed[leaderID])
	if len(exclusions) == 0 {
		p.joinLeader(leaderID, p.probed[leaderID])
		return
	}
	p.unanimityDeadline = cmp.Or(p.unanimityDeadline, p.host.Now()+unanimityTimeout)
	// During a suspension the rest has long been silent, and the leader commits nothing until this replica joins.
	if p.host.Now() >= p.unanimityDeadline || hasSuspendedVoter(p.probed[leaderID]) {
		p.phase, p.exclusions, p.unanimityDeadline = phaseFencing, exclusions, 0
		p.sendProbes()
	}
}

func hasSuspendedVoter(log *pb.ProbeReply) bool {
	return slices.ContainsFunc(log.GetMembers(), func(member *pb.Member) bool { return !member.GetLearner() && !isVoter(log, member.GetId()) })
}

// listRequiredExclusions returns the voters that may be candidates in the term after that of leader.
func (p *Procedure) listRequiredExclusions(leader *pb.ProbeReply) map[uint64]uint64 {
	exclusions, witnesses := map[uint64]uint64{}, p.probed.selectComplete().selectCertain()
	for _, voters := range leader.GetVoterSets() {
		for _, id := range voters.GetIds() {
			if id != p.id && witnesses[id] == nil {
				exclusions[id] = leader.GetTerm() + 1
			}
		}
	}
	return exclusions
}

// evaluateExclusion runs once enough witnesses have promised. If the leader is silent or has lost its term, the next attempt fences.
func (p *Procedure) evaluateExclusion() {
	term := p.probed.getMaxTerm()
	leaderID := p.fenced.selectComplete().findLeader(term)
	p.unanimityDeadline = cmp.Or(p.unanimityDeadline, p.host.Now()+unanimityTimeout)
	switch {
	case p.fenced.getMaxTerm() > term:
		p.startAttempt()
	case leaderID != 0 && maps.Equal(p.listRequiredExclusions(p.fenced[leaderID]), p.exclusions):
		p.joinLeader(leaderID, p.fenced[leaderID])
	case p.host.Now() >= p.unanimityDeadline:
		p.startAttempt()
	}
}

func (p *Procedure) joinLeader(leaderID uint64, leader *pb.ProbeReply) {
	p.host.ExcludeCandidates(leader.GetVoteExclusions())
	p.leaderTerm, p.floor = leader.GetTerm(), getLast(leader)
	p.startCopy(phaseCopyingFloor, leaderID)
}
