package bodystore

import (
	"io/fs"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func failReads(disk vfs.FS, paths ...string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && slices.Contains(paths, operation.Path) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestBodiesOfUnreadableSegmentAreReplaceable(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(failReads(disk, store.getSegmentPath(1)))
	store.requireError(0, ErrNotFound)
	store.putRange(0, recordsPerSegment, 1)
	store.requireRange(0, 25)
}
