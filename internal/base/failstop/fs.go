package failstop

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// guardedFS reports the first write error to its guard, hides it from Pebble, and discards every later write.
type guardedFS struct {
	vfs.FS
	guard *Guard
}

// attemptWrite calls write unless the database has failed, and fails the database with its error.
func (g *Guard) attemptWrite(write func() error) {
	if g.Err() == nil {
		g.Fail(write())
	}
}

func (f guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	wrapped := guardedFile{File: vfs.NewMemFile(nil), guard: f.guard}
	f.guard.attemptWrite(func() error {
		// Pebble syncs the directory only after the marker that names a new manifest, so a crash could keep just the marker.
		if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
			if err := filesystem.SyncDirectory(f.FS.OpenDir, f.PathDir(name)); err != nil {
				return err
			}
		}
		file, err := f.FS.Create(name, category)
		if err == nil {
			wrapped.File = file
		}
		return err
	})
	return wrapped, nil
}

func (f guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldName); err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f guardedFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{File: file, guard: f.guard}, nil
}

func (f guardedFS) Rename(oldName, newName string) error {
	f.guard.attemptWrite(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

// Remove returns its errors, which Pebble tolerates.
func (f guardedFS) Remove(name string) error {
	if f.guard.Err() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

func (f guardedFS) Unwrap() vfs.FS { return f.FS }

type guardedFile struct {
	vfs.File
	guard *Guard
}

func (f guardedFile) Write(data []byte) (int, error) {
	f.guard.attemptWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f guardedFile) Sync() error {
	f.guard.attemptWrite(f.File.Sync)
	return nil
}

func (f guardedFile) SyncData() error {
	f.guard.attemptWrite(f.File.SyncData)
	return nil
}

func (f guardedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.guard.attemptWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}
