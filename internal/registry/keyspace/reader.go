package keyspace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// Health turns the errors of one database into its permanent failure.
type Health struct{ Guard *failstop.Guard }

// RecordFailure records cause unless it is nil, and returns it as a StorageFailure.
func (h Health) RecordFailure(cause error) error {
	if cause == nil {
		return nil
	}
	h.Guard.Fail(cause)
	return h.CheckHealth()
}

// RecordCorruption records that stored data violates the format.
func (h Health) RecordCorruption(format string, args ...any) error {
	return h.RecordFailure(fmt.Errorf("%w: %s", failstop.ErrCorrupt, fmt.Sprintf(format, args...)))
}

// CheckHealth returns a StorageFailure if the database has failed.
func (h Health) CheckHealth() error {
	if h.Guard.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", apierror.New(apierror.StorageFailure, "state storage failed"), h.Guard.Err())
}

// Source is the part of pebble.Reader that a Reader uses.
type Source interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

// Reader reads one consistent state. An I/O error or an undecodable value fails the database and is returned as a
// StorageFailure, never as an absent key.
type Reader struct {
	Source Source
	Health
	// Iterators is nil if reads must see the later writes to Source.
	Iterators *IteratorPool
}

// FindKeyBefore returns a copy of the last key of table that precedes upper, or nil.
func (r *Reader) FindKeyBefore(table Table, upper []byte) ([]byte, error) {
	iterator, err := r.Source.NewIter(&pebble.IterOptions{LowerBound: table.MakeKey(), UpperBound: upper})
	if err != nil {
		return nil, r.RecordFailure(err)
	}
	defer iterator.Close()
	if !iterator.Last() {
		return nil, r.RecordFailure(iterator.Error())
	}
	return bytes.Clone(iterator.Key()), nil
}

// GetBytes returns a copy of the value of key, or nil if there is none.
func (r *Reader) GetBytes(key []byte) ([]byte, error) {
	value, closer, err := r.Source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, r.RecordFailure(err)
	}
	value = append([]byte{}, value...)
	return value, r.RecordFailure(closer.Close())
}

// GetMessage decodes the value of key into message, and reports whether key exists.
func (r *Reader) GetMessage(key []byte, message proto.Message) (bool, error) {
	value, err := r.GetBytes(key)
	if value == nil || err != nil {
		return false, err
	}
	return true, r.DecodeValue(key, value, message)
}

// RequireMessage is GetMessage for a key that other state refers to.
func (r *Reader) RequireMessage(key []byte, message proto.Message) error {
	found, err := r.GetMessage(key, message)
	if err == nil && !found {
		return r.RecordCorruption("key %x is missing", key)
	}
	return err
}

// DecodeValue replaces the content of message.
func (r *Reader) DecodeValue(key, value []byte, message proto.Message) error {
	if err := proto.Unmarshal(value, message); err != nil {
		return r.RecordCorruption("value of key %x: %v", key, err)
	}
	return nil
}

// ScanRange calls visit for each key in [lower, upper) until it returns false or an error. The arguments of
// visit are valid only during the call.
func (r *Reader) ScanRange(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := r.Source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return r.RecordFailure(err)
	}
	defer iterator.Close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		// A long scan must end when the database fails, because Store.Reopen waits for its view.
		if err := cmp.Or(r.RecordFailure(err), r.CheckHealth()); err != nil {
			return err
		}
		if proceed, err := visit(iterator.Key(), value); !proceed || err != nil {
			return err
		}
	}
	return r.RecordFailure(iterator.Error())
}

// Cursor looks up keys of one table with one iterator, which makes ascending lookups of nearby keys several
// times cheaper than separate gets. The iterator is opened by the first seek and does not see later writes.
type Cursor struct {
	reader   *Reader
	table    Table
	iterator *pebble.Iterator
	// lastTarget is that of the previous seek. No key lies between it and the iterator.
	lastTarget []byte
}

// NewCursor returns a cursor of table, which the caller must close.
func (r *Reader) NewCursor(table Table) Cursor { return Cursor{reader: r, table: table} }

// SeekKey returns the first key at or after target and its value, or nil. Both are valid until the next seek.
func (c *Cursor) SeekKey(target []byte) (key, value []byte, err error) {
	if c.iterator == nil {
		options := pebble.IterOptions{LowerBound: c.table.MakeKey(), UpperBound: c.table.MakeUpperBound()}
		if c.iterator, err = c.reader.Source.NewIter(&options); err != nil {
			return nil, nil, c.reader.RecordFailure(err)
		}
	}
	if !c.moveIterator(target) {
		return nil, nil, c.reader.RecordFailure(c.iterator.Error())
	}
	value, err = c.iterator.ValueAndErr()
	return c.iterator.Key(), value, c.reader.RecordFailure(err)
}

// moveIterator is SeekGE, which searches every level, unless the result is the current key or the next.
func (c *Cursor) moveIterator(target []byte) (isValid bool) {
	isAscending := c.lastTarget != nil && bytes.Compare(c.lastTarget, target) <= 0
	c.lastTarget = append(c.lastTarget[:0], target...)
	isBeforeTarget := func() bool { return c.iterator.Valid() && bytes.Compare(c.iterator.Key(), target) < 0 }
	if isAscending && isBeforeTarget() {
		c.iterator.Next()
	}
	if isAscending && !isBeforeTarget() {
		return c.iterator.Valid()
	}
	return c.iterator.SeekGE(target)
}

// Close releases the iterator.
func (c *Cursor) Close() {
	if c.iterator != nil {
		_ = c.iterator.Close() // SeekKey has returned any error.
	}
}
