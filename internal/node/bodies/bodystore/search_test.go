package bodystore

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFindCopySearchesAReturnedSegmentWhoseNumberWasReused(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 8, 1)
	path := store.getSegmentPath(1)
	require.NoError(t, disk.Rename(path, "/away"))
	store.rebuildIndex(disk)
	store.putRange(100, 104, 1)
	require.ErrorIs(t, store.findBody(0), ErrNotFound)

	require.NoError(t, disk.Rename("/away", path))
	for number := range 8 {
		require.NoError(t, store.findBody(number), "body %d", number)
	}
}

func TestFindCopyReturnsAnOlderDuplicateOfACorruptBody(t *testing.T) {
	for _, collectsOrphans := range []bool{false, true} {
		store := openStore(t, vfs.NewMem())
		store.putRange(0, recordsPerSegment, 1)
		store.putRange(0, recordsPerSegment-1, 1)
		store.corruptFile(store.getSegmentPath(2), recordHeaderBytes)
		if collectsOrphans {
			store.deleteOrphansFrom(recordsPerSegment, 2)
		}
		require.NoError(t, store.findBody(0), "collectsOrphans is %v", collectsOrphans)
	}
}

func TestFindCopyReturnsRecordsThatTheIndexLacksWhileTheSegmentGrows(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for count := 1; count < 2*recordsPerSegment; count++ {
		store.putRange(count-1, count, 1)
		require.NoError(t, store.index.writeUpdates(indexUpdate{key: encodeBodyKey(makeClaimID(count - 1))}))
		require.NoError(t, errors.Join(store.findBody(0), store.findBody(count-1)))
	}
}

func TestFindCopyReportsNoAbsenceUntilEverySegmentIsSearched(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.search.stepBytes = 1
	store.putRange(0, 25, 1)
	for range 2 {
		require.ErrorIs(t, store.findBody(25), ErrSearchIncomplete)
	}
	for range 2 {
		require.ErrorIs(t, store.findBody(25), ErrNotFound)
	}
}

func TestReadErrorDoesNotHideThatTheSearchIsIncomplete(t *testing.T) {
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, "1.bodies") {
			return syscall.EIO
		}
		return nil
	})))
	store.search.stepBytes = 1
	store.putRange(0, 25, 1)
	for range 2 {
		require.ErrorIs(t, store.findBody(25), ErrSearchIncomplete)
	}
	for range 2 {
		require.ErrorIs(t, store.findBody(25), ErrUnreadable)
		store.putRange(0, 1, 1) // The mutable segment then uses the whole step.
		require.NoError(t, store.CheckSegments())
	}
}

func TestSearchAllocatesNothingForAnOffsetWithoutAHeader(t *testing.T) {
	const offsetCount = 1 << 16
	chunk := bytes.Repeat([]byte{formatVersion}, offsetCount)
	var content segmentContent
	require.Less(t, testing.AllocsPerRun(1, func() { content.addCandidates(chunk, 0) }), float64(offsetCount/16))
	require.Empty(t, content.candidates)
}
