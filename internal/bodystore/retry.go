package bodystore

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeRetryDelay = 100 * time.Millisecond

// retryingFS repeats a failed write until it succeeds, because Pebble ends the process if it cannot write its
// manifest. Repeating an fsync can hide lost data. That is acceptable only because the index has checksums and
// can be rebuilt.
type retryingFS struct {
	vfs.FS
	isEnabled atomic.Bool
}

func (f *retryingFS) retry(operation func() error) error {
	for {
		if err := operation(); err == nil || !f.isEnabled.Load() {
			return err
		}
		time.Sleep(writeRetryDelay)
	}
}

func (f *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fs: f}
	if err := f.retry(func() (err error) { file.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *retryingFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

func (f *retryingFile) Write(content []byte) (writtenBytes int, err error) {
	err = f.fs.retry(func() error {
		count, err := f.File.Write(content[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

func (f *retryingFile) Sync() error     { return f.fs.retry(f.File.Sync) }
func (f *retryingFile) SyncData() error { return f.fs.retry(f.File.SyncData) }
