package registry

import (
	"bufio"
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fileBufferBytes = 256 << 10

// bufferedFS buffers the files that it creates until they are synced or closed, before which Pebble does not read
// them. Pebble by itself makes a system call for each block of 4 KiB.
type bufferedFS struct{ vfs.FS }

func (f bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return bufferedFile{File: file, buffer: bufio.NewWriterSize(file, fileBufferBytes)}, nil
}

func (f bufferedFS) Unwrap() vfs.FS { return f.FS }

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f bufferedFile) Sync() error                    { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return cmp.Or(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
