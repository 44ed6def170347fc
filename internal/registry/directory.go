package registry

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const (
	// formatVersion is the version of the keys, the values and the snapshot stream. Each state of an
	// earlier version is also a valid one of formatVersion, but its release would misread the newer one.
	formatVersion       = 4
	oldestFormatVersion = 1

	generationPrefix  = "generation-"
	generationFormat  = generationPrefix + "%d-format-%d"
	currentMarkerName = "current"
	// genesisMarkerName holds the Fingerprint of the initial state.
	genesisMarkerName = "genesis"
	// quarantineName holds a corrupt generation until a snapshot replaces it, in case no peer has a good copy.
	quarantineName = "quarantine"
	lockName       = "LOCK"
)

// stateDirectory holds numbered generations, each a Pebble directory, and a marker file that names the current
// one. A restore fills the next generation and then moves the marker, so a crash leaves the old or the new state.
type stateDirectory struct {
	fs   vfs.FS
	path string
}

func formatGeneration(generation uint64) string {
	return fmt.Sprintf(generationFormat, generation, formatVersion)
}

func (d stateDirectory) getGenerationPath(generation uint64) string {
	return d.fs.PathJoin(d.path, formatGeneration(generation))
}

// createPath makes the directory and its missing parents durable.
func (d stateDirectory) createPath() error {
	if _, err := d.fs.Stat(d.path); err == nil {
		return nil
	}
	parent := stateDirectory{d.fs, d.fs.PathDir(d.path)}
	if parent.path == d.path {
		return nil
	}
	if err := errors.Join(parent.createPath(), d.fs.MkdirAll(d.path, 0o700)); err != nil {
		return err
	}
	return filesystem.SyncDirectory(d.fs.OpenDir, parent.path)
}

// readCurrent returns the current generation, or 0 if there is none.
func (d stateDirectory) readCurrent() (uint64, error) {
	name, err := d.readMarker(currentMarkerName)
	if err != nil || name == "" {
		return 0, err
	}
	var generation, version uint64
	if _, err := fmt.Sscanf(name, generationFormat, &generation, &version); err != nil || version < oldestFormatVersion || version > formatVersion {
		return 0, fmt.Errorf("state %q in %s does not have a format version from %d to %d", name, d.path, oldestFormatVersion, formatVersion)
	}
	return generation, nil
}

// upgradeFormat renames the current generation if it has an earlier format version. The marker moves first, so that after a
// crash the earlier release refuses the state, and this one repeats the rename.
func (d stateDirectory) upgradeFormat(current uint64) error {
	for version := oldestFormatVersion; version < formatVersion; version++ {
		oldPath := d.fs.PathJoin(d.path, fmt.Sprintf(generationFormat, current, version))
		_, err := d.fs.Stat(oldPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = d.moveMarker(currentMarkerName, formatGeneration(current))
		}
		if err != nil {
			return err
		}
		return d.fs.Rename(oldPath, d.getGenerationPath(current))
	}
	return nil
}

// readMarker returns the value of the marker with name, or "" if there is none.
func (d stateDirectory) readMarker(name string) (string, error) {
	return atomicfs.ReadMarker(d.fs, d.path, name)
}

// moveMarker atomically and durably sets the marker with name to value.
func (d stateDirectory) moveMarker(name, value string) (err error) {
	if err := filesystem.SyncDirectory(d.fs.OpenDir, d.path); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(d.fs, d.path, name)
	if err != nil {
		return err
	}
	defer func() {
		// Move panics if the directory sync fails. Either value is then valid.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("sync %s: %v", d.path, cause)
		}
		err = errors.Join(err, marker.Close())
	}()
	return marker.Move(value)
}

// removeGenerationsExcept removes what interrupted restores left behind.
func (d stateDirectory) removeGenerationsExcept(current uint64) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, generationPrefix) && name != formatGeneration(current) {
			err = errors.Join(err, d.fs.RemoveAll(d.fs.PathJoin(d.path, name)))
		}
	}
	return err
}

// quarantineGeneration moves generation aside. An earlier quarantine is kept instead: no snapshot has replaced that state.
func (d stateDirectory) quarantineGeneration(generation uint64) error {
	source, target := d.getGenerationPath(generation), d.fs.PathJoin(d.path, quarantineName)
	if _, err := d.fs.Stat(target); err == nil {
		return d.fs.RemoveAll(source)
	}
	return d.fs.Rename(source, target)
}

func (d stateDirectory) removeQuarantine() error {
	return d.fs.RemoveAll(d.fs.PathJoin(d.path, quarantineName))
}
