package recovery

import pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"

func (p *Procedure) hasSuffix() bool { return p.suffix != nil && p.suffix.Epoch == p.epoch }

// GetRefillIndex returns the commit index from which the log can be made complete without witnesses, or 0.
func (p *Procedure) GetRefillIndex() uint64 {
	if !p.hasSuffix() {
		return 0
	}
	return p.suffix.GetRefillIndex()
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

// canRefill reports whether the own log or one of witnesses has the committed entries that p.suffix needs.
func (p *Procedure) canRefill(witnesses replies) bool {
	return p.hasSuffix() && p.suffix.GetRefillIndex() <= max(p.log.CommitIndex, witnesses.getMaxCommitIndex())
}

// isAnyRefillPending reports whether a damaged log among received can still become a witness with its own entries.
func (p *Procedure) isAnyRefillPending(received replies) bool {
	commitIndex := received.selectComplete().getMaxCommitIndex()
	if p.log.Complete {
		commitIndex = max(commitIndex, p.log.CommitIndex)
	}
	for _, reply := range received {
		if reply.GetRefillIndex() != 0 && reply.GetRefillIndex() <= max(commitIndex, reply.GetCommitIndex()) {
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
		return reply.GetCommitIndex() <= p.log.CommitIndex && !p.suffix.CanExtend(getLast(reply))
	})
	if source := sources.findCopySource(p.failureCounts); source != 0 {
		p.isRefilling, p.refillsUncommitted = true, sources[source].GetCommitIndex() <= p.log.CommitIndex
		p.startCopy(phaseCopyingCommitted, source)
	}
}
