package recovery

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// IsParticipant reports whether a leader may count on replica id, according to log.
func IsParticipant(log *pb.ProbeReply, id uint64) bool { return isMember(log, id) || isVoter(log, id) }

func isVoter(log *pb.ProbeReply, id uint64) bool {
	return slices.ContainsFunc(log.GetVoterSets(), func(voters *pb.VoterSet) bool { return slices.Contains(voters.GetIds(), id) })
}

func isMember(log *pb.ProbeReply, id uint64) bool {
	return slices.ContainsFunc(log.GetMembers(), func(member *pb.Member) bool { return member.GetId() == id })
}

// createRemovalFilter returns a predicate for the replies of removed replicas. The newest log decides, but no replica
// testifies for itself, and none that the own log lists as removed testifies for another.
func (p *Procedure) createRemovalFilter() func(uint64, *pb.ProbeReply) bool {
	own := p.host.DescribeLog()
	return func(senderID uint64, _ *pb.ProbeReply) bool {
		others := p.latest.selectComplete()
		maps.DeleteFunc(others, func(id uint64, reply *pb.ProbeReply) bool {
			return id == senderID || reply.GetEpoch() != p.epoch || slices.Contains(own.GetRemovedIds(), id)
		})
		return slices.Contains(others.findNewest(own).GetRemovedIds(), senderID)
	}
}

// checkCoverage reports whether the witnesses among received intersect every majority of the memberships in the log
// newest. Otherwise it records what is missing.
func (p *Procedure) checkCoverage(received replies, newest *pb.ProbeReply) bool {
	if !isMember(newest, p.id) {
		p.description = "it is not a member of the cluster; add it with `bcr cluster add`"
		return false
	}
	complete := received.selectComplete()
	for _, voters := range newest.GetVoterSets() {
		ids, witnesses := voters.GetIds(), complete
		hasEveryCopy := received.includesOthers(ids, p.id) && !p.isAnyRefillPending(received)
		if !hasEveryCopy {
			witnesses = complete.selectCertain()
		}
		isSoleVoter := p.log.Complete && slices.Equal(ids, []uint64{p.id}) && !p.host.CanHaveOtherVoters()
		count, required := witnesses.countAmong(ids), (len(ids)+1)/2
		if count < required && !isSoleVoter {
			p.description = p.describeMissingVoters(ids, count, required, p.log.TailUncertain || complete.countAmong(ids) > count)
			return false
		}
		hasNoSpareWitness := count == required && witnesses.excludeReplies((*pb.ProbeReply).GetUnverified).countAmong(ids) < required
		if !hasEveryCopy && hasNoSpareWitness && (p.log.TailUncertain || p.isSuffixNewer(newest)) {
			p.description = "its log may have lost its last entries, and another starting voter may have an old disk, so start every voter"
			return false
		}
	}
	if commitIndex := p.findKnownCommitIndex(received, newest); commitIndex > getLast(newest).Index {
		p.description = fmt.Sprintf("a damaged log shows that index %d was committed, and the intact ones end at %d; "+
			"start every voter, and if the wait continues, restore a backup", commitIndex, getLast(newest).Index)
		return false
	}
	return true
}

func (p *Procedure) describeMissingVoters(voters []uint64, count, required int, hasUncertainTail bool) string {
	advice := "if its disk is certainly current, `bcr cluster vouch` ends the wait"
	if !p.log.Complete {
		advice = "its own log is empty or damaged"
	} else if hasUncertainTail && len(voters) > 1 {
		advice = "a log ends in a torn or damaged record, of which a missing voter may have the only copy, so start every voter"
	}
	return fmt.Sprintf("it needs replies from %d other voters of %v with intact logs and has %d; %s",
		required, voters, count, advice)
}
