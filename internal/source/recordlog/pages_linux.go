package recordlog

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PunchHole frees the disk space of the bytes from offset to endOffset, if the file system can. Their content is unspecified afterwards.
func (f *File) PunchHole(offset, endOffset int64) error {
	if offset >= endOffset {
		return nil
	}
	if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, endOffset-offset); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("punch a hole in %s: %w", f.Name(), err)
	}
	return nil
}

// isPageCached reports whether the first page of pages, which start at a page boundary of a mapping, is in the page cache.
func isPageCached(pages []byte) bool {
	var residency [1]byte
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(pages))), 1, uintptr(unsafe.Pointer(&residency)))
	return failure == 0 && residency[0]&1 == 1
}

// getMemoryBytes returns the memory of the machine, or the limit of the process's container if that is lower.
func getMemoryBytes() int64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	memoryBytes := int64(system.Totalram) * int64(system.Unit)
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // Without a limit, the file is missing or has "max".
	if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(memoryBytes, limitBytes)
	}
	return memoryBytes
}
