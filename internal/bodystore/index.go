package bodystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
)

// The keys of the index. Each value is the big-endian encoding of the named type.
const (
	bodyKeyPrefix    = 'b' // + claim id: location of its newest record
	cursorKey        = "c" // uint64: see Store.SetCursor
	progressKey      = "p" // progress
	segmentKeyPrefix = 's' // + number of a segment not yet searched for orphans: uint64, its keep_until_index
)

var errIndexClosed = errors.New("the body index is closed")

// progress describes the prefix of the segments that the index covers.
type progress struct {
	End               location
	MaxKeepUntilIndex uint64
}

func encodeBodyKey(claimID common.Hash) []byte { return append([]byte{bodyKeyPrefix}, claimID[:]...) }

func encodeSegmentKey(segment segmentNumber) []byte {
	return binary.BigEndian.AppendUint32([]byte{segmentKeyPrefix}, uint32(segment))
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
	// corrupted receives a signal when a read or a compaction meets a corrupt file.
	corrupted chan struct{}

	// mutex is held exclusively only to open and close the database.
	mutex    sync.RWMutex
	database *pebble.DB
	retrier  *retryingFS
}

func (x *index) open() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.retrier = &retryingFS{FS: x.fs}
	options := &pebble.Options{
		FS:                    x.retrier,
		Logger:                pebbleLogger{x.logger},
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		DisableWAL:            true,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         8 << 20,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {
			select {
			case x.corrupted <- struct{}{}:
			default:
			}
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	x.database, err = pebble.Open(x.directory, options)
	x.retrier.isEnabled.Store(true)
	return err
}

// reset replaces the index with an empty one.
func (x *index) reset() error {
	x.close()
	if err := x.fs.RemoveAll(x.directory); err != nil {
		return err
	}
	select {
	case <-x.corrupted:
	default:
	}
	return x.open()
}

// close ignores errors, because the next open replays or rebuilds whatever the index lacks.
func (x *index) close() {
	x.retrier.isEnabled.Store(false)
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
		return errIndexClosed
	}
	return operation(x.database)
}

// read decodes the value of key into target, which it leaves unchanged if the key is absent.
func (x *index) read(key []byte, target any) error {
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
	err = x.read(encodeBodyKey(claimID), &found)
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

// write applies updates atomically.
func (x *index) write(updates ...indexUpdate) error {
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

// startFlush returns a channel that is closed once all earlier updates are durable.
func (x *index) startFlush() (flushed <-chan struct{}, err error) {
	err = x.useDatabase(func(database *pebble.DB) error {
		flushed, err = database.AsyncFlush()
		return err
	})
	return flushed, err
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
