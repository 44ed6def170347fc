// Package deadlinetable has the entries of keyspace.DeadlineTable, which is the queue of the swept claims by the time at which they are due.
package deadlinetable

import (
	"cmp"
	"math"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// Position is a key of the table. It is stored with encoding/binary, so its fields are part of the format.
type Position struct {
	DueMs    statemachine.ClockReading
	Sequence claimlog.Sequence
}

// EndPosition follows every key.
var EndPosition = Position{DueMs: math.MaxUint64, Sequence: math.MaxUint64}

// MakeKey returns the key of p.
func (p Position) MakeKey() []byte {
	return keyspace.DeadlineTable.MakeKey(uint64(p.DueMs), uint64(p.Sequence))
}

// IsBefore reports whether the key of p precedes that of other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.DueMs, other.DueMs), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

// Entry is the claims from Sequence through LastSequence, whose windows end at Deadline.
type Entry struct {
	Position
	LastSequence claimlog.Sequence
	Deadline     statemachine.ClockReading
}

// DecodeEntry is the inverse of MakeKey and EncodeValue.
func DecodeEntry(key, value []byte) Entry {
	position := Position{DueMs: statemachine.ClockReading(keyspace.ReadNumber(key[1:], 0)), Sequence: claimlog.Sequence(keyspace.ReadNumber(key[1:], 1))}
	entry := Entry{Position: position, LastSequence: position.Sequence, Deadline: statemachine.ClockReading(keyspace.ReadNumber(value, 0))}
	if len(value) > keyspace.NumberSize {
		entry.LastSequence = claimlog.Sequence(keyspace.ReadNumber(value, 1))
	}
	return entry
}

// EncodeValue returns the value of the key of e.
func (e Entry) EncodeValue() []byte {
	if e.LastSequence == e.Sequence {
		return keyspace.AppendNumbers(nil, uint64(e.Deadline))
	}
	return keyspace.AppendNumbers(nil, uint64(e.Deadline), uint64(e.LastSequence))
}
