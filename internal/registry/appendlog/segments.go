package appendlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// SegmentBytes is the size of a full segment. It is part of the format.
const SegmentBytes = 128 << 20

// segmentedFile stores one range of offsets in the numbered files PATH.0, PATH.1 and so on. Only the last segments change,
// so a copy of a large log can share or skip the others, and the first ones can be deleted. readAt is safe for concurrent use,
// and the caller serializes the rest.
type segmentedFile struct {
	fs           vfs.FS
	path         string
	segmentBytes int64
	segments     atomic.Pointer[segmentList]
	// The segments before firstUnsyncedIndex are durable.
	firstUnsyncedIndex int
}

// segmentList is the open segments, which have consecutive indexes. It is immutable.
type segmentList struct {
	firstIndex int
	files      []vfs.File
}

func (l *segmentList) getEndIndex() int { return l.firstIndex + len(l.files) }

// openSegments opens the segments from the first that exists up to the next missing one.
func (f *segmentedFile) openSegments(config Config, extension string) error {
	f.fs, f.path, f.segmentBytes = config.FS, config.Path+extension, cmp.Or(config.SegmentBytes, SegmentBytes)
	names, err := f.fs.List(f.fs.PathDir(f.path))
	var indexes []int
	for _, name := range names {
		suffix, isSegment := strings.CutPrefix(name, f.fs.PathBase(f.path)+".")
		if index, err := strconv.Atoi(suffix); isSegment && err == nil {
			indexes = append(indexes, index)
		}
	}
	opened := new(segmentList)
	if slices.Sort(indexes); len(indexes) > 0 && config.EvictedSequence > 0 {
		opened.firstIndex = indexes[0]
	}
	f.segments.Store(opened)
	for ; err == nil && len(indexes) > 0 && indexes[0] == f.segments.Load().getEndIndex(); indexes = indexes[1:] {
		err = f.openNextSegment()
	}
	f.firstUnsyncedIndex = f.segments.Load().getEndIndex()
	return err
}

func (f *segmentedFile) formatPath(index int) string { return fmt.Sprintf("%s.%d", f.path, index) }

func (f *segmentedFile) openNextSegment() error {
	segments := f.segments.Load()
	segment, err := f.fs.OpenReadWrite(f.formatPath(segments.getEndIndex()), vfs.WriteCategoryUnspecified)
	if err == nil {
		f.segments.Store(&segmentList{segments.firstIndex, append(slices.Clip(segments.files), segment)})
	}
	return err
}

// getFirstOffset returns the offset before which the segments are deleted.
func (f *segmentedFile) getFirstOffset() int64 {
	return int64(f.segments.Load().firstIndex) * f.segmentBytes
}

// writeAt writes a prefix of content that lies in one segment, and returns its size.
func (f *segmentedFile) writeAt(content []byte, offset int64) (int, error) {
	index, start := int(offset/f.segmentBytes), offset%f.segmentBytes
	if index == f.segments.Load().getEndIndex() {
		if err := errors.Join(f.openNextSegment(), f.syncDirectory()); err != nil {
			return 0, err
		}
	}
	f.firstUnsyncedIndex = min(f.firstUnsyncedIndex, index)
	segments := f.segments.Load()
	if index < segments.firstIndex {
		return 0, fmt.Errorf("%w: %s is missing", failstop.ErrCorrupt, f.formatPath(index))
	}
	return segments.files[index-segments.firstIndex].WriteAt(content[:min(int64(len(content)), f.segmentBytes-start)], start)
}

func (f *segmentedFile) syncDirectory() error {
	return filesystem.SyncDirectory(f.fs.OpenDir, f.fs.PathDir(f.path))
}

// readAt fills content, or fails with io.EOF if a segment is missing or too short.
func (f *segmentedFile) readAt(content []byte, offset int64) error {
	for segments := f.segments.Load(); len(content) > 0; {
		index, start := offset/f.segmentBytes-int64(segments.firstIndex), offset%f.segmentBytes
		if index < 0 || index >= int64(len(segments.files)) {
			return io.EOF
		}
		size, err := segments.files[index].ReadAt(content[:min(int64(len(content)), f.segmentBytes-start)], start)
		if err != nil {
			return err
		}
		content, offset = content[size:], offset+int64(size)
	}
	return nil
}

// takeUnsyncedSegments returns the segments that have been written since its last call.
func (f *segmentedFile) takeUnsyncedSegments() []vfs.File {
	segments := f.segments.Load()
	unsynced := segments.files[max(f.firstUnsyncedIndex-segments.firstIndex, 0):]
	f.firstUnsyncedIndex = segments.getEndIndex()
	return unsynced
}

// detachFirstSegment returns the first segment, which the caller closes, and its path.
func (f *segmentedFile) detachFirstSegment() (vfs.File, string) {
	segments := f.segments.Load()
	f.segments.Store(&segmentList{segments.firstIndex + 1, segments.files[1:]})
	return segments.files[0], f.formatPath(segments.firstIndex)
}

// linkSegments gives directory the first size bytes. It copies a partial segment, because both directories may append to it.
func (f *segmentedFile) linkSegments(directory string, size int64) (err error) {
	size -= f.getFirstOffset()
	for index := f.segments.Load().firstIndex; size > 0 && err == nil; index, size = index+1, size-f.segmentBytes {
		source := f.formatPath(index)
		if target := f.fs.PathJoin(directory, f.fs.PathBase(source)); size >= f.segmentBytes {
			err = vfs.LinkOrCopy(f.fs, source, target)
		} else {
			err = vfs.LimitedCopy(f.fs, source, target, size)
		}
	}
	return err
}

func (f *segmentedFile) closeSegments() (err error) {
	for _, segment := range f.segments.Load().files {
		err = errors.Join(err, segment.Close())
	}
	return err
}
