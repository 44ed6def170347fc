package statedelta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
)

// Digest hashes the pairs of the merged tables in key order.
type Digest struct{ sum uint64 }

// AddPair ignores the other tables.
func (d *Digest) AddPair(key, value []byte) {
	if IsMerged(keyspace.Table(key[0])) {
		var input [3 * keyspace.NumberSize]byte
		d.sum = xxhash.Sum64(keyspace.AppendNumbers(input[:0], d.sum, xxhash.Sum64(key), xxhash.Sum64(value)))
	}
}

// Encode returns the argument of Merger.Finish.
func (d *Digest) Encode() []byte { return binary.BigEndian.AppendUint64(nil, d.sum) }

// Merger interleaves the pairs of a snapshot with the receiver's own. One goroutine owns it.
type Merger struct {
	write  snapshotstream.Visitor
	digest Digest
	// ownKey and ownValue are the next own pair. ownKey is nil after the last, and ownErr is then the result of the scan.
	ownKey, ownValue []byte
	ownErr           error
	nextOwnPair      func() ([]byte, []byte, bool)
	// Close ends the scan.
	Close func()
}

// ErrOwnPairs wraps the failures that a snapshot without a base would not have.
var ErrOwnPairs = errors.New("the receiver's pairs are not those that the snapshot omits")

// NewMerger passes the result to write. scanOwn visits the receiver's pairs in key order.
func NewMerger(scanOwn func(snapshotstream.Visitor) error, write snapshotstream.Visitor) *Merger {
	m := &Merger{write: write}
	m.nextOwnPair, m.Close = iter.Pull2(func(yield func(key, value []byte) bool) {
		m.ownErr = scanOwn(func(key, value []byte) error {
			if IsMerged(keyspace.Table(key[0])) && !yield(key, value) {
				return ErrOwnPairs
			}
			return nil
		})
	})
	m.ownKey, m.ownValue, _ = m.nextOwnPair()
	return m
}

// AddPair writes the own pairs that precede key, and then the pair itself, which replaces an own one.
func (m *Merger) AddPair(key, value []byte) error {
	if err := m.writeOwnPairsThrough(key); err != nil {
		return err
	}
	m.digest.AddPair(key, value)
	return m.write(key, value)
}

// Finish writes the remaining own pairs, and compares the result with the source's.
func (m *Merger) Finish(encodedDigest []byte) error {
	if err := m.writeOwnPairsThrough(keyspace.FirstLocalTable.MakeKey()); err != nil {
		return err
	}
	if !bytes.Equal(m.digest.Encode(), encodedDigest) {
		return ErrOwnPairs
	}
	return nil
}

func (m *Merger) writeOwnPairsThrough(key []byte) error {
	if keyspace.Table(key[0]) == keyspace.SettlementTable {
		key = key[:min(len(key), 1+keyspace.NumberSize)]
	}
	for ; m.ownKey != nil; m.ownKey, m.ownValue, _ = m.nextOwnPair() {
		if bytes.Compare(m.ownKey, key) < 0 {
			m.digest.AddPair(m.ownKey, m.ownValue)
			if err := m.write(m.ownKey, m.ownValue); err != nil {
				return err
			}
		} else if !bytes.Equal(m.ownKey, key) && (keyspace.Table(key[0]) != keyspace.SettlementTable || !bytes.HasPrefix(m.ownKey, key)) {
			return nil
		}
	}
	if m.ownErr != nil {
		return errors.Join(ErrOwnPairs, m.ownErr)
	}
	return nil
}
