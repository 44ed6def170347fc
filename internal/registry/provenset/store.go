package provenset

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// cacheBytes bounds the block cache and the memtables together.
const cacheBytes, memTableBytes = 64 << 20, 8 << 20

// store is one open database. It has no write-ahead log, and each batch includes the progress, so a crash leaves an earlier state.
// Pebble verifies a checksum of every block that it reads. The first error fails the store permanently.
type store struct {
	pebble        *pebble.DB
	guard         *failstop.Guard
	registryEpoch uint64

	// mutex orders the start of a query with the closing of the store.
	mutex    sync.Mutex
	isClosed bool
	queries  sync.WaitGroup

	// The remaining fields belong to the Set's goroutine. nextPendingKey is where MergePending continues.
	progress       progress
	nextPendingKey []byte
}

// openStore opens the database, or creates one for registryEpoch.
func openStore(config Config, registryEpoch uint64) (*store, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = fmt.Sprint("bcr.provenset.v", formatVersion), func(key []byte) int { return min(len(key), prefixSize) }
	options := &pebble.Options{
		FS: config.FS, Comparer: &comparer, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4, MaxOpenFiles: 1024,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit these.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	// Key suffixes are not versions, so values stay beside their keys.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	s := &store{guard: failstop.NewGuard(options, config.Logger.With("directory", config.Directory)), progress: progress{registryEpoch: registryEpoch}}
	var err error
	if s.pebble, err = pebble.Open(config.Directory, options); err != nil {
		return nil, cmp.Or(s.guard.Err(), err)
	}
	if err := s.loadProgress(); err != nil {
		return nil, errors.Join(err, s.pebble.Close())
	}
	s.registryEpoch = s.progress.registryEpoch
	return s, nil
}

func (s *store) loadProgress() error {
	reader, err := s.newCursor()
	if err != nil {
		return err
	}
	defer reader.close()
	return reader.readProgress(&s.progress)
}

// recordFailure fails s unless cause is nil, and returns the first failure of s.
func (s *store) recordFailure(cause error) error {
	s.guard.Fail(cause)
	return s.guard.Err()
}

func (s *store) flush() error {
	if err := s.guard.Err(); err != nil {
		return err
	}
	return s.guard.WaitForFlush(s.pebble.AsyncFlush())
}

// tryAcquire keeps s open until the caller calls queries.Done, unless it is closed.
func (s *store) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.queries.Add(1)
	}
	return !s.isClosed
}

func (s *store) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.queries.Wait()
	_, _ = s.flush(), s.pebble.Close() // The guard has logged any failure, and what is lost is indexed again.
}

// cursor reads one state of a store. One goroutine owns it. A read error fails the store, and ends the cursor's keys.
type cursor struct {
	store    *store
	iterator *pebble.Iterator
}

func (s *store) newCursor() (*cursor, error) {
	iterator, err := s.pebble.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, s.recordFailure(err)
	}
	return &cursor{s, iterator}, nil
}

func (c *cursor) close() { c.store.guard.Fail(c.iterator.Close()) }

// seekKey moves to the first key from target on that has its prefix, and reports whether there is one.
func (c *cursor) seekKey(target []byte) bool { return c.checkMove(c.iterator.SeekPrefixGE(target)) }

func (c *cursor) hasKey(key []byte) bool { return c.seekKey(key) && bytes.Equal(c.iterator.Key(), key) }

func (c *cursor) nextKey() bool { return c.checkMove(c.iterator.Next()) }

func (c *cursor) checkMove(isValid bool) bool {
	return c.store.recordFailure(c.iterator.Error()) == nil && isValid
}

// getValue returns the current value, which is valid until the next move.
func (c *cursor) getValue() []byte {
	value, err := c.iterator.ValueAndErr()
	c.store.guard.Fail(err)
	return value
}

// recordMalformed fails the store because of the current key or value.
func (c *cursor) recordMalformed() error {
	return c.store.recordFailure(fmt.Errorf("%w: key %x or its value is malformed", failstop.ErrCorrupt, c.iterator.Key()))
}
