package failstop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A table ends in its format version (4 bytes, little-endian) and a magic number (8 bytes).
	tableTrailerBytes = 12
	// Pebble writes rowTableVersion if columnar blocks are disabled. The footer has a checksum only from checkedTableVersion on.
	rowTableVersion, checkedTableVersion = 4, 6
)

// Open refuses a table with a damaged format version, on which Pebble would panic in a background goroutine.
func (f guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		err = fmt.Errorf("open %s: %w", name, err)
		f.guard.Fail(err)
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < tableTrailerBytes {
		return fmt.Errorf("%w: the table has only %d bytes", ErrCorrupt, info.Size())
	}
	var encoded [4]byte
	if _, err := file.ReadAt(encoded[:], info.Size()-tableTrailerBytes); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(encoded[:]); version != rowTableVersion && version < checkedTableVersion {
		return fmt.Errorf("%w: the table has format version %d", ErrCorrupt, version)
	}
	return nil
}
