package appendlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// SegmentBytes is the size of a full segment. It is part of the format.
const SegmentBytes = 128 << 20

// segmentedFile stores one range of offsets in the numbered files PATH.0, PATH.1 and so on. Only the last segments change,
// so a copy of a large log can share or skip the others. readAt is safe for concurrent use, and the caller serializes the rest.
type segmentedFile struct {
	fs           vfs.FS
	path         string
	segmentBytes int64
	segments     atomic.Pointer[[]vfs.File]
	// The segments before firstUnsyncedIndex are durable.
	firstUnsyncedIndex int
}

func (f *segmentedFile) listSegments() []vfs.File {
	if segments := f.segments.Load(); segments != nil {
		return *segments
	}
	return nil
}

// openSegments opens the segments that exist, up to the first missing one.
func (f *segmentedFile) openSegments(config Config, extension string) error {
	f.fs, f.path, f.segmentBytes = config.FS, config.Path+extension, cmp.Or(config.SegmentBytes, SegmentBytes)
	for {
		if _, err := f.fs.Stat(f.formatNextPath()); errors.Is(err, fs.ErrNotExist) {
			f.firstUnsyncedIndex = len(f.listSegments())
			return nil
		}
		if err := f.openNextSegment(); err != nil {
			return err
		}
	}
}

func (f *segmentedFile) formatPath(index int) string { return fmt.Sprintf("%s.%d", f.path, index) }

func (f *segmentedFile) formatNextPath() string { return f.formatPath(len(f.listSegments())) }

func (f *segmentedFile) openNextSegment() error {
	segment, err := f.fs.OpenReadWrite(f.formatNextPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		f.segments.Store(new(append(slices.Clip(f.listSegments()), segment)))
	}
	return err
}

// writeAt writes a prefix of content that lies in one segment, and returns its size.
func (f *segmentedFile) writeAt(content []byte, offset int64) (int, error) {
	index, start := int(offset/f.segmentBytes), offset%f.segmentBytes
	if index == len(f.listSegments()) {
		if err := errors.Join(f.openNextSegment(), filesystem.SyncDirectory(f.fs.OpenDir, f.fs.PathDir(f.path))); err != nil {
			return 0, err
		}
	}
	f.firstUnsyncedIndex = min(f.firstUnsyncedIndex, index)
	return f.listSegments()[index].WriteAt(content[:min(int64(len(content)), f.segmentBytes-start)], start)
}

// readAt fills content, or fails with io.EOF if a segment is missing or too short.
func (f *segmentedFile) readAt(content []byte, offset int64) error {
	for segments := f.listSegments(); len(content) > 0; {
		index, start := offset/f.segmentBytes, offset%f.segmentBytes
		if index >= int64(len(segments)) {
			return io.EOF
		}
		size, err := segments[index].ReadAt(content[:min(int64(len(content)), f.segmentBytes-start)], start)
		if err != nil {
			return err
		}
		content, offset = content[size:], offset+int64(size)
	}
	return nil
}

// takeUnsyncedSegments returns the segments that have been written since its last call.
func (f *segmentedFile) takeUnsyncedSegments() []vfs.File {
	unsynced := f.listSegments()[f.firstUnsyncedIndex:]
	f.firstUnsyncedIndex += len(unsynced)
	return unsynced
}

// linkSegments gives directory the first size bytes. It copies a partial segment, because both directories may append to it.
func (f *segmentedFile) linkSegments(directory string, size int64) (err error) {
	for index := 0; size > 0 && err == nil; index, size = index+1, size-f.segmentBytes {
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
	for _, segment := range f.listSegments() {
		err = errors.Join(err, segment.Close())
	}
	return err
}
