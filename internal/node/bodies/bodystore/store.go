// Package bodystore stores claim bodies, the compressed members, by claim id on one replica.
//
// Bodies are appended to segment files, with one fsync for each group of concurrent writes, and are written
// again only to reclaim a segment with much garbage. A Pebble index maps each claim id to its newest record.
// Opening replays only the records that the index had not flushed; a corrupt index is rebuilt.
//
// A body is written before its claim is sealed, and the seal may never commit. Each record has a
// keep_until_index, past which the seal that wrote it can no longer be applied. The store raises it to the
// maximum over all earlier records. A second write of a body therefore never shortens its retention, and
// segments expire in order.
package bodystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"
)

const (
	defaultSegmentBytes = 128 << 20
	maxPendingBytes     = 128 << 20
	maxPendingWrites    = 1 << 14
)

var (
	// ErrNotFound means that the store has no body for the claim. Fetch it from a peer.
	ErrNotFound = errors.New("body not found")
	// ErrCorrupt means that the stored body is damaged. Fetch it from a peer and Put it again.
	ErrCorrupt = errors.New("corrupt body record")
	// ErrUnreadable means that a read error may hide an intact body.
	ErrUnreadable = errors.New("a body segment is unreadable")
	// ErrSearchIncomplete means that some segments have yet to be searched for a body. Repeat the call, which continues the search.
	ErrSearchIncomplete = errors.New("the search of the body segments is incomplete")
	// ErrBacklog means that too many writes are waiting for the disk. Retry after a backoff.
	ErrBacklog = errors.New("too many body writes are waiting for the disk")

	errClosed = errors.New("the body store is closed")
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

// Store holds one replica's bodies. It is safe for concurrent use.
type Store struct {
	config       Config
	lock         io.Closer
	index        *index
	writes       chan *pendingWrite
	lastWrite    atomic.Pointer[pendingWrite]
	pendingBytes *semaphore.Weighted
	closing      chan struct{}
	writerDone   chan struct{}
	// firstMutableSegment is the lowest segment that the writer may still append to.
	firstMutableSegment atomic.Uint32
	// damagedSegment is the segment of the latest failed read. The writer stops appending to it.
	damagedSegment atomic.Uint32
	// locationMutex makes the deletion of an orphan atomic with the checks that precede it.
	locationMutex sync.Mutex
	// recoveryMutex is held exclusively while the index is opened and replayed, and guards generation.
	recoveryMutex sync.RWMutex
	generation    uint64
	search        segmentSearch
}

// Open opens or creates a store. On a full or failing disk, the store refuses writes until the disk recovers.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	lock, err := lockDirectory(config.FS, config.Directory)
	if err != nil {
		return nil, fmt.Errorf("lock the body store in %s: %w", config.Directory, err)
	}
	store := &Store{
		config: config,
		lock:   lock,
		index: &index{
			fs:        config.FS,
			directory: config.FS.PathJoin(config.Directory, "index"),
			logger:    config.Logger,
		},
		writes:       make(chan *pendingWrite, maxPendingWrites),
		pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		closing:      make(chan struct{}),
		writerDone:   make(chan struct{}),
	}
	appender := &writer{store: store}
	if err := appender.recoverIndex(false); err != nil && !isDiskFailure(err) {
		store.index.closeDatabase()
		lock.Close()
		return nil, fmt.Errorf("open the body store in %s: %w", config.Directory, err)
	}
	go appender.runWriteLoop()
	return store, nil
}

func lockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return fs.Lock(fs.PathJoin(directory, "LOCK"))
}

// Close fails the writes that have not started and releases the files.
func (s *Store) Close() error {
	close(s.closing)
	<-s.writerDone
	s.index.closeDatabase()
	return s.lock.Close()
}

// Put returns nil once body is durable. If the claim is not sealed, the body is kept at least until the applied
// index passes keepUntilIndex. The caller must not modify body afterwards.
func (s *Store) Put(ctx context.Context, claimID common.Hash, body []byte, keepUntilIndex uint64) error {
	if len(body) == 0 || len(body) > MaxBodyBytes {
		return fmt.Errorf("a body has %d bytes, expected 1 to %d", len(body), MaxBodyBytes)
	}
	if !s.pendingBytes.TryAcquire(int64(len(body))) {
		return ErrBacklog
	}
	write := &pendingWrite{claimID: claimID, body: body, keepUntilIndex: keepUntilIndex, done: make(chan struct{})}
	select {
	case s.writes <- write:
		s.lastWrite.Store(write)
		return s.waitForWrite(ctx, write)
	default:
		s.pendingBytes.Release(int64(len(body)))
		return ErrBacklog
	}
}

// WaitForBacklog returns once the writes that are queued at the call have ended, or ctx has.
func (s *Store) WaitForBacklog(ctx context.Context) {
	if last := s.lastWrite.Load(); last != nil {
		_ = s.waitForWrite(ctx, last) // Put reports the error.
	}
}

func (s *Store) waitForWrite(ctx context.Context, write *pendingWrite) error {
	select {
	case <-write.done:
		return write.err
	case <-s.writerDone:
		return errClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Get returns a body after verifying its checksum.
func (s *Store) Get(claimID common.Hash) ([]byte, error) {
	found, err := s.index.findBody(claimID)
	if err != nil {
		return nil, err
	}
	if found.Segment == 0 {
		return nil, ErrNotFound
	}
	body, err := s.readRecord(claimID, found)
	if err == nil {
		return body, nil
	}
	if current, findErr := s.index.findBody(claimID); findErr == nil && current != found {
		return s.Get(claimID) // DeleteOrphans removed the segment after the lookup.
	}
	s.damagedSegment.Store(uint32(found.Segment))
	if !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("segment %d: %w", found.Segment, err)
}

func (s *Store) readRecord(claimID common.Hash, start location) ([]byte, error) {
	segment, err := s.config.FS.Open(s.getSegmentPath(start.Segment))
	if err != nil {
		return nil, err
	}
	defer segment.Close()
	header, err := readRecordHeader(segment, start.Offset)
	if err != nil {
		return nil, err
	}
	if header.claimID != claimID {
		return nil, fmt.Errorf("offset %d holds claim %s", start.Offset, header.claimID)
	}
	return readBody(segment, start.Offset, header)
}

// Has reports whether the index lists a body. It reads only a body in a segment that CheckSegments or VerifyBodies found damaged.
// If the claim was sealed before the call, a body that it reports is never deleted.
func (s *Store) Has(claimID common.Hash) (bool, error) {
	s.locationMutex.Lock()
	found, err := s.index.findBody(claimID)
	s.locationMutex.Unlock()
	if err != nil || found.Segment == 0 {
		return false, err
	}
	if isDamaged, err := s.index.isDamaged(found.Segment); err != nil || !isDamaged {
		return err == nil, err
	}
	_, err = s.readRecord(claimID, found)
	return err == nil, nil
}

// Cursor states that the store has the body of every claim up to Sequence. It is part of the index, so it
// reverts whenever the index loses entries.
type Cursor struct {
	Sequence uint64
	// Generation is never 0, and changes when the index is reopened or a segment is found damaged. Both can lose bodies, so the results
	// of Has in an earlier generation are void.
	Generation uint64
}

// GetCursor returns the saved cursor.
func (s *Store) GetCursor() (Cursor, error) {
	s.recoveryMutex.RLock()
	defer s.recoveryMutex.RUnlock()
	cursor := Cursor{Generation: s.generation}
	err := s.index.readValue([]byte(cursorKey), &cursor.Sequence)
	return cursor, err
}

// SetCursor saves a cursor. It fails if the index was reopened since GetCursor returned its generation.
func (s *Store) SetCursor(cursor Cursor) error {
	s.recoveryMutex.RLock()
	defer s.recoveryMutex.RUnlock()
	if cursor.Generation != s.generation {
		return fmt.Errorf("the body cursor has generation %d, expected %d", cursor.Generation, s.generation)
	}
	return s.index.writeUpdates(indexUpdate{[]byte(cursorKey), cursor.Sequence})
}
