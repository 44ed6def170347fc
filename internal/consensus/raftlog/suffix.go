package raftlog

import "go.etcd.io/raft/v3/raftpb"

// Suffix is what follows the last lost record of a log that was Complete.
type Suffix struct {
	// Epoch is the registry epoch of that log.
	Epoch uint64
	// Last is the last entry of that log. If entries is empty, its term is an upper bound.
	Last EntryID
	// CommitIndex is that of its last record.
	CommitIndex uint64
	// entries ends at Last, and may be empty.
	entries       []*raftpb.Entry
	tailUncertain bool
}

// GetRefillIndex returns the lowest commit index with which RestoreSuffix accepts s.
func (s *Suffix) GetRefillIndex() uint64 { return s.Last.Index + 1 - max(uint64(len(s.entries)), 1) }

// GetRefillTail returns the term in which another log must end, and its lowest last index, for s to extend it. Logs that have
// entries of one term agree up to the lower of their indexes, so that log has every entry before s, committed or not.
func (s *Suffix) GetRefillTail() EntryID {
	if len(s.entries) == 0 {
		return s.Last
	}
	return EntryID{Term: s.entries[0].GetTerm(), Index: s.entries[0].GetIndex() - 1}
}

// Reaches reports whether a log that ends at id satisfies tail, a result of GetRefillTail. None satisfies the zero value.
func (id EntryID) Reaches(tail EntryID) bool {
	return tail.Term != 0 && id.Term == tail.Term && id.Index >= tail.Index
}

// TakeSuffix returns the suffix that Open has found, once, or nil.
func (l *Log) TakeSuffix() (suffix *Suffix) {
	suffix, l.suffix = l.suffix, nil
	return suffix
}

// RestoreSuffix makes the log Complete again if its committed entries reach suffix, or suffix can extend it, and reports whether it
// did. The log then has each entry of the damaged one that is or can become committed: no entry after one that differs from a
// committed entry can.
func (l *Log) RestoreSuffix(suffix *Suffix) bool {
	switch isReached := l.CommitIndex >= suffix.GetRefillIndex(); {
	case l.Epoch != suffix.Epoch || !isReached && !l.GetLast().Reaches(suffix.GetRefillTail()):
		return false
	case !isReached:
		l.Append(suffix.entries)
	case l.CommitIndex < suffix.Last.Index:
		if rest := suffix.entries[l.CommitIndex-suffix.GetRefillIndex():]; l.Contains(IdentifyEntry(rest[0])) {
			l.Append(rest)
		}
	}
	l.Complete, l.TailUncertain = true, suffix.tailUncertain
	return true
}
