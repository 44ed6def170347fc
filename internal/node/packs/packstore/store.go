// Package packstore keeps the packs of one replica.
//
// Packs are appended to segment files, with one fsync for each group of concurrent writes, so the number of files follows the
// bytes and not the packs. A Pebble index maps each name to all of its copies. The segments are the only source of truth: a
// segment whose size differs from the indexed one is indexed again, which covers a crash, a lost index, a truncated file and
// one that was put back.
//
// A copy is either counted or suspect. A counted copy was intact and durable when it was last read or written. A suspect one
// has failed a read, or was found where a client may have chosen its bytes. It never makes the replica a holder of its pack, but
// is offered to readers that verify it.
//
// The store starts no goroutine of its own, so it runs in the deterministic simulation. Any call blocks while the disk hangs.
package packstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
)

const defaultSegmentBytes = 128 << 20

var (
	// ErrIndexing means that a segment may hold copies which the index lacks. Repeat the call after IndexNextSegment.
	ErrIndexing = errors.New("the pack segments are still being indexed")
	// ErrUnreadable means that a read error may hide an intact copy. It lasts until the disk recovers or the file is moved away.
	ErrUnreadable = errors.New("a pack segment is unreadable")
	// ErrBacklog means that too many writes are waiting for the disk. Retry after a backoff.
	ErrBacklog = errors.New("too many packs are waiting for the disk")
	// ErrOutdated means that the store has lost copies or marks since GetCursor. Start again from the current cursor.
	ErrOutdated = errors.New("the pack cursor is outdated")

	errIndexClosed = errors.New("the pack index is closed")
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size at which a new segment starts. The default is 128 MiB.
	SegmentBytes int64
	// Logger is optional.
	Logger *slog.Logger
}

// Store holds one replica's packs. It is safe for concurrent use. Its locks are taken in the order of its fields.
type Store struct {
	config Config
	lock   io.Closer

	// maintenanceMutex excludes the checks, the indexing and the collection of segments from each other.
	maintenanceMutex sync.Mutex
	// checkCount counts the calls of CheckSegments that have begun to list the files, and checkErr is the result of the last.
	checkCount atomic.Uint64
	checkErr   error
	// unevictableSegments has those in which the eviction has met a damaged header or pack.
	unevictableSegments []segmentNumber

	writer writer

	// mutex guards index. It is held exclusively for each update.
	mutex sync.RWMutex
	index index
}

// Open opens or creates a store. It reads no segment: call IndexNextSegment until it has none left. On a full or failing
// disk the store opens too, and refuses writes until the disk recovers.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create %s: %w", config.Directory, err)
	}
	lock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock the pack store in %s: %w", config.Directory, err)
	}
	store := &Store{config: config, lock: lock, index: index{config: config}}
	store.writer.store, store.writer.slot = store, make(chan struct{}, 1)
	if err := store.CheckSegments(); err != nil && !isDiskFailure(err) {
		return nil, errors.Join(fmt.Errorf("open the pack store in %s: %w", config.Directory, err), store.Close())
	}
	return store, nil
}

// Close releases the files. No other call may be in progress.
func (s *Store) Close() error {
	s.writer.closeSegment()
	s.index.closeDatabase()
	return s.lock.Close()
}

// Range selects bytes of a pack. The zero value selects all of them.
type Range struct{ Offset, Size uint32 }

// Read returns a range of the newest counted copy, or nil if there is none. It verifies a whole pack, and suspects a copy that
// fails. The caller verifies any other range.
func (s *Store) Read(name common.Hash, selected Range) ([]byte, error) {
	copies, _, err := s.findCopies(name)
	for _, stored := range copies {
		if stored.IsSuspect {
			continue
		}
		content, readErr := s.readCopy(name, stored, selected)
		if readErr == nil {
			return content, nil
		}
		err = errors.Join(readErr, s.suspectCopy(name, stored, readErr))
	}
	return nil, err
}

// maxOfferedBytes is the size from which ReadCopies adds no further copy.
const maxOfferedBytes = 16 << 20

// ReadCopies returns a range of each copy, for a caller that verifies them. They can be damaged or short. One intact copy of a
// whole pack replaces all others. Unless it also returns an error, no segment has a further copy.
func (s *Store) ReadCopies(name common.Hash, selected Range) (contents [][]byte, _ error) {
	if selected == (Range{}) {
		if content, _ := s.Read(name, selected); content != nil { // A failed copy is read again below.
			return [][]byte{content}, nil
		}
	}
	copies, gapErr, err := s.findCopies(name)
	offeredBytes := 0
	for _, stored := range copies {
		content, readErr := s.readCopy(name, stored, selected)
		if len(content) > 0 && offeredBytes < maxOfferedBytes {
			contents, offeredBytes = append(contents, content), offeredBytes+len(content)
		}
		if isDiskFailure(readErr) {
			err = readErr
		}
	}
	if err != nil && !errors.Is(gapErr, ErrIndexing) {
		return contents, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return contents, gapErr
}

// findCopies returns the copies of name, newest first. gapErr is why the index may lack one.
func (s *Store) findCopies(name common.Hash) (copies []packCopy, gapErr, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry, err := s.index.getEntry(name)
	for i := range entry.copies {
		entry.copies[i].IsSuspect = !s.index.isCounted(entry.copies[i])
	}
	return entry.copies, s.index.describeGap(), err
}

func (s *Store) suspectCopy(name common.Hash, failed packCopy, cause error) error {
	s.config.Logger.Warn("a stored pack is damaged or unreadable", "pack", name, "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(cause, errOtherPack) { // The file was replaced by one of the same size.
		s.index.queueSegment(failed.Segment)
	}
	var cursorErr error
	err := s.index.updateEntries([]common.Hash{name}, func(_ int, entry *indexEntry) {
		if i := entry.findCopy(failed); i >= 0 {
			entry.copies[i].IsSuspect = true
		}
		if entry.sealedNumber != 0 && !s.index.isHeld(entry) {
			s.index.damagedNumbers[name], cursorErr = entry.sealedNumber, s.index.lowerCursor(entry.sealedNumber-1)
		}
	})
	return errors.Join(err, cursorErr)
}

// ListDamaged returns, in ascending order, the numbers of the packs that a failed read has left without a counted copy since
// MarkSealed.
func (s *Store) ListDamaged() []uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Values(s.index.damagedNumbers))
}

// Cursor is how far a replica has compared the store with the registry's table of packs. It is part of the index, so it reverts
// whenever the index loses marks.
type Cursor struct {
	// LogID identifies the history of the table.
	LogID uint64
	// Every pack through HeldNumber is marked as sealed, and has a counted copy or is in the archive.
	HeldNumber uint64
	// ScrubbedNumber is the last pack that the scrub has read.
	ScrubbedNumber uint64
}

// Generation changes when the store may have lost copies or marks, which voids the earlier results of MarkSealed. It is never 0.
type Generation uint64

// GetCursor returns the saved cursor.
func (s *Store) GetCursor() (cursor Cursor, _ Generation, _ error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	err := s.index.readValue([]byte{cursorKey}, &cursor)
	return cursor, s.index.generation, err
}

// SetCursor saves cursor, but with a HeldNumber below those of ListDamaged.
func (s *Store) SetCursor(generation Generation, cursor Cursor) error {
	return s.updateIndex(generation, func() error {
		for _, number := range s.index.damagedNumbers {
			cursor.HeldNumber = min(cursor.HeldNumber, number-1)
		}
		return s.index.writeValue([]byte{cursorKey}, cursor)
	})
}

// Status is what the store knows about a sealed pack.
type Status struct {
	// IsHeld means that the pack has a counted copy.
	IsHeld bool
	// IsLost is set by MarkLost, until the pack is stored again.
	IsLost bool
}

// MarkSealed exempts packs from the collection, whether or not the store has them yet. They are consecutive in the
// registry's table, from firstNumber on.
func (s *Store) MarkSealed(generation Generation, firstNumber uint64, names []common.Hash) ([]Status, error) {
	statuses := make([]Status, len(names))
	err := updateInChunks(names, func(start int, chunk []common.Hash) error {
		return s.updateIndex(generation, func() error {
			return s.index.updateEntries(chunk, func(i int, entry *indexEntry) {
				entry.sealedNumber = firstNumber + uint64(start+i)
				statuses[start+i] = Status{IsHeld: s.index.isHeld(entry), IsLost: entry.isLost}
			})
		})
	})
	return statuses, err
}

// MarkLost records that every replica was found to lack a pack.
func (s *Store) MarkLost(name common.Hash) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.updateEntries([]common.Hash{name}, func(_ int, entry *indexEntry) { entry.isLost = !s.index.isHeld(entry) })
}

// IsHeld reports whether name has a counted copy. It reads no segment.
func (s *Store) IsHeld(name common.Hash) (bool, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry, err := s.index.getEntry(name)
	return s.index.isHeld(&entry), err
}

func (s *Store) updateIndex(generation Generation, update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if generation != s.index.generation {
		return ErrOutdated
	}
	return update()
}

// updateChunkCount bounds the entries that are updated under one hold of Store.mutex, for which a write's acknowledgement waits.
const updateChunkCount = 64

func updateInChunks(names []common.Hash, update func(start int, chunk []common.Hash) error) error {
	for start := 0; start < len(names); start += updateChunkCount {
		if err := update(start, names[start:min(start+updateChunkCount, len(names))]); err != nil {
			return err
		}
	}
	return nil
}
