package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// replies holds the latest reply of each other replica.
type replies map[uint64]*pb.ProbeReply

func (r replies) getMaxTerm() (term uint64) {
	for _, reply := range r {
		term = max(term, reply.GetTerm())
	}
	return term
}

func (r replies) getMaxCommitIndex() (commitIndex uint64) {
	for _, reply := range r {
		commitIndex = max(commitIndex, reply.GetCommitIndex())
	}
	return commitIndex
}

// selectComplete returns the replies that count: a replica that knows it has lost its log witnesses nothing.
func (r replies) selectComplete() replies {
	return r.excludeReplies(func(reply *pb.ProbeReply) bool { return !reply.GetComplete() })
}

// selectCertain leaves out the logs that may have lost their last entries.
func (r replies) selectCertain() replies { return r.excludeReplies((*pb.ProbeReply).GetTailUncertain) }

// selectSameRuns returns the replies whose senders have not restarted since their replies in earlier.
func (r replies) selectSameRuns(earlier replies) replies {
	remaining := maps.Clone(r)
	maps.DeleteFunc(remaining, func(id uint64, reply *pb.ProbeReply) bool { return reply.GetRunId() != earlier[id].GetRunId() })
	return remaining
}

func (r replies) excludeReplies(isExcluded func(*pb.ProbeReply) bool) replies {
	remaining := maps.Clone(r)
	maps.DeleteFunc(remaining, func(_ uint64, reply *pb.ProbeReply) bool { return isExcluded(reply) })
	return remaining
}

// includesOthers reports whether each of ids has replied, except ownID.
func (r replies) includesOthers(ids []uint64, ownID uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool { return id != ownID && r[id] == nil })
}

func (r replies) countAmong(ids []uint64) int {
	count := 0
	for _, id := range ids {
		if r[id] != nil {
			count++
		}
	}
	return count
}

// findLeader returns the replica that leads term, or 0.
func (r replies) findLeader(term uint64) (leaderID uint64) {
	for id, reply := range r {
		if reply.GetLeader() && reply.GetTerm() == term && getLast(reply).Term == term {
			leaderID = max(leaderID, id)
		}
	}
	return leaderID
}

// includesOtherVoters reports whether every voter that log names has replied, except ownID.
func (r replies) includesOtherVoters(log *pb.ProbeReply, ownID uint64) bool {
	return !slices.ContainsFunc(log.GetVoterSets(), func(voters *pb.VoterSet) bool {
		return !r.includesOthers(voters.GetIds(), ownID)
	})
}

// includesHalfOfVoters reports whether half of each voter set of log, rounded up, has replied.
func (r replies) includesHalfOfVoters(log *pb.ProbeReply) bool {
	return !slices.ContainsFunc(log.GetVoterSets(), func(voters *pb.VoterSet) bool {
		return 2*r.countAmong(voters.GetIds()) < len(voters.GetIds())
	})
}

// findFloorHolder returns the replica with the most up-to-date log, or 0.
func (r replies) findFloorHolder() uint64 {
	return r.findMax(func(left, right uint64) int { return compareLogs(r[left], r[right]) })
}

// findNewest returns the most up-to-date log, which may be own.
func (r replies) findNewest(own *pb.ProbeReply) *pb.ProbeReply {
	if newest := r[r.findFloorHolder()]; compareLogs(newest, own) > 0 {
		return newest
	}
	return own
}

// findCopySource returns the follower with the highest commit index, so that a large copy does not load the leader.
// It considers only the replicas with the fewest failed copies.
func (r replies) findCopySource(failureCounts map[uint64]int) uint64 {
	getRank := func(reply *pb.ProbeReply) uint64 {
		if reply.GetLeader() {
			return 0
		}
		return reply.GetCommitIndex()
	}
	return r.findMax(func(left, right uint64) int {
		return cmp.Or(cmp.Compare(failureCounts[right], failureCounts[left]), cmp.Compare(getRank(r[left]), getRank(r[right])))
	})
}

// findMax returns the lowest id among the maximal replies, or 0 if there are none.
func (r replies) findMax(compare func(leftID, rightID uint64) int) uint64 {
	if len(r) == 0 {
		return 0
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(r)), compare)
}

func compareLogs(left, right *pb.ProbeReply) int {
	return cmp.Or(getLast(left).Compare(getLast(right)), cmp.Compare(left.GetCommitIndex(), right.GetCommitIndex()))
}

func getLast(reply *pb.ProbeReply) raftlog.EntryID { return raftlog.EntryIDFromProto(reply.GetLast()) }
