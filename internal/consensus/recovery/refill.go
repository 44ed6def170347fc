package recovery

import (
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func (p *Procedure) hasSuffix() bool { return p.suffix != nil && p.suffix.Epoch == p.epoch }

// GetRefillIndex returns the commit index from which the log can be made complete without witnesses, or 0.
func (p *Procedure) GetRefillIndex() uint64 {
	if !p.hasSuffix() {
		return 0
	}
	return p.suffix.GetRefillIndex()
}

// GetRefillTail returns the last entry from which the log can be made complete with uncommitted entries, or the zero value.
func (p *Procedure) GetRefillTail() raftlog.EntryID {
	if !p.hasSuffix() || p.isTailStale {
		return raftlog.EntryID{}
	}
	return p.suffix.GetRefillTail()
}

// offersTail reports whether the log of reply reaches tail. A refused replica offers no entry, and reports commit index 0.
func offersTail(reply *pb.ProbeReply, tail raftlog.EntryID) bool {
	return reply.GetCommitIndex() != 0 && getLast(reply).Reaches(tail)
}

func (r replies) offerTail(tail raftlog.EntryID) bool {
	return len(r.excludeReplies(func(reply *pb.ProbeReply) bool { return !offersTail(reply, tail) })) > 0
}

// GetSuffixCommitIndex returns the commit index that the damaged log had recorded, or 0. A leader of a later term has
// every such entry, unless the operator has given it up.
func (p *Procedure) GetSuffixCommitIndex() uint64 {
	if !p.hasSuffix() || getLast(p.newestLog).Term > p.suffix.Last.Term {
		return 0
	}
	return p.suffix.CommitIndex
}

// findKnownCommitIndex returns the highest index that the own log or one of received, even a damaged one, knows to be committed.
// It ignores the logs that end in an earlier term than newest.
func (p *Procedure) findKnownCommitIndex(received replies, newest *pb.ProbeReply) uint64 {
	commitIndex := p.GetSuffixCommitIndex()
	for _, reply := range received {
		if commitIndex = max(commitIndex, reply.GetSuffixCommitIndex()); getLast(reply).Term >= getLast(newest).Term {
			commitIndex = max(commitIndex, reply.GetCommitIndex())
		}
	}
	return commitIndex
}

// isSuffixNewer reports whether the damaged log may have had a committed entry that newest lacks.
func (p *Procedure) isSuffixNewer(newest *pb.ProbeReply) bool {
	return p.hasSuffix() && p.suffix.Last.Compare(getLast(newest)) > 0
}

// canRefill reports whether the own log or one of witnesses has the entries that p.suffix needs.
func (p *Procedure) canRefill(witnesses replies) bool {
	tail := p.GetRefillTail()
	return p.hasSuffix() && p.suffix.GetRefillIndex() <= max(p.log.CommitIndex, witnesses.getMaxCommitIndex()) ||
		p.log.GetLast().Reaches(tail) || witnesses.offerTail(tail)
}

// isAnyRefillPending reports whether a damaged log among received can still become a witness with its own entries.
func (p *Procedure) isAnyRefillPending(received replies) bool {
	sources := received.selectComplete()
	if p.log.Complete {
		sources[p.id] = &pb.ProbeReply{CommitIndex: p.log.CommitIndex, Last: p.log.GetLast().ToProto()}
	}
	for _, reply := range received {
		if reply.GetRefillIndex() != 0 && reply.GetRefillIndex() <= max(sources.getMaxCommitIndex(), reply.GetCommitIndex()) {
			return true
		}
		if tail := raftlog.EntryIDFromProto(reply.GetRefillTail()); getLast(reply).Reaches(tail) || sources.offerTail(tail) {
			return true
		}
	}
	return false
}

// refillLog takes the next step toward restoring p.suffix. Committed entries and snapshots of its epoch need no witnesses.
func (p *Procedure) refillLog() {
	if !p.hasSuffix() || !p.repairState() {
		return
	}
	if p.log.RestoreSuffix(p.suffix) {
		p.suffix = nil
		p.startAttempt()
		return
	}
	sources := p.selectSources().excludeReplies(func(reply *pb.ProbeReply) bool {
		return reply.GetCommitIndex() <= p.log.CommitIndex && !offersTail(reply, p.GetRefillTail())
	})
	if source := sources.findCopySource(p.failureCounts); source != 0 {
		p.isRefilling, p.refillsUncommitted = true, sources[source].GetCommitIndex() <= p.log.CommitIndex
		p.startCopy(phaseCopyingCommitted, source)
	}
}
