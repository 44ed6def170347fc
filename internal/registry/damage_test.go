package registry_test

import (
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// writeSyncedState returns a disk with a populated state, and the paths of its files that end in suffix.
func writeSyncedState(t *testing.T, suffix string) (disk *vfs.MemFS, paths []string) {
	disk = vfs.NewCrashableMem()
	require.NoError(t, newPopulatedRegistry(t, useFS(disk)).Store.Sync())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	names, err := disk.List(firstGeneration)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, firstGeneration+"/"+name)
		}
	}
	require.NotEmpty(t, paths)
	return disk, paths
}

// readAndRepairState opens and reads the state as a replica would, and reports whether it was discarded.
func readAndRepairState(t *testing.T, disk vfs.FS, afterOpen func()) (isDiscarded bool) {
	store := registrytest.New(t, useFS(disk), func(config *registry.Config) { config.IsReplaceable = func() bool { return true } }).Store
	if afterOpen(); store.WriteSnapshot(io.Discard) != nil {
		require.NoError(t, store.Reopen())
	}
	require.NoError(t, store.WriteSnapshot(io.Discard))
	return store.GetApplied().Index == 0
}

func TestDamagedTableVersionDiscardsTheState(t *testing.T) {
	for _, version := range []byte{0, 2, 5, 6, 7} {
		disk, paths := writeSyncedState(t, ".sst")
		for _, path := range paths {
			content, err := disk.UnsafeGetFileDataBuffer(path)
			require.NoError(t, err)
			content[len(content)-12] = version
		}
		require.True(t, readAndRepairState(t, disk, func() {}), "version %d", version)
	}
}

func TestOnlyPersistentReadErrorDiscardsTheState(t *testing.T) {
	const persistent = 1 << 30
	for _, test := range []struct {
		suffix                      string
		countAtOpen, countAfterOpen int64
	}{{".sst", persistent, persistent}, {"claims.values.0", persistent, persistent}, {"claims.values.0", 0, persistent}, {"claims.values.0", 0, 1}} {
		disk, _ := writeSyncedState(t, test.suffix)
		var errorCount atomic.Int64
		errorCount.Store(test.countAtOpen)
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.HasPrefix(operation.Path, firstGeneration) && strings.HasSuffix(operation.Path, test.suffix) && errorCount.Add(-1) >= 0 {
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
			}
			return nil
		}))
		isDiscarded := readAndRepairState(t, failing, func() { errorCount.Store(test.countAfterOpen) })
		require.Equal(t, test.countAfterOpen == persistent, isDiscarded, "%+v", test)
	}
}
