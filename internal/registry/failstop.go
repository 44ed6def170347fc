package registry

import "github.com/cockroachdb/pebble/v2/vfs"

// failStopFS is the file system of a database. The first write error fails the database, and from then on every
// write is discarded, so the directory stays as a crash at that moment would leave it.
//
// Pebble is told that all writes succeed, because it cannot survive their errors: it exits on a manifest error,
// panics on a directory sync error, and retries a flush for ever, even inside Open. Nothing may be considered
// durable until database.checkHealth confirms it. Reading a discarded file fails explicitly.
type failStopFS struct {
	vfs.FS
	database *database
}

// attemptWrite calls write unless the database has failed, and fails the database with its error.
func (d *database) attemptWrite(write func() error) {
	if d.health.Err() == nil {
		_ = d.fail(write())
	}
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	wrapped := failStopFile{File: vfs.NewMemFile(nil), database: f.database}
	f.database.attemptWrite(func() error {
		file, err := f.FS.Create(name, category)
		if err == nil {
			wrapped.File = file
		}
		return err
	})
	return wrapped, nil
}

func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldName); err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{File: file, database: f.database}, nil
}

func (f failStopFS) Rename(oldName, newName string) error {
	f.database.attemptWrite(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

// Remove returns its errors, which Pebble tolerates.
func (f failStopFS) Remove(name string) error {
	if f.database.health.Err() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	database *database
}

func (f failStopFile) Write(data []byte) (int, error) {
	f.database.attemptWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f failStopFile) Sync() error {
	f.database.attemptWrite(f.File.Sync)
	return nil
}

func (f failStopFile) SyncData() error {
	f.database.attemptWrite(f.File.SyncData)
	return nil
}

func (f failStopFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.database.attemptWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}
