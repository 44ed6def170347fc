package failstop

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsUnreadable reports whether cause is an EIO from reading a file of fileSystem, and reading that file fails again. A bad
// sector and a checksum error of the file system appear in this way, so the file is damaged.
func IsUnreadable(fileSystem vfs.FS, cause error) bool {
	failure, ok := errors.AsType[*fs.PathError](cause)
	if !ok || failure.Op != "read" || !errors.Is(failure, syscall.EIO) {
		return false
	}
	file, err := fileSystem.Open(failure.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return errors.Is(err, syscall.EIO)
}
