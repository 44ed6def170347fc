package bodystore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
