package keyspace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// maxRetainedBufferBytes keeps one large transaction, such as genesis, from holding its memory for ever.
const maxRetainedBufferBytes = 8 << 20

// write is one operation of a WriteBuffer. Its key is content[keyStart:valueStart], and its value follows.
type write struct {
	// sortKey is the 8 bytes of the key after the table, which decide most comparisons.
	sortKey                   uint64
	keyStart, valueStart, end int
	kind                      pebble.InternalKeyKind
}

// tableWrites is the part of a WriteBuffer for one table.
type tableWrites struct {
	// writes is in program order. No write precedes a range deletion that covers its key.
	writes []write
	// indexedCount is the length of the prefix of writes that is in WriteBuffer.indexed.
	indexedCount int
	// isRead is set by the first read, which decides whether WriteBuffer.indexed gets the previous buffer's writes too.
	isRead, hasPreviousWrites bool
}

// WriteBuffer holds the uncommitted writes of a transaction, and reads through them. It differs from an indexed
// Pebble batch in two ways: it indexes the writes to a table only if that table is read, and it commits in key
// order, because the memtable is a skip list that starts each search from the previous key. One goroutine at a time owns it.
//
// A read never waits for the commit of the previous transaction. It repeats that one's writes to the table beneath its own, which
// gives the same result whether or not the database has them yet.
type WriteBuffer struct {
	Database *pebble.DB
	// Previous is nil, or the only other buffer whose writes Database may lack. Its CommitWrites may be concurrent, and no other method.
	Previous *WriteBuffer

	content []byte
	tables  [TableCount]tableWrites
	// indexed is nil until a read needs it.
	indexed *pebble.Batch
	// CommitWrites changes only these.
	sorted      []write
	isCommitted atomic.Bool
}

func makeSortKey(key []byte) uint64 {
	var sortKey [NumberSize]byte
	copy(sortKey[:], key[1:])
	return binary.BigEndian.Uint64(sortKey[:])
}

// AddWrite copies key and value. A range deletion must lie within one table.
func (b *WriteBuffer) AddWrite(kind pebble.InternalKeyKind, key, value []byte) {
	target := &b.tables[key[0]]
	if kind == pebble.InternalKeyKindRangeDelete {
		target.indexedCount = 0
		target.writes = slices.DeleteFunc(target.writes, func(earlier write) bool {
			return earlier.kind != kind && bytes.Compare(key, b.getKey(earlier)) <= 0 && bytes.Compare(b.getKey(earlier), value) < 0
		})
	}
	keyStart := len(b.content)
	b.content = append(append(b.content, key...), value...)
	target.writes = append(target.writes, write{makeSortKey(key), keyStart, keyStart + len(key), len(b.content), kind})
}

// CountWrites returns the number of the writes to all tables.
func (b *WriteBuffer) CountWrites() (count int) {
	for i := range b.tables {
		count += len(b.tables[i].writes)
	}
	return count
}

// Get implements Source.
func (b *WriteBuffer) Get(key []byte) ([]byte, io.Closer, error) {
	owner := b
	last, isKnown := b.findLastWrite(key)
	if isKnown && last == nil && b.Previous != nil && !b.Previous.isCommitted.Load() {
		owner = b.Previous
		last, isKnown = owner.findLastWrite(key)
	}
	switch {
	case isKnown && last == nil:
		return b.Database.Get(key)
	case isKnown && last.kind == pebble.InternalKeyKindSet:
		return owner.content[last.valueStart:last.end], io.NopCloser(nil), nil
	}
	source, err := b.prepareRead(Table(key[0]))
	if err != nil {
		return nil, nil, err
	}
	return source.Get(key)
}

// findLastWrite returns the last write to key, or nil. Without isKnown, it has met a range deletion or its limit first. A short search
// costs less than indexing the table, which copies every value.
func (b *WriteBuffer) findLastWrite(key []byte) (_ *write, isKnown bool) {
	const maxSearchedCount = 1024
	writes, sortKey := b.tables[key[0]].writes, makeSortKey(key)
	for i := len(writes) - 1; i >= 0; i-- {
		switch next := &writes[i]; {
		case next.kind == pebble.InternalKeyKindRangeDelete || len(writes)-i > maxSearchedCount:
			return nil, false
		case next.sortKey == sortKey && bytes.Equal(b.getKey(*next), key):
			return next, true
		}
	}
	return nil, true
}

// NewIter implements Source. The caller must read only the table of options.LowerBound.
func (b *WriteBuffer) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	source, err := b.prepareRead(Table(options.LowerBound[0]))
	if err != nil {
		return nil, err
	}
	return source.NewIter(options)
}

// prepareRead returns a reader that sees every write to target.
func (b *WriteBuffer) prepareRead(target Table) (Source, error) {
	pending := &b.tables[target]
	var previousWrites []write
	if !pending.isRead && b.Previous != nil && !b.Previous.isCommitted.Load() {
		previousWrites = b.Previous.tables[target].writes
		pending.hasPreviousWrites = len(previousWrites) > 0
	}
	if pending.isRead = true; len(pending.writes) == 0 && !pending.hasPreviousWrites {
		return b.Database, nil
	}
	if b.indexed == nil {
		b.indexed = b.Database.NewIndexedBatch()
	}
	err := cmp.Or(b.Previous.copyWrites(b.indexed, previousWrites), b.copyWrites(b.indexed, pending.writes[pending.indexedCount:]))
	pending.indexedCount = len(pending.writes)
	return b.indexed, err
}

func (b *WriteBuffer) copyWrites(batch *pebble.Batch, writes []write) (err error) {
	for _, next := range writes {
		switch key, value := b.getKey(next), b.content[next.valueStart:next.end]; next.kind {
		case pebble.InternalKeyKindSet:
			err = batch.Set(key, value, nil)
		case pebble.InternalKeyKindRangeDelete:
			err = batch.DeleteRange(key, value, nil)
		default:
			err = batch.Delete(key, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *WriteBuffer) getKey(buffered write) []byte {
	return b.content[buffered.keyStart:buffered.valueStart]
}

// compareWrites orders by key, and writes to one key in program order.
func (b *WriteBuffer) compareWrites(left, right write) int {
	if left.sortKey != right.sortKey {
		return cmp.Compare(left.sortKey, right.sortKey)
	}
	return cmp.Or(bytes.Compare(b.getKey(left), b.getKey(right)), left.keyStart-right.keyStart)
}

// CommitWrites applies the writes atomically, without waiting for the disk. It includes the pairs that writeExtra puts, which no read
// through a buffer may depend on. Only ClearWrites may follow it.
func (b *WriteBuffer) CommitWrites(writeExtra func(put func(key, value []byte))) error {
	batch := b.Database.NewBatchWithSize(len(b.content) * 9 / 8) // The margin is for the record headers.
	defer batch.Close()
	for i := range b.tables {
		b.sorted = append(b.sorted[:0], b.tables[i].writes...)
		slices.SortFunc(b.sorted, b.compareWrites)
		if err := b.copyWrites(batch, b.sorted); err != nil {
			return err
		}
	}
	writeExtra(func(key, value []byte) { _ = batch.Set(key, value, nil) }) // Only an indexed batch can fail.
	err := batch.Commit(pebble.NoSync)
	b.isCommitted.Store(err == nil)
	return err
}

// ClearWrites empties b for another transaction.
func (b *WriteBuffer) ClearWrites() {
	if b.indexed != nil {
		_ = b.indexed.Close() // Only a second Close fails.
	}
	if cap(b.content) > maxRetainedBufferBytes {
		*b = WriteBuffer{Database: b.Database, Previous: b.Previous}
	}
	b.content, b.indexed = b.content[:0], nil
	b.isCommitted.Store(false)
	for i := range b.tables {
		b.tables[i] = tableWrites{writes: b.tables[i].writes[:0]}
	}
}
