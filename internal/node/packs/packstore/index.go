package packstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

const (
	indexDirectory = "index-2"
	// legacyIndexDirectory held the index of a release without packs. Its segments have the same format.
	legacyIndexDirectory = "index"
)

// The keys of the index. Each value is the big-endian encoding of the named type.
const (
	cursorKey        = 'c' // Cursor
	packKeyPrefix    = 'p' // + name: indexEntry
	segmentKeyPrefix = 's' // + segmentNumber: segmentState
)

// packCopy locates a record.
type packCopy struct {
	Segment segmentNumber
	// Version is that of the indexing that found the record.
	Version uint32
	// Offset is that of the header, and Size that of the content.
	Offset, Size uint32
	IsSuspect    bool
}

type indexEntry struct {
	// sealedNumber is the pack's number in the registry's table, or 0 until MarkSealed.
	sealedNumber uint64
	isLost       bool
	// copies is ordered from the last one added.
	copies []packCopy
}

func (e *indexEntry) findCopy(expected packCopy) int {
	return slices.IndexFunc(e.copies, func(stored packCopy) bool {
		return stored.Segment == expected.Segment && stored.Offset == expected.Offset
	})
}

// addCopy replaces a copy at the same location.
func (e *indexEntry) addCopy(added packCopy) {
	e.removeCopy(added)
	e.copies, e.isLost = slices.Insert(e.copies, 0, added), e.isLost && added.IsSuspect
}

func (e *indexEntry) removeCopy(removed packCopy) {
	if i := e.findCopy(removed); i >= 0 {
		e.copies = slices.Delete(e.copies, i, i+1)
	}
}

// encode returns nil for an empty entry.
func (e *indexEntry) encode() []byte {
	if e.sealedNumber == 0 && len(e.copies) == 0 {
		return nil
	}
	return appendValue(appendValue(binary.BigEndian.AppendUint64(nil, e.sealedNumber), e.isLost), e.copies)
}

func decodeEntry(encoded []byte) (entry indexEntry, err error) {
	const copiesOffset = 9
	if len(encoded) < copiesOffset {
		return entry, nil
	}
	entry.sealedNumber, entry.isLost = binary.BigEndian.Uint64(encoded), encoded[copiesOffset-1] != 0
	entry.copies = make([]packCopy, (len(encoded)-copiesOffset)/binary.Size(packCopy{}))
	_, err = binary.Decode(encoded[copiesOffset:], binary.BigEndian, entry.copies)
	return entry, err
}

func appendValue(buffer []byte, value any) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, value) // Only a value without a fixed size fails.
	return buffer
}

// segmentState describes a segment as of its last write or indexing.
type segmentState struct {
	// Version counts the finished indexings. A copy of a lower version was not found again, and is suspect.
	Version uint32
	// IndexedBytes is the size of the file, and Digest covers the counted records in it. See extendDigest.
	IndexedBytes int64
	Digest       uint32
	// FailedOffset is that of a failed write, or noOffset. What follows it may be readable without being durable.
	FailedOffset int64
	// KeepUntilIndex is the highest of any record.
	KeepUntilIndex uint64
	// HasReadError means that the indexing has skipped unreadable bytes. IsCollected means that no unsealed pack is left in the index.
	HasReadError, IsCollected bool
}

// index is a Pebble database without a write-ahead log, so a crash leaves a prefix of its updates. Store.mutex guards it.
type index struct {
	config Config
	// database is nil while a failure keeps the index closed.
	database   *pebble.DB
	guard      *failstop.Guard
	generation Generation
	// hasUnflushedUpdates is false from the start of a flush until the next update.
	hasUnflushedUpdates bool

	segments map[segmentNumber]segmentState
	// lastSegment is the highest number that the index or the directory has had. activeSegment is the writer's, or 0.
	lastSegment, activeSegment segmentNumber
	// isListed means that queuedSegments has every segment whose size differed from its state at the last check.
	isListed       bool
	queuedSegments []segmentNumber
	// readErrors has the cause of each HasReadError, once this process has met it.
	readErrors map[segmentNumber]error
	// damagedNumbers has the sealed packs whose last counted copy has failed a read, until they have one again.
	damagedNumbers map[common.Hash]uint64
}

// reopenDatabase rebuilds an index that is corrupt or unreadable. It succeeds on a disk that refuses writes: the index then keeps
// its updates in memory, and checkHealth fails.
func (x *index) reopenDatabase() error {
	failure := x.checkHealth()
	x.closeDatabase()
	x.generation, x.isListed, x.queuedSegments = x.generation+1, false, nil
	directory := x.config.FS.PathJoin(x.config.Directory, indexDirectory)
	if !failstop.IsCorruption(failure) && !failstop.IsUnreadable(x.config.FS, failure) {
		failure = x.openDatabase(directory)
		if failure == nil || isDiskFailure(failure) && !failstop.IsUnreadable(x.config.FS, failure) {
			return failure
		}
	}
	x.config.Logger.Warn("rebuilding the pack index", "cause", failure)
	if err := x.config.FS.RemoveAll(directory); err != nil {
		return err
	}
	return x.openDatabase(directory)
}

func (x *index) openDatabase(directory string) (err error) {
	options := &pebble.Options{
		FS: x.config.FS, FormatMajorVersion: pebble.FormatTableFormatV6, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, LBaseMaxBytes: 8 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	x.guard = failstop.NewGuard(options, x.config.Logger.With("directory", directory))
	if x.database, err = pebble.Open(directory, options); err != nil {
		return cmp.Or(x.guard.Err(), err)
	}
	if err := x.loadSegments(); err != nil {
		x.closeDatabase()
		return err
	}
	return nil
}

func (x *index) loadSegments() error {
	x.segments, x.readErrors, x.damagedNumbers = map[segmentNumber]segmentState{}, map[segmentNumber]error{}, map[common.Hash]uint64{}
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: []byte{segmentKeyPrefix}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var state segmentState
		_, err = binary.Decode(iterator.Value(), binary.BigEndian, &state)
		segment := segmentNumber(binary.BigEndian.Uint32(iterator.Key()[1:]))
		x.segments[segment], x.lastSegment = state, max(x.lastSegment, segment)
	}
	return errors.Join(err, iterator.Close())
}

// closeDatabase ignores errors, because the segments have whatever the index lacks.
func (x *index) closeDatabase() {
	if x.database != nil {
		x.database.Close()
		x.database = nil
	}
}

// checkHealth returns an error if the index must be opened again.
func (x *index) checkHealth() error {
	if x.database == nil {
		return errIndexClosed
	}
	return x.guard.Err()
}

// describeGap returns nil if the index has every copy in the directory.
func (x *index) describeGap() error {
	for _, segment := range x.queuedSegments {
		if x.readErrors[segment] == nil {
			return ErrIndexing
		}
	}
	if !x.isListed {
		return fmt.Errorf("%w: %s could not be listed", ErrUnreadable, x.config.Directory)
	}
	for _, cause := range x.readErrors {
		return fmt.Errorf("%w: %w", ErrUnreadable, cause)
	}
	return nil
}

func (x *index) queueSegment(segment segmentNumber) {
	if i, isQueued := slices.BinarySearch(x.queuedSegments, segment); !isQueued {
		x.queuedSegments = slices.Insert(x.queuedSegments, i, segment)
	}
}

func (x *index) isCounted(stored packCopy) bool {
	state, isKnown := x.segments[stored.Segment]
	return isKnown && !stored.IsSuspect && stored.Version >= state.Version
}

func (x *index) isHeld(entry *indexEntry) bool { return slices.ContainsFunc(entry.copies, x.isCounted) }

// getBytes returns nil if key is absent.
func (x *index) getBytes(key []byte) ([]byte, error) {
	if x.database == nil {
		return nil, errIndexClosed
	}
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		x.guard.Fail(err)
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// setBytes deletes key if value is nil.
func (x *index) setBytes(key, value []byte) error {
	if x.database == nil {
		return errIndexClosed
	}
	if x.hasUnflushedUpdates = true; value == nil {
		return x.database.Delete(key, pebble.NoSync)
	}
	return x.database.Set(key, value, pebble.NoSync)
}

// readValue leaves target unchanged if key is absent.
func (x *index) readValue(key []byte, target any) error {
	value, err := x.getBytes(key)
	if value != nil {
		_, err = binary.Decode(value, binary.BigEndian, target)
	}
	return err
}

// writeValue skips an unchanged value, so that an idle index needs no flush.
func (x *index) writeValue(key []byte, value any) error {
	encoded := appendValue(nil, value)
	if previous, err := x.getBytes(key); err != nil || bytes.Equal(previous, encoded) {
		return err
	}
	return x.setBytes(key, encoded)
}

func encodePackKey(name common.Hash) []byte { return append([]byte{packKeyPrefix}, name[:]...) }

func (x *index) getEntry(name common.Hash) (indexEntry, error) {
	encoded, err := x.getBytes(encodePackKey(name))
	if err != nil {
		return indexEntry{}, err
	}
	return decodeEntry(encoded)
}

// updateEntries calls update with the entry of each name and its index in names, and writes those that it changes.
func (x *index) updateEntries(names []common.Hash, update func(i int, entry *indexEntry)) error {
	for i, name := range names {
		entry, err := x.getEntry(name)
		if err != nil {
			return err
		}
		previous := entry.encode()
		if update(i, &entry); !bytes.Equal(previous, entry.encode()) {
			if err := x.setBytes(encodePackKey(name), entry.encode()); err != nil {
				return err
			}
		}
		if x.isHeld(&entry) {
			delete(x.damagedNumbers, name)
		}
	}
	return nil
}

// lowerCursor makes the saved cursor claim no pack above maxHeldNumber.
func (x *index) lowerCursor(maxHeldNumber uint64) error {
	var cursor Cursor
	err := x.readValue([]byte{cursorKey}, &cursor)
	cursor.HeldNumber = min(cursor.HeldNumber, maxHeldNumber)
	return errors.Join(err, x.writeValue([]byte{cursorKey}, cursor))
}

// setSegment must follow the updates of the entries that state covers, so that a crash between them causes another indexing.
func (x *index) setSegment(segment segmentNumber, state segmentState) error {
	x.segments[segment] = state
	return x.writeValue(appendValue([]byte{segmentKeyPrefix}, segment), state)
}

func (x *index) deleteSegment(segment segmentNumber) error {
	delete(x.segments, segment)
	return x.setBytes(appendValue([]byte{segmentKeyPrefix}, segment), nil)
}
