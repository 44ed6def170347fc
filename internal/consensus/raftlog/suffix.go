package raftlog

import "go.etcd.io/raft/v3/raftpb"

// Suffix is what follows the last lost record of a log that was Complete.
type Suffix struct {
	// Epoch is the registry epoch of that log.
	Epoch uint64
	// entries ends at lastIndex, and may be empty.
	entries       []*raftpb.Entry
	lastIndex     uint64
	tailUncertain bool
}

// TakeSuffix returns the suffix that Open has found, once, or nil.
func (l *Log) TakeSuffix() (suffix *Suffix) {
	suffix, l.suffix = l.suffix, nil
	return suffix
}

// RestoreSuffix makes the log Complete again if its committed entries reach suffix, and reports whether they do. The log then has
// each entry of the damaged one that is or can become committed: no entry after one that differs from a committed entry can.
func (l *Log) RestoreSuffix(suffix *Suffix) bool {
	firstIndex := suffix.lastIndex + 1 - uint64(len(suffix.entries))
	if l.Epoch != suffix.Epoch || l.CommitIndex < min(firstIndex, suffix.lastIndex) {
		return false
	}
	if l.CommitIndex < suffix.lastIndex {
		if rest := suffix.entries[l.CommitIndex-firstIndex:]; l.Contains(IdentifyEntry(rest[0])) {
			l.Append(rest)
		}
	}
	l.Complete, l.TailUncertain = true, suffix.tailUncertain
	return true
}
