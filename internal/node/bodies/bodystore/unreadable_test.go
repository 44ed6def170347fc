package bodystore

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func failReads(disk vfs.FS, path string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && operation.Path == path {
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

func TestFindCopyReportsNoAbsenceWhileASegmentIsUnindexed(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(failReads(disk, store.getSegmentPath(1)))
	_, err := store.FindCopy(makeClaimID(0), acceptBody)
	require.ErrorIs(t, err, ErrUnreadable)

	require.NoError(t, disk.Remove(store.getSegmentPath(1)))
	require.NoError(t, store.CheckSegments())
	_, err = store.FindCopy(makeClaimID(0), acceptBody)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestFindCopyReportsNoAbsenceDuringAReplay(t *testing.T) {
	var store *testStore
	var isReplayExpected atomic.Bool
	replayErrors := make(chan error, 1)
	disk := vfs.NewMem()
	store = openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".bodies") && isReplayExpected.Swap(false) {
			_, err := store.FindCopy(makeClaimID(0), acceptBody)
			replayErrors <- err
		}
		return nil
	})))
	store.putRange(0, 1, 1)
	isReplayExpected.Store(true)
	store.index.mutex.Lock() // The writer finds the index closed and empty.
	err := errors.Join(store.index.database.Close(), disk.RemoveAll(store.index.directory))
	store.index.database = nil
	store.index.mutex.Unlock()
	require.NoError(t, err)

	require.NotErrorIs(t, <-replayErrors, ErrNotFound)
	require.Eventually(t, func() bool {
		_, err := store.FindCopy(makeClaimID(1), acceptBody)
		return errors.Is(err, ErrNotFound)
	}, 30*time.Second, time.Millisecond)
	_, err = store.GetCursor() // Unlike FindCopy, it waits for the replay.
	require.NoError(t, err)
	store.requireRange(0, 1)
}

func TestUnreadableIndexIsRebuilt(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	store.reopenFiles(disk) // The manifest gets a name that a rebuilt index does not use.
	require.NoError(t, store.Close())
	manifest, err := atomicfs.ReadMarker(disk, store.index.directory, "manifest")
	require.NoError(t, err)
	store.openFiles(failReads(disk, disk.PathJoin(store.index.directory, manifest)))
	store.requireRange(0, 25)
}

func TestBodiesReturnOnceTheirSegmentIsReadableAgain(t *testing.T) {
	for _, collectsMeanwhile := range []bool{false, true} {
		for _, failingOffset := range []int64{0, recordHeaderBytes} { // A header, and a body.
			disk, isFailing := vfs.NewMem(), true
			store := openStore(t, disk)
			store.putRange(0, 25, 1)
			require.NoError(t, store.Close())
			require.NoError(t, disk.RemoveAll(store.index.directory))
			store.openFiles(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isInRecord := operation.Offset%(recordHeaderBytes+testBodyBytes) == failingOffset
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == "/data/bodies/00000001.bodies" && isInRecord && isFailing {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
				}
				return nil
			})))
			if collectsMeanwhile {
				store.deleteOrphansFrom(5, 2)
				require.NoError(t, store.CheckSegments())
			}
			isFailing = false
			store.deleteOrphansFrom(5, 2)
			require.NoError(t, store.CheckSegments())
			store.deleteOrphansFrom(5, 2)
			store.requireRange(0, 5)
			store.requireError(5, ErrNotFound)
		}
	}
}

func TestOrphanCollectionKeepsSealedRecordThatTheIndexLacks(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	require.NoError(t, store.index.writeUpdates(indexUpdate{key: encodeBodyKey(makeClaimID(0))}))
	store.deleteOrphansFrom(1, 2)
	store.requireRange(0, 1)
}
