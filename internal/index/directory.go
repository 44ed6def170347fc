package index

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// The file names are a directory's only manifest. A segment appears by an atomic rename, and supersedes the segments
// whose heights it contains, which are deleted afterwards. Every intermediate state is thus a valid index.
const (
	segmentExtension = ".segment"
	// tailExtension marks a small segment that was written without fsync.
	tailExtension   = ".tail"
	temporaryPrefix = "temporary-"
	lockName        = "lock"
	// peakBytesPerEvent bounds the inputs and the output of a build's last merge, which exist at the same time.
	peakBytesPerEvent = 13
)

func isTail(name string) bool { return filepath.Ext(name) == tailExtension }

// listSegmentFiles returns the names of the current segments, in ascending order, and those of the superseded ones.
func listSegmentFiles(directory string) (current, superseded []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, nil, fmt.Errorf("list index segments: %w", err)
	}
	var files []SegmentInfo
	for _, entry := range entries {
		if heights, ok := segment.ParseName(entry.Name()); ok {
			files = append(files, SegmentInfo{HeightRange: heights, Name: entry.Name()})
		}
	}
	slices.SortStableFunc(files, func(left, right SegmentInfo) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(right.Through, left.Through))
	})
	var nextHeight uint64
	for _, file := range files {
		if file.From < nextHeight {
			superseded = append(superseded, file.Name)
			continue
		}
		current, nextHeight = append(current, file.Name), file.Through+1
	}
	return current, superseded, nil
}

// removeFiles ignores names that do not exist.
func removeFiles(directory string, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}

// publishSegment creates a segment file atomically. Unless it is a tail, it is durable when the function returns.
func publishSegment(directory, name string, write func(*os.File) error) error {
	file, err := os.Create(filepath.Join(directory, temporaryPrefix+name))
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil && !isTail(name) {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write index segment %s: %w", name, err), os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), filepath.Join(directory, name)); err != nil || isTail(name) {
		return err
	}
	return filesystem.SyncDirectory(os.Open, directory)
}

// EstimateBuildBytes returns the expected peak disk use of a build of eventCount events.
func EstimateBuildBytes(eventCount uint64) uint64 { return eventCount * peakBytesPerEvent }

// CheckFreeDisk returns an error unless an existing directory can grow to requiredBytes, including what it holds.
func CheckFreeDisk(directory string, requiredBytes uint64) error {
	err := filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			requiredBytes -= min(requiredBytes, uint64(info.Size()))
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil // A merge deleted the file.
		}
		return err
	})
	return cmp.Or(err, checkFreeBytes(directory, requiredBytes))
}

func checkFreeBytes(directory string, requiredBytes uint64) error {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	if freeBytes := statistics.Bavail * uint64(statistics.Bsize); freeBytes < requiredBytes {
		return fmt.Errorf("%s needs %.1f GB of free disk, but has %.1f GB",
			directory, float64(requiredBytes)/1e9, float64(freeBytes)/1e9)
	}
	return nil
}
