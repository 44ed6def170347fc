// Package filesystem provides durable file writes and directory locks.
package filesystem

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// maxLinkCount is the limit of Linux on the symbolic links in one path.
const maxLinkCount = 40

// File is the content and mode of the file at Path.
type File struct {
	Path    string
	Content []byte
	Mode    fs.FileMode
}

// ReplaceFile creates or replaces the file at path, atomically and durably. It follows symbolic links.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return ReplaceFiles(File{path, content, mode})
}

// ReplaceFiles is ReplaceFile for each of files, in order. It replaces none until the content of all is durable, so a full
// disk or a missing permission changes nothing.
func ReplaceFiles(files ...File) error {
	var replacements []*Replacement
	for _, file := range files {
		replacement, err := NewReplacement(file.Path, file.Mode)
		if err != nil {
			return err
		}
		defer replacement.Discard()
		_, err = replacement.Write(file.Content)
		if err := cmp.Or(err, replacement.pending.Sync()); err != nil {
			return err
		}
		replacements = append(replacements, replacement)
	}
	for _, replacement := range replacements {
		if err := replacement.Commit(); err != nil {
			return err
		}
	}
	return nil
}

// Replacement is the next content of a file, which keeps its previous content until Commit.
type Replacement struct {
	pending   *renameio.PendingFile
	directory string
}

// NewReplacement starts to replace the file at path, or the target of a symbolic link at path. An existing file keeps its
// mode. The caller must call Discard.
func NewReplacement(path string, mode fs.FileMode) (*Replacement, error) {
	target, err := resolveLinks(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(target); err == nil && info.IsDir() { // Otherwise only Commit would fail.
		return nil, &fs.PathError{Op: "replace", Path: path, Err: syscall.EISDIR}
	}
	directory := filepath.Dir(target)
	pending, err := renameio.NewPendingFile(target, renameio.WithTempDir(directory), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return nil, err
	}
	return &Replacement{pending, directory}, nil
}

func (r *Replacement) Write(content []byte) (int, error) { return r.pending.Write(content) }

// Reset drops what was written.
func (r *Replacement) Reset() error {
	_, err := r.pending.Seek(0, io.SeekStart)
	return cmp.Or(err, r.pending.Truncate(0))
}

// Commit replaces the file, atomically and durably.
func (r *Replacement) Commit() error {
	if err := r.pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(os.Open, r.directory) // renameio syncs the content but not the rename.
}

// Discard removes the temporary file. It does nothing after Commit.
func (r *Replacement) Discard() {
	_ = r.pending.Cleanup() // The caller reports the error that prevented Commit.
}

// resolveLinks differs from filepath.EvalSymlinks in that the file at the end of the links need not exist.
func resolveLinks(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", err
		}
		resolved := filepath.Join(directory, name)
		if path, err = os.Readlink(resolved); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
			return resolved, nil
		} else if err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path // Join would remove ".." after a link.
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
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

// SyncTree makes root, the entries that lead to it, and the files and directories in it durable. It follows no link below root, and skips what the
// process may not read. open is os.Open or a vfs.FS's OpenDir, which also open a file.
func SyncTree[File syncCloser](open func(string) (File, error), root string) error {
	syncPath := func(path string) error { return syncIfPermitted(open, path) }
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrPermission):
			return nil
		case err == nil && (entry.IsDir() || entry.Type().IsRegular()):
			return syncPath(root + "/" + name)
		default:
			return err
		}
	})
	if err := cmp.Or(err, syncAncestors(syncPath, root+"/..")); err != nil {
		return err
	}
	return SyncEntries(open, root)
}

// SyncEntries makes the entries that lead to path durable, except in the directories that the process may not read.
func SyncEntries[File syncCloser](open func(string) (File, error), path string) error {
	return syncPathEntries(func(directory string) error { return syncIfPermitted(open, directory) }, "./", path, 0)
}

func syncIfPermitted[File syncCloser](open func(string) (File, error), path string) error {
	// A read-only file system, which may hold a parent of a writable one, answers EINVAL or EROFS.
	if err := SyncDirectory(open, path); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// syncPathEntries calls syncAncestors for the directory of each name in path, and in the target of each link among them. A
// relative path starts at directory, which ends in a slash. linkDepth is the number of links that led to path.
func syncPathEntries(syncPath func(string) error, directory, path string, linkDepth int) error {
	if linkDepth > maxLinkCount {
		return &fs.PathError{Op: "sync", Path: path, Err: syscall.ELOOP}
	}
	if filepath.IsAbs(path) {
		directory = "/"
	}
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		if err := syncAncestors(syncPath, directory+"."); err != nil {
			return err
		}
		if target, err := os.Readlink(directory + name); err == nil {
			if err := syncPathEntries(syncPath, directory, target, linkDepth+1); err != nil {
				return err
			}
		}
		directory += name + "/"
	}
	return nil
}

// syncAncestors calls syncPath for path and each directory above it. Only the kernel resolves ".." after a link, so it cleans no path.
func syncAncestors(syncPath func(string) error, path string) error {
	var child fs.FileInfo
	for ; ; path += "/.." {
		directory, statErr := os.Stat(path)
		if isAtEnd := statErr != nil || os.SameFile(child, directory); isAtEnd {
			return nil // The process may not search the previous directory, or that is the root of the file system.
		}
		if err := syncPath(path); err != nil {
			return err
		}
		child = directory
	}
}

// CreateDirectory is os.MkdirAll, and also makes the entry of path, and of each new parent, durable.
func CreateDirectory(path string, mode fs.FileMode) error {
	return createDirectory(path, mode, func(parent string) error { return SyncDirectory(os.Open, parent) })
}

// CreateNewDirectory is os.Mkdir, and also makes the entry of path durable. If that fails, it removes the directory.
func CreateNewDirectory(path string, mode fs.FileMode) error {
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	if err := CreateDirectory(path, mode); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func createDirectory(path string, mode fs.FileMode, syncParent func(string) error) error {
	parents := []string{filepath.Dir(filepath.Clean(path))}
	for last := parents[0]; !MayExist(last) && filepath.Dir(last) != last; last = filepath.Dir(last) {
		parents = append(parents, filepath.Dir(last))
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, parent := range parents {
		// The caller may lack read access to a parent, or it may be on a read-only file system without fsync.
		if err := syncParent(parent); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

// LockDirectory creates directory if need be, and locks the file lockName in it until the result is closed.
func LockDirectory(directory, lockName string) (*flock.Flock, error) {
	if err := CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("directory %s is in use by another process", directory))
	}
	return lock, nil
}

// MayExist reports whether path exists, or cannot be looked up. A failing disk must not make a caller replace or ignore a file.
func MayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}
