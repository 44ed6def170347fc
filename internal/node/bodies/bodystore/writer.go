package bodystore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const (
	// maxGroupBytes bounds the time that one fsync occupies the disk, and so the wait of the Raft log, which shares it.
	// journal/bulk-refutation.md has the trade-off with throughput.
	maxGroupBytes = 256 << 10
	// evictionIntervalBytes bounds the bodies in the page cache. Few are read again, they would displace the header
	// table and the state, and a write into recently freed pages costs a third of the CPU.
	evictionIntervalBytes = 2 << 20
	// indexFlushInterval bounds how far the cursor reverts in a crash.
	indexFlushInterval  = 10 * time.Second
	indexHealthInterval = 500 * time.Millisecond
)

type pendingWrite struct {
	claimID        common.Hash
	body           []byte
	keepUntilIndex uint64
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// writer appends records and adds them to the index. After Open, only its run goroutine uses it.
//
// It never appends to a segment of an earlier run or after an error, so a torn record is always the last of
// its segment, and no acknowledgement depends on a file whose fsync has failed.
type writer struct {
	store *Store
	file  vfs.File // nil until the next write starts a segment
	// buffer holds a copy of each group, because a vfs.File may modify what it writes.
	buffer   []byte
	progress progress
	// lastSegment is the highest number in use. Unlike progress, it does not revert during a replay.
	lastSegment segmentNumber
}

func (w *writer) runWriteLoop() {
	defer close(w.store.writerDone)
	defer w.closeSegment()
	flushTicks, healthTicks := time.Tick(indexFlushInterval), time.Tick(indexHealthInterval)
	for {
		select {
		case <-w.store.closing:
			return
		case first := <-w.store.writes:
			w.commitGroup(w.collectGroup(first))
		case <-flushTicks:
			w.store.index.startFlush()
		case <-healthTicks:
			if failure := w.store.index.checkHealth(); failure != nil {
				err := w.recoverIndex(failstop.IsCorruption(failure) || failstop.IsUnreadable(w.store.config.FS, failure))
				w.store.config.Logger.Warn("reopened the body index", "cause", failure, "error", err)
			}
		}
	}
}

func (w *writer) collectGroup(first *pendingWrite) []*pendingWrite {
	group, groupBytes := []*pendingWrite{first}, len(first.body)
	for groupBytes < maxGroupBytes && len(w.store.writes) > 0 {
		next := <-w.store.writes
		group, groupBytes = append(group, next), groupBytes+len(next.body)
	}
	return group
}

func (w *writer) commitGroup(group []*pendingWrite) {
	if w.store.damagedSegment.Load() == uint32(w.lastSegment) {
		w.closeSegment()
	}
	previousSegment := w.lastSegment
	err := w.appendGroup(group)
	if err != nil {
		w.closeSegment()
		if w.lastSegment != previousSegment {
			// Otherwise a failing disk would use one file and one number for each attempt. The index has no record of this
			// segment, and createSegment skips a file that remains.
			_ = w.store.config.FS.Remove(w.store.getSegmentPath(w.lastSegment))
			w.lastSegment--
			w.store.firstMutableSegment.Store(uint32(w.lastSegment + 1))
		}
	} else if w.progress.End.Offset >= w.store.config.SegmentBytes {
		w.closeSegment()
		w.store.index.startFlush()
	}
	for _, write := range group {
		w.store.pendingBytes.Release(int64(len(write.body)))
		write.err = err
		close(write.done)
	}
}

func (w *writer) appendGroup(group []*pendingWrite) error {
	if w.file == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	updates := make([]indexUpdate, 0, len(group)+2)
	w.buffer = w.buffer[:0]
	for _, write := range group {
		updates = append(updates, indexUpdate{encodeBodyKey(write.claimID), w.progress.End})
		w.progress.MaxKeepUntilIndex = max(w.progress.MaxKeepUntilIndex, write.keepUntilIndex)
		w.progress.End.Offset += int64(recordHeaderBytes + len(write.body))
		w.buffer = appendRecord(w.buffer, write.claimID, write.body, w.progress.MaxKeepUntilIndex)
	}
	if _, err := w.file.Write(w.buffer); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	if w.progress.End.Offset%evictionIntervalBytes < int64(len(w.buffer)) {
		evictPages(w.file, w.progress.End.Offset/evictionIntervalBytes*evictionIntervalBytes)
	}
	return w.publishRecords(append(updates, indexUpdate{w.lastSegment.encodeKey(endKeyPrefix), w.progress.End.Offset}))
}

// publishRecords adds durable records of the current segment to the index.
func (w *writer) publishRecords(updates []indexUpdate) error {
	w.store.locationMutex.Lock()
	defer w.store.locationMutex.Unlock()
	return w.store.index.writeUpdates(append(updates,
		indexUpdate{[]byte(progressKey), w.progress},
		indexUpdate{encodeSegmentKey(w.progress.End.Segment), w.progress.MaxKeepUntilIndex},
	)...)
}

func (w *writer) createSegment() error {
	// A segment that was absent during the replay may have been put back. Create would empty it.
	for segment := w.lastSegment + 1; ; segment++ {
		if _, err := w.store.config.FS.Stat(w.store.getSegmentPath(segment)); errors.Is(err, os.ErrNotExist) {
			w.lastSegment = segment
			break
		} else if err != nil {
			return err
		}
	}
	w.progress.End = location{Segment: w.lastSegment}
	file, err := w.store.config.FS.Create(w.store.getSegmentPath(w.lastSegment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file = file
	// Open may have created the directory and its parent, so their names are synced too.
	fs, directory := w.store.config.FS, w.store.config.Directory
	parent := fs.PathDir(directory)
	return errors.Join(
		filesystem.SyncDirectory(fs.OpenDir, directory),
		filesystem.SyncDirectory(fs.OpenDir, parent),
		filesystem.SyncDirectory(fs.OpenDir, fs.PathDir(parent)),
	)
}

func (w *writer) closeSegment() {
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
	w.store.firstMutableSegment.Store(uint32(w.lastSegment + 1))
}

// recoverIndex opens the index and replays the segments, all of them if the index is corrupt. If that fails, it
// leaves the index closed, so that no write is added to an incomplete one.
func (w *writer) recoverIndex(isCorrupt bool) error {
	w.closeSegment()
	w.store.recoveryMutex.Lock()
	defer w.store.recoveryMutex.Unlock()
	w.store.generation++
	w.store.index.closeDatabase()
	if !isCorrupt {
		if err := w.openIndex(); err == nil || isDiskFailure(err) && !failstop.IsUnreadable(w.store.config.FS, err) {
			return err
		}
	}
	w.store.config.Logger.Warn("rebuilding the body index")
	if err := w.store.config.FS.RemoveAll(w.store.index.directory); err != nil {
		return err
	}
	return w.openIndex()
}

func (w *writer) openIndex() error {
	if err := w.store.index.openDatabase(); err != nil {
		return err
	}
	err := w.replaySegments()
	if err != nil {
		w.store.index.closeDatabase()
	}
	return err
}

// isDiskFailure reports whether err comes from the disk, as opposed to the content of the files.
func isDiskFailure(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOENT
}

// replaySegments adds the records that the index does not cover.
func (w *writer) replaySegments() error {
	segments, err := w.store.listSegments()
	if err != nil {
		return err
	}
	if err := w.store.index.addMissingEnds(); err != nil {
		return err
	}
	w.progress = progress{}
	if err := w.store.index.readValue([]byte(progressKey), &w.progress); err != nil {
		return err
	}
	w.lastSegment = slices.Max(append(segments, w.lastSegment, w.progress.End.Segment))
	for _, segment := range segments {
		if segment > w.progress.End.Segment {
			w.progress.End = location{Segment: segment}
		}
		if segment == w.progress.End.Segment {
			if err := w.replayCurrentSegment(); err != nil {
				return fmt.Errorf("replay segment %d: %w", segment, err)
			}
		}
	}
	w.closeSegment()
	return nil
}

func (w *writer) replayCurrentSegment() error {
	segment := w.progress.End.Segment
	file, err := w.store.config.FS.OpenReadWrite(w.store.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	// After a process crash, records can be readable without being durable.
	if err := file.SyncData(); err != nil {
		return err
	}
	var updates []indexUpdate
	hasReadError, err := w.store.index.hasReadError(segment)
	if err != nil {
		return err
	}
	recordReadError := func(cause error) {
		if isDiskFailure(cause) && !hasReadError {
			updates, hasReadError = append(updates, indexUpdate{segment.encodeKey(readErrorKeyPrefix), w.progress.End.Offset}), true
		}
	}
	err = scanRecords(file, w.progress.End.Offset, func(offset int64, header recordHeader) error {
		_, err := readBody(file, offset, header)
		if recordReadError(err); err == nil {
			updates = append(updates, indexUpdate{encodeBodyKey(header.claimID), location{segment, offset}},
				indexUpdate{segment.encodeKey(endKeyPrefix), offset + header.recordBytes()})
		}
		w.progress.MaxKeepUntilIndex = max(w.progress.MaxKeepUntilIndex, header.keepUntilIndex)
		w.progress.End.Offset = offset + header.recordBytes()
		return nil
	})
	if recordReadError(err); errors.Is(err, ErrCorrupt) {
		w.store.config.Logger.Warn("ignoring the rest of a body segment", "segment", segment, "error", err)
	} else if err != nil {
		return err
	}
	return w.publishRecords(updates)
}
