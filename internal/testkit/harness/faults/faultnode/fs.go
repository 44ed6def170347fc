package faultnode

import (
	"io"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FS returns the real file system, subject to the conditions.
func (e *Environment) FS() vfs.FS {
	return &faultyFS{FS: vfs.Default, environment: e, journal: e.journal}
}

type faultyFS struct {
	vfs.FS
	environment *Environment
	journal     *undoJournal
}

// waitForDisk blocks while the disk is stalled, and returns the fault that is then in effect.
func (f *faultyFS) waitForDisk() DiskFault {
	for {
		if fault := f.environment.conditions.Load().Disk; fault != DiskStalled {
			return fault
		}
		time.Sleep(pollInterval)
	}
}

func (f *faultyFS) checkSpace(path string) error {
	if f.waitForDisk() == DiskFull {
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

func (f *faultyFS) changeEntry(path, originalPath string, change func() error) error {
	f.waitForDisk()
	f.journal.mutex.Lock()
	defer f.journal.mutex.Unlock()
	return f.journal.changeEntry(path, originalPath, change)
}

func (f *faultyFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, fs: f, path: path}, nil
}

func (f *faultyFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if err := f.checkSpace(path); err != nil {
		return nil, err
	}
	err = f.changeEntry(path, "", func() error {
		file, err = f.FS.Create(path, category)
		return err
	})
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Stat(path); os.IsNotExist(err) {
		return f.Create(path, category)
	}
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

func (f *faultyFS) Link(oldPath, newPath string) error {
	return f.changeEntry(newPath, "", func() error { return f.FS.Link(oldPath, newPath) })
}

func (f *faultyFS) Rename(oldPath, newPath string) error {
	return f.changeEntry(newPath, oldPath, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f *faultyFS) Remove(path string) error {
	return f.changeEntry(path, "", func() error { return f.FS.Remove(path) })
}

func (f *faultyFS) RemoveAll(path string) error {
	f.waitForDisk()
	f.journal.mutex.Lock()
	defer f.journal.mutex.Unlock()
	f.journal.forgetDescendants(path)
	return f.FS.RemoveAll(path)
}

type faultyFile struct {
	vfs.File
	fs   *faultyFS
	path string
}

func (f *faultyFile) Write(content []byte) (int, error) {
	offset, err := unix.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return f.runWrite(offset, len(content), func() (int, error) { return f.File.Write(content) })
}

func (f *faultyFile) WriteAt(content []byte, offset int64) (int, error) {
	return f.runWrite(offset, len(content), func() (int, error) { return f.File.WriteAt(content, offset) })
}

func (f *faultyFile) runWrite(offset int64, length int, write func() (int, error)) (int, error) {
	if err := f.fs.checkSpace(f.path); err != nil {
		return 0, err
	}
	f.fs.journal.mutex.Lock()
	defer f.fs.journal.mutex.Unlock()
	if err := f.fs.journal.recordWrite(int(f.Fd()), offset, int64(length)); err != nil {
		return 0, err
	}
	return write()
}

func (f *faultyFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *faultyFile) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo never reports a full sync, because the journal does not record one.
func (f *faultyFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *faultyFile) runSync(sync func() error) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &status); err != nil {
		return err
	}
	journal := f.fs.journal
	journal.mutex.Lock()
	throughSequence := journal.lastSequence
	journal.mutex.Unlock()

	var err error = &os.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
	if f.fs.waitForDisk() != DiskFailingSync {
		err = sync()
	}

	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	journal.recordFileSync(status.Ino, throughSequence, err != nil)
	if err == nil {
		journal.recordDirectorySync(f.path, throughSequence)
	}
	return err
}
