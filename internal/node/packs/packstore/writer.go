package packstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
)

const (
	// maxGroupBytes bounds the time that one fsync occupies the disk, and so the wait of the Raft log, which shares it.
	maxGroupBytes = 1 << 20
	// maxQueuedBytes bounds the writes that wait for the disk, each of which counts as at least minWriteBytes.
	maxQueuedBytes, minWriteBytes = 128 << 20, 8 << 10
	// spareDelay is how long a write of PrioritySpare waits for others with which to share an fsync.
	spareDelay = 20 * time.Millisecond
	// evictionIntervalBytes bounds the packs in the page cache. Few are read again, they would displace the header
	// table and the state, and a write into recently freed pages costs a third of the CPU.
	evictionIntervalBytes = 2 << 20
)

// Priority orders the writes that wait for the disk, the lowest value first.
type Priority uint8

const (
	// PrioritySeries is for the packs of all-wallet claims, on which every verdict depends.
	PrioritySeries Priority = iota
	// PriorityClaim is for a copy that a seal waits for.
	PriorityClaim
	// PrioritySpare is for a copy that a seal needs only if another one is slow.
	PrioritySpare
	// PriorityAwaitedRepair is for a sealed pack that a start or a membership change waits for. New packs cannot take its space in the queue.
	PriorityAwaitedRepair
	// PriorityRepair is for any other pack that is already sealed.
	PriorityRepair
	priorityCount
)

// Record is a pack to be stored.
type Record struct {
	Name    common.Hash
	Content []byte
	// KeepUntilIndex is the last commit index at which the pack can be sealed, or one at which it is.
	KeepUntilIndex uint64
}

type pendingWrite struct {
	records   []Record
	headers   []recordHeader
	byteCount int
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// writer appends records and adds them to the index. The caller of Put that holds slot writes for the others.
//
// It never appends to a segment of an earlier run or after an error, so a torn record is always the last of
// its segment, and no acknowledgement depends on a file whose fsync has failed.
type writer struct {
	store *Store

	// slot has an element while a goroutine uses the following fields.
	slot    chan struct{}
	file    vfs.File // nil until the next write starts a segment
	segment segmentNumber
	// buffer holds a copy of each group, because a vfs.File may modify what it writes.
	buffer []byte

	queueMutex  sync.Mutex
	queues      [priorityCount][]*pendingWrite
	queuedBytes int
}

// Put returns nil once records are durable. An unsealed pack is kept at least until CollectNextSegment passes its KeepUntilIndex.
func (s *Store) Put(priority Priority, records ...Record) error {
	write := &pendingWrite{records: records, done: make(chan struct{})}
	for _, record := range records {
		if len(record.Content) == 0 || len(record.Content) > packcodec.MaxBytes {
			return fmt.Errorf("pack %s has %d bytes, expected 1 to %d", record.Name, len(record.Content), packcodec.MaxBytes)
		}
		write.headers = append(write.headers, newRecordHeader(record.Name, record.Content, record.KeepUntilIndex))
		write.byteCount += len(record.Content)
	}
	w := &s.writer
	queuedBytes, err := w.queueWrite(priority, write)
	if err != nil {
		return err
	}
	if priority == PrioritySpare && queuedBytes < maxGroupBytes {
		select {
		case <-write.done:
		case <-time.After(spareDelay):
		}
	}
	for {
		select {
		case <-write.done:
			return write.err
		case w.slot <- struct{}{}:
			w.commitNextGroup(write)
			<-w.slot
		}
	}
}

func (w *writer) queueWrite(priority Priority, write *pendingWrite) (queuedBytes int, _ error) {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	limit := [priorityCount]int{2 * maxQueuedBytes, maxQueuedBytes, maxQueuedBytes / 2, 3 * maxQueuedBytes / 2, maxQueuedBytes / 2}[priority]
	if w.queuedBytes >= limit {
		return 0, ErrBacklog
	}
	w.queues[priority], w.queuedBytes = append(w.queues[priority], write), w.queuedBytes+max(write.byteCount, minWriteBytes)
	return w.queuedBytes, nil
}

// takeGroup adds the oldest write of each lower priority to a full group, so that none waits for ever.
func (w *writer) takeGroup() (group []*pendingWrite) {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	groupBytes := 0
	for priority, queue := range w.queues {
		count := 0
		for ; count < len(queue) && (count == 0 || groupBytes < maxGroupBytes); count++ {
			groupBytes, w.queuedBytes = groupBytes+queue[count].byteCount, w.queuedBytes-max(queue[count].byteCount, minWriteBytes)
		}
		group = append(group, queue[:count]...)
		w.queues[priority] = slices.Delete(queue, 0, count)
	}
	return group
}

// commitNextGroup does nothing if own is done, because its caller should not wait for the writes of others.
func (w *writer) commitNextGroup(own *pendingWrite) {
	select {
	case <-own.done:
		return
	default:
	}
	group := w.takeGroup()
	err := w.appendGroup(group)
	for _, write := range group {
		write.err = err
		close(write.done)
	}
}

func (w *writer) appendGroup(group []*pendingWrite) error {
	s := w.store
	if w.file != nil { // A write to a file that was deleted or replaced would succeed.
		if info, err := s.config.FS.Stat(s.getSegmentPath(w.segment)); err != nil || info.Size() != s.getSegment(w.segment).IndexedBytes {
			w.closeSegment()
		}
	}
	if w.file == nil {
		if err := w.createSegment(); err != nil {
			w.abandonSegment()
			return err
		}
	}
	var names []common.Hash
	var copies []packCopy
	state := s.getSegment(w.segment)
	w.buffer = w.buffer[:0]
	for _, write := range group {
		for i, header := range write.headers {
			names = append(names, header.name)
			copies = append(copies, packCopy{Segment: w.segment, Offset: uint32(state.IndexedBytes), Size: header.contentBytes})
			w.buffer = append(header.appendEncoding(w.buffer), write.records[i].Content...)
			state.IndexedBytes, state.Digest = state.IndexedBytes+header.getRecordBytes(), extendDigest(state.Digest, header.name)
			state.KeepUntilIndex = max(state.KeepUntilIndex, header.keepUntilIndex)
		}
	}
	_, err := w.file.Write(w.buffer)
	if err == nil {
		err = w.file.SyncData()
	}
	if err == nil {
		err = w.publishRecords(names, copies, state)
	}
	if err != nil {
		w.abandonSegment()
		return err
	}
	if state.IndexedBytes%evictionIntervalBytes < int64(len(w.buffer)) {
		evictPages(w.file, state.IndexedBytes/evictionIntervalBytes*evictionIntervalBytes)
	}
	if state.IndexedBytes >= s.config.SegmentBytes {
		w.closeSegment()
	}
	return nil
}

func (w *writer) publishRecords(names []common.Hash, copies []packCopy, state segmentState) error {
	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.index.updateEntries(names, func(i int, entry *indexEntry) { entry.addCopy(copies[i]) }); err != nil {
		return err
	}
	return s.index.setSegment(w.segment, state)
}

// createSegment skips the number of any existing file: one that was away at the last check may have been put back.
func (w *writer) createSegment() (err error) {
	s := w.store
	for err == nil {
		s.mutex.Lock()
		if s.index.lastSegment++; s.index.database == nil {
			err = errIndexClosed
		}
		w.segment = s.index.lastSegment
		s.mutex.Unlock()
		if err == nil {
			_, err = s.config.FS.Stat(s.getSegmentPath(w.segment))
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	s.index.activeSegment, s.index.segments[w.segment] = w.segment, segmentState{FailedOffset: noOffset}
	s.mutex.Unlock()
	file, err := s.config.FS.Create(s.getSegmentPath(w.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file = file
	// Open may have created the directory and its parent, so their names are synced too.
	parent := s.config.FS.PathDir(s.config.Directory)
	for _, directory := range []string{s.config.Directory, parent, s.config.FS.PathDir(parent)} {
		err = errors.Join(err, filesystem.SyncDirectory(s.config.FS.OpenDir, directory))
	}
	return err
}

// abandonSegment follows a failed write. A segment without records gives its file and its number back, because a failing disk would
// otherwise use one of each for every attempt.
func (w *writer) abandonSegment() {
	s := w.store
	state := s.getSegment(w.segment)
	if state.IndexedBytes == 0 && w.file != nil {
		_ = s.config.FS.Remove(s.getSegmentPath(w.segment)) // createSegment skips a file that remains.
	}
	s.mutex.Lock()
	if state.FailedOffset = state.IndexedBytes; state.IndexedBytes > 0 {
		_ = s.index.setSegment(w.segment, state) // It takes effect in memory even if it fails.
	} else if delete(s.index.segments, w.segment); s.index.lastSegment == w.segment {
		s.index.lastSegment--
	}
	s.mutex.Unlock()
	w.closeSegment()
}

func (w *writer) closeSegment() {
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.store.index.activeSegment = 0
}

// pauseWrites closes the active segment, and keeps the writer from starting another until the result is called.
func (w *writer) pauseWrites() (resume func()) {
	w.slot <- struct{}{}
	w.closeSegment()
	return func() { <-w.slot }
}
