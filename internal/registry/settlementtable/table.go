// Package settlementtable has the keys of keyspace.SettlementTable. Consecutive claims that become final in one tick with one deadline
// share a key. It begins with the last of them, so the first key at or after a sequence is the only one that can include it.
package settlementtable

import (
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// MakeKey returns the key of the settlement that the claims of r share.
func MakeKey(r claimlog.Range) []byte {
	if r.First == r.Last {
		return keyspace.SettlementTable.MakeKey(uint64(r.Last))
	}
	return keyspace.SettlementTable.MakeKey(uint64(r.Last), uint64(r.First))
}

// DecodeKey is the inverse of MakeKey.
func DecodeKey(key []byte) claimlog.Range {
	return claimlog.Range{First: claimlog.Sequence(keyspace.ReadNumber(key[len(key)-keyspace.NumberSize:], 0)), Last: claimlog.Sequence(keyspace.ReadNumber(key[1:], 0))}
}

const sequencesPerWord = 64

// Set is a bitmap of the settled claims of one state, whose words are loaded on demand. Spans are not in seal
// order, so a seek for each would cost ten times as much as their scan.
type Set struct {
	cursor keyspace.Cursor
	words  map[claimlog.Sequence]uint64
}

// NewSet returns the set of tables, which the caller must close.
func NewSet(tables *keyspace.Reader) Set {
	return Set{cursor: tables.NewCursor(keyspace.SettlementTable)}
}

// Close releases the cursor of s.
func (s *Set) Close() { s.cursor.Close() }

// ContainsClaim reports whether the claim with sequence is settled.
func (s *Set) ContainsClaim(sequence claimlog.Sequence) (_ bool, err error) {
	first := sequence - sequence%sequencesPerWord
	word, isLoaded := s.words[first]
	if !isLoaded {
		if word, err = s.loadWord(first); err != nil {
			return false, err
		}
		if s.words == nil {
			s.words = make(map[claimlog.Sequence]uint64)
		}
		s.words[first] = word
	}
	return word>>(sequence-first)&1 != 0, nil
}

func (s *Set) loadWord(first claimlog.Sequence) (word uint64, _ error) {
	for next, end := first, first+sequencesPerWord; next < end; {
		key, _, err := s.cursor.SeekKey(keyspace.SettlementTable.MakeKey(uint64(next)))
		if key == nil || err != nil {
			return word, err
		}
		settled := DecodeKey(key)
		for next = max(next, settled.First); next <= settled.Last && next < end; next++ {
			word |= 1 << (next - first)
		}
	}
	return word, nil
}
