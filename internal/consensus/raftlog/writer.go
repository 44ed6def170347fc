package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	segmentNameFormat = "%016d.log"
	// maxSpareCount bounds the obsolete segments that are kept for reuse. Overwriting a file needs no metadata write
	// in each fsync, and deleting one can stall the disk. The measurements are in journal/replication-batching.md.
	maxSpareCount = 4
)

type segment struct {
	number   uint64
	maxIndex uint64 // no entry in the segment has a higher index
	// isUnreadable excludes the file from reuse.
	isUnreadable bool
	// mayHoldSuffix keeps the file until the log is Complete again.
	mayHoldSuffix bool
}

// Writer appends records to segment files. It belongs to one goroutine at a time.
//
// It never appends to a segment again after a failed write or a restart: a kernel may mark pages clean although
// their fsync failed, so a later fsync of the same file proves nothing.
type Writer struct {
	config   Config
	segments []segment // oldest first; the last one is being written if file is not nil
	// spareCount is the number of leading segments that the last durable record made obsolete.
	spareCount int
	// headNumbers lists the head files.
	headNumbers []uint64
	// unconfirmed is the last record that Open read. It may have come from the page cache only.
	unconfirmed *pb.Record

	file       vfs.File
	marker     marker
	frameBytes int  // durable in file
	isReused   bool // file has old content after its frames
	buffer     []byte
}

// Write makes record durable and releases the segments that it makes obsolete. After an error, call it again with
// the same record.
func (w *Writer) Write(record *pb.Record) error {
	if w.unconfirmed != nil {
		if err := w.appendRecord(w.unconfirmed); err != nil {
			return w.abandonSegment(err)
		}
		w.unconfirmed = nil
	}
	if err := w.appendRecord(record); err != nil {
		return w.abandonSegment(err)
	}
	if number := w.segments[len(w.segments)-1].number; !slices.Equal(w.headNumbers, []uint64{number}) {
		if err := w.recordHead(number); err != nil {
			return w.abandonSegment(err)
		}
	}
	return w.releaseSegments(record.GetBase().GetIndex(), record.GetComplete())
}

// releaseSegments converts the segments without an entry above baseIndex into spares, and deletes the surplus ones.
func (w *Writer) releaseSegments(baseIndex uint64, isComplete bool) error {
	for w.spareCount < len(w.segments)-1 && w.segments[w.spareCount].maxIndex <= baseIndex && (isComplete || !w.segments[w.spareCount].mayHoldSuffix) {
		w.spareCount++
	}
	isUnreadable := func(spare segment) bool { return spare.isUnreadable }
	for ; w.spareCount > maxSpareCount || slices.ContainsFunc(w.segments[:w.spareCount], isUnreadable); w.spareCount-- {
		if err := w.config.FS.Remove(w.getPath(w.segments[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete a Raft log segment: %w", err)
		}
		w.segments = w.segments[1:]
	}
	return nil
}

// Close closes the current segment.
func (w *Writer) Close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}

func (w *Writer) appendRecord(record *pb.Record) (err error) {
	if w.file == nil || w.frameBytes >= w.config.SegmentBytes {
		if err := w.startSegment(); err != nil {
			return err
		}
	}
	if w.buffer, err = encodeFrame(w.buffer, w.marker, record); err != nil {
		return err
	}
	current := &w.segments[len(w.segments)-1]
	current.maxIndex = max(current.maxIndex, record.GetLastIndex())
	if w.isReused {
		if _, err := w.file.WriteAt(encodeTerminator(w.marker), int64(headerBytes+w.frameBytes+len(w.buffer))); err != nil {
			return err
		}
	}
	if err := writeDurably(w.file, w.buffer); err != nil {
		return err
	}
	w.frameBytes += len(w.buffer)
	return nil
}

func (w *Writer) startSegment() error {
	if err := w.Close(); err != nil {
		return err
	}
	next := segment{number: 1}
	if len(w.segments) > 0 {
		next.number = w.segments[len(w.segments)-1].number + 1
	} else if err := w.createDirectory(); err != nil {
		return err
	}
	rand.Read(w.marker[:])
	openSegment := w.createSegment
	if w.isReused = w.spareCount > 0; w.isReused {
		openSegment = w.reuseSegment
	}
	if err := openSegment(next); err != nil {
		return err
	}
	return filesystem.SyncDirectory(w.config.FS.OpenDir, w.config.Directory)
}

func (w *Writer) createSegment(next segment) error {
	file, err := w.config.FS.Create(w.getPath(next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.frameBytes, w.segments = file, 0, append(w.segments, next)
	return writeDurably(file, encodeHeader(formatVersion, w.marker))
}

// reuseSegment makes the oldest spare the segment next. The new marker hides the file's old frames, and is durable
// before the file gets its new name.
func (w *Writer) reuseSegment(next segment) error {
	sparePath := w.getPath(w.segments[0])
	file, err := w.config.FS.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encodeTerminator(w.marker), headerBytes); err == nil {
		err = writeDurably(file, encodeHeader(formatVersion, w.marker))
	}
	if err == nil {
		err = w.config.FS.Rename(sparePath, w.getPath(next))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	w.file, w.frameBytes, w.segments = file, 0, append(w.segments[1:], next)
	w.spareCount--
	return nil
}

// abandonSegment closes the current segment after cause, and deletes it if it holds no durable record, so that
// retries on a full disk leave no files behind.
func (w *Writer) abandonSegment(cause error) error {
	isEmpty := w.file != nil && w.frameBytes == 0
	cause = errors.Join(cause, w.Close())
	if last := len(w.segments) - 1; isEmpty && w.config.FS.Remove(w.getPath(w.segments[last])) == nil {
		w.segments = w.segments[:last]
	}
	return fmt.Errorf("write the Raft log: %w", cause)
}

func writeDurably(file vfs.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.SyncData()
}

func (w *Writer) createDirectory() error {
	if err := w.config.FS.MkdirAll(w.config.Directory, 0o700); err != nil {
		return err
	}
	return filesystem.SyncDirectory(w.config.FS.OpenDir, w.config.FS.PathDir(w.config.Directory))
}

func (w *Writer) getPath(file segment) string {
	return w.config.FS.PathJoin(w.config.Directory, fmt.Sprintf(segmentNameFormat, file.number))
}
