package bodystore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// The keys of the index. Each value is the big-endian encoding of the named type.
const (
	bodyKeyPrefix      = 'b' // + claim id: location of its newest record
	cursorKey          = "c" // uint64: see Store.SetCursor
	damageKeyPrefix    = 'd' // + number of a segment that has lost records: bool
	endKeyPrefix       = 'e' // + segment number: int64, the size that its indexed records need
	hasEndsKey         = "h" // bool: every segment with an indexed record has an end
	lostKeyPrefix      = 'l' // + claim id: bool, see Store.MarkLost
	progressKey        = "p" // progress
	readErrorKeyPrefix = 'r' // + number of a segment whose replay got a read error: int64, the offset of the first such record
	segmentKeyPrefix   = 's' // + number of a segment not yet searched for orphans: uint64, its keep_until_index
)

// ErrIndexClosed means that a failed write has closed the index, and the store could not open it again.
var ErrIndexClosed = errors.New("the body index is closed")

// progress describes the prefix of the segments that the index covers.
type progress struct {
	End               location
	MaxKeepUntilIndex uint64
}

func encodeBodyKey(claimID common.Hash) []byte { return append([]byte{bodyKeyPrefix}, claimID[:]...) }

func encodeSegmentKey(segment segmentNumber) []byte { return segment.encodeKey(segmentKeyPrefix) }

func (n segmentNumber) encodeKey(prefix byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefix}, uint32(n))
}

// indexUpdate sets a key to a fixed-size value, or deletes the key if value is nil.
type indexUpdate struct {
	key   []byte
	value any
}

// index is a Pebble database derived from the segments, which serve as its write-ahead log: a crash leaves
// a prefix of its updates. It is safe for concurrent use.
type index struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger

	// mutex is held exclusively only to open and close the database.
	mutex    sync.RWMutex
	database *pebble.DB
	guard    *failstop.Guard
}

// openDatabase succeeds on a disk that refuses writes. The index then keeps its updates in memory, and checkHealth fails.
func (x *index) openDatabase() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	options := &pebble.Options{
		FS:                    x.fs,
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         8 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	x.guard = failstop.NewGuard(options, x.logger.With("directory", x.directory))
	if x.database, err = pebble.Open(x.directory, options); err != nil {
		return cmp.Or(x.guard.Err(), err)
	}
	return nil
}

// checkHealth returns an error if the index must be opened again.
func (x *index) checkHealth() error {
	return x.useDatabase(func(*pebble.DB) error { return x.guard.Err() })
}

// closeDatabase ignores errors, because the next open replays or rebuilds whatever the index lacks.
func (x *index) closeDatabase() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.database != nil {
		x.database.Close()
		x.database = nil
	}
}

func (x *index) useDatabase(operation func(*pebble.DB) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return ErrIndexClosed
	}
	return operation(x.database)
}

// readValue decodes the value of key into target, which it leaves unchanged if the key is absent.
func (x *index) readValue(key []byte, target any) error {
	return x.useDatabase(func(database *pebble.DB) error {
		value, closer, err := database.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		defer closer.Close()
		_, err = binary.Decode(value, binary.BigEndian, target)
		return err
	})
}

// findBody returns the zero location if the claim has no body.
func (x *index) findBody(claimID common.Hash) (found location, err error) {
	err = x.readValue(encodeBodyKey(claimID), &found)
	return found, err
}

// findUncollectedSegment returns the oldest segment that has not been searched for orphans, or 0.
func (x *index) findUncollectedSegment() (segment segmentNumber, keepUntilIndex uint64, err error) {
	err = x.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{segmentKeyPrefix}})
		if err != nil {
			return err
		}
		if iterator.First() {
			segment = segmentNumber(binary.BigEndian.Uint32(iterator.Key()[1:]))
			keepUntilIndex = binary.BigEndian.Uint64(iterator.Value())
		}
		return iterator.Close()
	})
	return segment, keepUntilIndex, err
}

// scanPrefix visits each key with prefix, without that byte. visit must not use the index.
func (x *index) scanPrefix(prefix byte, visit func(key, value []byte)) error {
	return x.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			visit(iterator.Key()[1:], iterator.Value())
		}
		return iterator.Close()
	})
}

// writeUpdates applies updates atomically.
func (x *index) writeUpdates(updates ...indexUpdate) error {
	return x.useDatabase(func(database *pebble.DB) (err error) {
		batch := database.NewBatch()
		defer batch.Close()
		var encoded []byte
		for _, update := range updates {
			if update.value == nil {
				err = batch.Delete(update.key, nil)
			} else if encoded, err = binary.Append(encoded[:0], binary.BigEndian, update.value); err == nil {
				err = batch.Set(update.key, encoded, nil)
			}
			if err != nil {
				return err
			}
		}
		return batch.Commit(pebble.NoSync)
	})
}

// flushUpdates makes all earlier updates durable.
func (x *index) flushUpdates() error {
	return x.useDatabase(func(database *pebble.DB) error { return x.guard.WaitForFlush(database.AsyncFlush()) })
}

// startFlush shortens the replay after a crash. A failure shows in checkHealth.
func (x *index) startFlush() {
	_ = x.useDatabase(func(database *pebble.DB) (err error) {
		if x.guard.Err() == nil {
			_, err = database.AsyncFlush()
		}
		return err
	})
}
