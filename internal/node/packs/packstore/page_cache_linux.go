package packstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages removes the first byteCount bytes of file from the page cache.
func evictPages(file vfs.File, byteCount int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, byteCount, unix.FADV_DONTNEED) // A failure costs only memory.
	}
}
