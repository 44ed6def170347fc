// Package filesystem provides durable file writes and directory locks.
package filesystem

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// ReplaceFile creates or replaces the file at path, atomically and durably.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncDirectory(os.Open, filepath.Dir(path)) // renameio syncs the content but not the rename.
}

// CreateFile is ReplaceFile for a new file. If path exists, it fails with fs.ErrExist.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	_, err = pending.Write(content)
	if err = cmp.Or(err, pending.Sync()); err == nil {
		// Unlike a rename, a link never replaces its target. Unwrap drops the temporary name from the error.
		err = errors.Unwrap(os.Link(pending.Name(), path))
	}
	if err := cmp.Or(err, pending.Cleanup()); err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: err}
	}
	return SyncDirectory(os.Open, filepath.Dir(path))
}

// syncCloser is an open directory of package os or of a vfs.FS.
type syncCloser interface {
	Sync() error
	Close() error
}

// SyncDirectory makes the entries of the directory at path durable. open is os.Open or a vfs.FS's OpenDir.
func SyncDirectory[Directory syncCloser](open func(string) (Directory, error), path string) error {
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// LockDirectory creates directory if need be, and locks the file lockName in it until the result is closed.
func LockDirectory(directory, lockName string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("directory %s is in use by another process", directory))
	}
	return lock, nil
}
