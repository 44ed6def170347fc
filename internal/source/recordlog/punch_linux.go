package recordlog

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// PunchHole frees the disk space of the bytes from offset to endOffset. Their content is unspecified afterwards.
func (f *File) PunchHole(offset, endOffset int64) error {
	if offset >= endOffset {
		return nil
	}
	if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, endOffset-offset); err != nil {
		return fmt.Errorf("punch a hole in %s: %w", f.Name(), err)
	}
	return nil
}
