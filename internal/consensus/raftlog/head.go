package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// headNameFormat names an empty file after the last segment to which a Write has succeeded. Without it, a log that has lost that segment would look intact.
const headNameFormat = ".head-%016d"

func (w *Writer) getHeadPath(number uint64) string {
	return w.config.FS.PathJoin(w.config.Directory, fmt.Sprintf(headNameFormat, number))
}

// recordHead replaces the head files with that of the segment number, durably.
func (w *Writer) recordHead(number uint64) error {
	file, err := w.config.FS.Create(w.getHeadPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	earlierNumbers := slices.DeleteFunc(w.headNumbers, func(earlier uint64) bool { return earlier == number })
	w.headNumbers = []uint64{number}
	err = file.Close()
	for _, earlier := range earlierNumbers {
		if removeErr := w.config.FS.Remove(w.getHeadPath(earlier)); removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist) {
			w.headNumbers, err = append(w.headNumbers, earlier), removeErr
		}
	}
	return cmp.Or(err, filesystem.SyncDirectory(w.config.FS.OpenDir, w.config.Directory))
}

// mayHaveAcknowledged is false if a Write to file cannot have succeeded. Earlier releases wrote no head file.
func (w *Writer) mayHaveAcknowledged(file segment) bool {
	return len(w.headNumbers) == 0 || file.number <= slices.Max(w.headNumbers)
}

func (w *Writer) isLastSegmentMissing() bool {
	return len(w.headNumbers) > 0 && (len(w.segments) == 0 || w.segments[len(w.segments)-1].number < slices.Max(w.headNumbers))
}
