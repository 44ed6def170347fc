package raftlog

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// MaxNumber bounds the terms and indexes that a replica accepts from a peer, so that none overflows.
const MaxNumber = 1 << 62

// EntryID identifies an entry. Two logs that contain the same EntryID are equal up to it.
type EntryID struct {
	Term, Index uint64
}

// IdentifyEntry returns the term and index of entry.
func IdentifyEntry(entry *raftpb.Entry) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// EntryIDFromProto is the inverse of ToProto.
func EntryIDFromProto(id *pb.EntryID) EntryID {
	return EntryID{Term: id.GetTerm(), Index: id.GetIndex()}
}

// ToProto returns the wire form of id.
func (id EntryID) ToProto() *pb.EntryID {
	return &pb.EntryID{Term: id.Term, Index: id.Index}
}

// Compare orders the last entries of logs as Raft elections do: by term, then by index.
func (id EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

// CanFollow reports whether a log can hold entries directly after previous.
func CanFollow(previous EntryID, entries []*raftpb.Entry) bool {
	for _, entry := range entries {
		next := IdentifyEntry(entry)
		if next.Index != previous.Index+1 || next.Term < max(previous.Term, 1) || next.Term > MaxNumber {
			return false
		}
		previous = next
	}
	return true
}

// EntriesToProto returns the wire form of consecutive entries. It shares their data.
func EntriesToProto(entries []*raftpb.Entry) []*pb.Entry {
	encoded := make([]*pb.Entry, len(entries))
	for i, entry := range entries {
		encoded[i] = &pb.Entry{
			Term:              entry.GetTerm(),
			ChangesMembership: entry.GetType() == raftpb.EntryConfChangeV2,
			Data:              entry.GetData(),
		}
	}
	return encoded
}

// EntriesFromProto is the inverse of EntriesToProto for entries that start at firstIndex.
func EntriesFromProto(firstIndex uint64, encoded []*pb.Entry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded))
	for i, entry := range encoded {
		entries[i] = &raftpb.Entry{Term: new(entry.GetTerm()), Index: new(firstIndex + uint64(i)), Data: entry.GetData()}
		if entry.GetChangesMembership() {
			entries[i].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return entries
}
