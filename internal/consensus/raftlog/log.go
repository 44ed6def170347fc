// Package raftlog stores a replica's Raft log. A Log is the whole retained log in memory, so reading it never
// waits for a disk. Its changes are taken as records, which a Writer makes durable on another goroutine.
package raftlog

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// entryOverheadBytes approximates the memory that an entry occupies besides its data. Counting it makes every
// limit on size a limit on the number of entries too.
const entryOverheadBytes = 256

// GetEntrySize returns the size that a Log accounts for an entry with the given data.
func GetEntrySize(data []byte) uint64 { return uint64(len(data)) + entryOverheadBytes }

// State is the part of a log that must be durable before a peer may learn of it.
type State struct {
	Term, Vote uint64
	// Complete is false from the moment a disk is found empty or damaged until recovery has refilled it.
	Complete bool
	// Epoch is the registry epoch of the entries, or 0 if no record has stored it.
	Epoch uint64
}

// Log is a Raft log in memory. It belongs to one goroutine. Slices that it returns are never modified.
//
// It holds the consecutive entries after base, and base.Index <= CommitIndex <= the last index. It does not know what is
// durable: it tracks only what its records contain, and the replay of all of those, in order, gives the log at the last TakeRecord.
type Log struct {
	State
	// A change of CommitIndex alone causes no write.
	CommitIndex uint64
	// TailUncertain is true from the moment the last record is found unreadable until recovery ends. A torn write
	// cannot be told from damage to a record that was acknowledged. A change of it alone causes no write.
	TailUncertain bool

	base    EntryID         // the last compacted entry
	entries []*raftpb.Entry // entries[i] has index base.Index+1+i
	offsets []uint64        // offsets[i+1]-offsets[i] is the size of entries[i]
	// changeIndexes ascends, and has the index of each retained entry that changes the membership.
	changeIndexes []uint64
	// membership lets the log name its voters without the state machine.
	membership *pb.MembershipSnapshot
	suffix     *Suffix

	// What the records taken so far contain.
	sequence           uint64
	recordedState      State
	recordedIndex      uint64 // entries up to this index are unchanged since the last record
	recordedMembership *pb.MembershipSnapshot
	changed            bool
}

// NewLog returns the log of an empty disk.
func NewLog() *Log {
	return &Log{offsets: []uint64{0}, changed: true}
}

// GetBase returns the last compacted entry.
func (l *Log) GetBase() EntryID { return l.base }

// GetMembership returns the membership at an index between the base and the commit index, or nil if none is stored.
func (l *Log) GetMembership() *pb.MembershipSnapshot { return l.membership }

// SetMembership stores the membership at appliedIndex. Each change of the base discards it.
func (l *Log) SetMembership(appliedIndex uint64, membership *pb.Membership) {
	l.membership, l.changed = &pb.MembershipSnapshot{AppliedIndex: appliedIndex, Membership: membership}, true
}

// GetLast returns the last entry, or the base if no entry is retained.
func (l *Log) GetLast() EntryID {
	id, _ := l.GetEntryID(l.base.Index + uint64(len(l.entries)))
	return id
}

// GetEntryID identifies the entry at index. found is false below the base and above the last entry.
func (l *Log) GetEntryID(index uint64) (id EntryID, found bool) {
	switch {
	case index < l.base.Index || index-l.base.Index > uint64(len(l.entries)):
		return EntryID{}, false
	case index == l.base.Index:
		return l.base, true
	default:
		return EntryID{Term: l.entries[index-l.base.Index-1].GetTerm(), Index: index}, true
	}
}

// Contains reports whether id is the base or a retained entry.
func (l *Log) Contains(id EntryID) bool {
	actual, found := l.GetEntryID(id.Index)
	return found && actual == id
}

// GetEntries returns the longest prefix of the entries in (afterIndex, throughIndex] that fits maxBytes, and at
// least one entry of a non-empty range. Both indexes must lie between the base and the last index.
func (l *Log) GetEntries(afterIndex, throughIndex, maxBytes uint64) []*raftpb.Entry {
	start, end := int(afterIndex-l.base.Index), int(throughIndex-l.base.Index)
	if l.offsets[end]-l.offsets[start] > maxBytes {
		firstOverLimit, _ := slices.BinarySearch(l.offsets, l.offsets[start]+maxBytes+1)
		end = max(firstOverLimit-1, start+1)
	}
	return l.entries[start:end:end]
}

// GetEntriesAfter returns every entry above index, which must lie between the base and the last index.
func (l *Log) GetEntriesAfter(index uint64) []*raftpb.Entry {
	return l.GetEntries(index, l.GetLast().Index, math.MaxUint64)
}

// FindMembershipChange returns the first retained entry above index that changes the membership, or nil.
func (l *Log) FindMembershipChange(index uint64) *raftpb.Entry {
	if later := l.changeIndexes[l.countChangesThrough(index):]; len(later) > 0 {
		return l.entries[later[0]-l.base.Index-1]
	}
	return nil
}

func (l *Log) countChangesThrough(index uint64) int {
	count, _ := slices.BinarySearch(l.changeIndexes, index+1)
	return count
}

// GetSizeAfter returns the size of the retained entries above index, which must not exceed the last index.
func (l *Log) GetSizeAfter(index uint64) uint64 {
	return l.offsets[len(l.entries)] - l.offsets[max(index, l.base.Index)-l.base.Index]
}

// GetSizeBetween returns the size of the retained entries in (afterIndex, throughIndex].
func (l *Log) GetSizeBetween(afterIndex, throughIndex uint64) uint64 {
	return l.GetSizeAfter(afterIndex) - l.GetSizeAfter(throughIndex)
}

// Append merges consecutive entries whose predecessor the log contains. It skips those that the log already has,
// and replaces everything from the first one that differs.
func (l *Log) Append(entries []*raftpb.Entry) {
	for len(entries) > 0 && l.Contains(IdentifyEntry(entries[0])) {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	previousIndex := entries[0].GetIndex() - 1
	if keptCount := int(previousIndex - l.base.Index); keptCount < len(l.entries) {
		// Clipping forces a copy, because earlier callers may still hold the replaced entries.
		l.entries = slices.Clip(l.entries[:keptCount])
		l.offsets = l.offsets[:keptCount+1]
		l.changeIndexes = l.changeIndexes[:l.countChangesThrough(previousIndex)]
	}
	for _, entry := range entries {
		l.offsets = append(l.offsets, l.offsets[len(l.entries)]+GetEntrySize(entry.GetData()))
		l.entries = append(l.entries, entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			l.changeIndexes = append(l.changeIndexes, entry.GetIndex())
		}
	}
	l.recordedIndex = min(l.recordedIndex, previousIndex)
	l.changed = true
}

// CompactEntries discards the oldest entries until the rest fits retainedBytes, but none above maxIndex.
func (l *Log) CompactEntries(maxIndex, retainedBytes uint64) {
	if maxIndex <= l.base.Index || l.GetSizeAfter(0) <= retainedBytes {
		return
	}
	count, _ := slices.BinarySearch(l.offsets, l.offsets[len(l.entries)]-retainedBytes)
	count = min(count, int(maxIndex-l.base.Index))
	l.base, _ = l.GetEntryID(l.base.Index + uint64(count))
	l.entries, l.offsets = slices.Clone(l.entries[count:]), slices.Clone(l.offsets[count:])
	l.changeIndexes = l.changeIndexes[l.countChangesThrough(l.base.Index):]
	l.recordedIndex = max(l.recordedIndex, l.base.Index)
	l.membership, l.changed = nil, true
}

// Reset discards every entry and continues after base, a committed entry that the state machine has applied.
func (l *Log) Reset(base EntryID) {
	l.base, l.entries, l.offsets, l.changeIndexes = base, nil, []uint64{0}, nil
	l.CommitIndex, l.recordedIndex = base.Index, base.Index
	l.membership, l.changed = nil, true
}

// RaiseTerm raises the term outside Raft. It records a vote for replicaID itself, so that the replica grants no
// vote in a term in which a lost part of its disk may hold one.
func (l *Log) RaiseTerm(term, replicaID uint64) {
	if term > l.Term {
		l.Term, l.Vote = term, replicaID
	}
}

// HasChanges reports whether the state or the entries changed since the last TakeRecord.
func (l *Log) HasChanges() bool { return l.changed || l.State != l.recordedState }

// TakeRecord returns the changes since the last call. Every record must be written, in order.
func (l *Log) TakeRecord() *pb.Record {
	l.sequence++
	record := &pb.Record{
		Sequence:      l.sequence,
		Term:          l.Term,
		Vote:          l.Vote,
		CommitIndex:   l.CommitIndex,
		Complete:      l.Complete,
		TailUncertain: l.TailUncertain,
		Epoch:         l.Epoch,
		Base:          l.base.ToProto(),
		LastIndex:     l.GetLast().Index,
		Entries:       EntriesToProto(l.GetEntriesAfter(l.recordedIndex)),
	}
	// The Writer may release every record that ends at the base, so the next one repeats the membership.
	if l.membership != l.recordedMembership || l.recordedIndex == l.base.Index {
		record.Membership = l.membership
	}
	l.recordedState, l.recordedIndex, l.recordedMembership, l.changed = l.State, record.GetLastIndex(), l.membership, false
	return record
}
