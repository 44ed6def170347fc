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

// CanExtend reports whether a log that ends at last has every entry before s, committed or not. Logs that have entries of one
// term agree up to the lower of their indexes.
func (s *Suffix) CanExtend(last EntryID) bool {
	if len(s.entries) == 0 {
		return last.Term == s.Last.Term && last.Index >= s.Last.Index
	}
	return last.Term == s.entries[0].GetTerm() && last.Index+1 >= s.entries[0].GetIndex()
}

// TakeSuffix returns the suffix that Open has found, once, or nil.
func (l *Log) TakeSuffix() (suffix *Suffix) {
	suffix, l.suffix = l.suffix, nil
	return suffix
}

// RestoreSuffix makes the log Complete again if its committed entries reach suffix, or suffix can extend it, and reports whether it
// did. The log then has each entry of the damaged one that is or can become committed: no entry after
// one that differs from a committed entry can.
func (l *Log) RestoreSuffix(suffix *Suffix) bool {
	switch isReached := l.CommitIndex >= suffix.GetRefillIndex(); {
	case l.Epoch != suffix.Epoch || !isReached && !suffix.CanExtend(l.GetLast()):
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
