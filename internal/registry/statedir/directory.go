// Package statedir manages the directory of a replica's state: numbered generations, each a Pebble directory, and a marker file
// that names the current one. A restore or an upgrade fills the next generation and then moves the marker, so a crash leaves the
// old or the new state.
package statedir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// FormatVersion is the version of the keys, the values and the snapshot stream. Package migration reads the earlier ones.
const FormatVersion = 5

const (
	generationPrefix  = "generation-"
	generationFormat  = generationPrefix + "%d-format-%d"
	currentMarkerName = "current"
	// quarantineName holds a corrupt generation until a snapshot replaces it, in case no peer has a good copy.
	quarantineName = "quarantine"
	lockName       = "LOCK"
)

// Generation identifies a subdirectory. It is zero if there is none.
type Generation struct {
	Number        uint64
	FormatVersion uint32
}

func (g Generation) formatName() string {
	return fmt.Sprintf(generationFormat, g.Number, g.FormatVersion)
}

// Directory is the directory of the generations.
type Directory struct {
	FS   vfs.FS
	Path string
}

// Lock durably creates the directory if it is missing, and excludes other processes until the result is closed.
func (d Directory) Lock() (io.Closer, error) {
	if err := d.createPath(); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	lock, err := d.FS.Lock(d.FS.PathJoin(d.Path, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock state directory %s, which another process may be using: %w", d.Path, err)
	}
	return lock, nil
}

// createPath makes the directory and its missing parents durable.
func (d Directory) createPath() error {
	if _, err := d.FS.Stat(d.Path); err == nil {
		return nil
	}
	parent := Directory{d.FS, d.FS.PathDir(d.Path)}
	if parent.Path == d.Path {
		return nil
	}
	if err := errors.Join(parent.createPath(), d.FS.MkdirAll(d.Path, 0o700)); err != nil {
		return err
	}
	return filesystem.SyncDirectory(d.FS.OpenDir, parent.Path)
}

// GetPath returns the path of generation.
func (d Directory) GetPath(generation Generation) string {
	return d.FS.PathJoin(d.Path, generation.formatName())
}

// ReadCurrent returns the current generation.
func (d Directory) ReadCurrent() (current Generation, _ error) {
	name, err := d.ReadMarker(currentMarkerName)
	if err != nil || name == "" {
		return current, err
	}
	if _, err := fmt.Sscanf(name, generationFormat, &current.Number, &current.FormatVersion); err != nil || current.FormatVersion < 1 || current.FormatVersion > FormatVersion {
		return Generation{}, fmt.Errorf("state %q in %s does not have a format version from 1 to %d", name, d.Path, FormatVersion)
	}
	// The upgrades to versions 2 to 4 moved the marker and then renamed the directory, so a crash may have left an earlier name.
	for stored := current; stored.FormatVersion >= 1; stored.FormatVersion-- {
		if _, err := d.FS.Stat(d.GetPath(stored)); !errors.Is(err, fs.ErrNotExist) {
			return stored, err
		}
	}
	return current, nil
}

// SetCurrent atomically and durably makes generation the current one.
func (d Directory) SetCurrent(generation Generation) error {
	return d.MoveMarker(currentMarkerName, generation.formatName())
}

// ReadMarker returns the value of the marker with name, or "" if there is none.
func (d Directory) ReadMarker(name string) (string, error) {
	return atomicfs.ReadMarker(d.FS, d.Path, name)
}

// MoveMarker atomically and durably sets the marker with name to value.
func (d Directory) MoveMarker(name, value string) (err error) {
	if err := filesystem.SyncDirectory(d.FS.OpenDir, d.Path); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(d.FS, d.Path, name)
	if err != nil {
		return err
	}
	defer func() {
		// Move panics if the directory sync fails. Either value is then valid.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("sync %s: %v", d.Path, cause)
		}
		err = errors.Join(err, marker.Close())
	}()
	return marker.Move(value)
}

// RemoveGenerationsExcept removes what interrupted restores and upgrades left behind.
func (d Directory) RemoveGenerationsExcept(current Generation) error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if strings.HasPrefix(name, generationPrefix) && name != current.formatName() {
			err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(d.Path, name)))
		}
	}
	return err
}

// QuarantineGeneration moves generation aside. An earlier quarantine is kept instead: no snapshot has replaced that state.
func (d Directory) QuarantineGeneration(generation Generation) error {
	source, target := d.GetPath(generation), d.FS.PathJoin(d.Path, quarantineName)
	if _, err := d.FS.Stat(target); err == nil {
		return d.FS.RemoveAll(source)
	}
	return d.FS.Rename(source, target)
}

// RemoveQuarantine removes the generation that QuarantineGeneration has kept, if there is one.
func (d Directory) RemoveQuarantine() error {
	return d.FS.RemoveAll(d.FS.PathJoin(d.Path, quarantineName))
}
