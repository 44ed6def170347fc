package recordlog

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	minMappingBytes  = 1 << 20
	writeBufferBytes = 256 << 10
)

// File is a growing file with a read-only mapping for small random reads. One goroutine writes while any number read.
// Sequential readers should call ReadAt, for which the kernel reads ahead.
type File struct {
	*os.File
	// mapping extends past the end of the file. It is the last of mappings; readers may still use the others.
	mapping  atomic.Pointer[[]byte]
	mappings [][]byte
	// These times of Prefetch are durations since processStartTime.
	nextSampleTime, prefetchEndTime atomic.Int64
	loader                          loader
}

// OpenFile opens or creates the file at path.
func OpenFile(path string) (*File, error) {
	opened, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	file := &File{File: opened}
	size, err := file.getSize()
	if err == nil {
		err = file.extendMapping(size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *File) getSize() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f *File) extendMapping(size int64) error {
	if current := f.mapping.Load(); current != nil && int64(len(*current)) >= size {
		return nil
	}
	mapping, err := unix.Mmap(int(f.Fd()), 0, int(max(2*size, minMappingBytes)), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", f.Name(), err)
	}
	f.mappings = append(f.mappings, mapping)
	f.mapping.Store(&mapping)
	return unix.Madvise(mapping, unix.MADV_RANDOM)
}

// Close closes the file. No other call may be in progress.
func (f *File) Close() error {
	err := f.File.Close()
	for _, mapping := range f.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	f.mappings = nil
	f.mapping.Store(new([]byte))
	return err
}

// ReadMapped fills buffer from offset without a system call. A page fault that fails is an error.
func (f *File) ReadMapped(buffer []byte, offset int64) error {
	return f.viewMapping(func(content []byte) error {
		if offset+int64(len(buffer)) > int64(len(content)) {
			return apierror.New(apierror.StorageFailure, "read %d bytes at offset %d of %s: end of file", len(buffer), offset, f.Name())
		}
		copy(buffer, content[offset:])
		return nil
	})
}

// WriteDurably writes the concatenation of buffers at offset, and syncs the file.
func (f *File) WriteDurably(offset int64, buffers ...[]byte) error {
	return cmp.Or(f.WriteBuffers(offset, buffers...), f.Sync())
}

// WriteBuffers is WriteDurably without the sync.
func (f *File) WriteBuffers(offset int64, buffers ...[]byte) error {
	size := 0
	for _, buffer := range buffers {
		size += len(buffer)
	}
	writer := bufio.NewWriterSize(io.NewOffsetWriter(f, offset), min(size, writeBufferBytes))
	for _, buffer := range buffers {
		_, _ = writer.Write(buffer) // Flush returns the first error.
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return f.extendMapping(offset + int64(size))
}

// discardAfter truncates a file that must have at least size bytes.
func (f *File) discardAfter(size int64) error {
	actualSize, err := f.getSize()
	if err != nil {
		return err
	}
	if actualSize < size {
		return fmt.Errorf("%s is truncated: it has %d bytes; expected %d", f.Name(), actualSize, size)
	}
	return f.Truncate(size)
}
