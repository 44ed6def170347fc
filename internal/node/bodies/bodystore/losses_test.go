package bodystore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDeletedSegmentResetsTheCursorOnce(t *testing.T) {
	for name, updates := range map[string][]indexUpdate{
		"current index":      nil,
		"index without ends": {{key: []byte(hasEndsKey)}, {key: segmentNumber(1).encodeKey(endKeyPrefix)}},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMem())
			store.putRange(0, 2*recordsPerSegment, 1)
			require.NoError(t, store.index.writeUpdates(updates...))
			require.NoError(t, store.index.flushUpdates())
			require.NoError(t, store.config.FS.Remove(store.getSegmentPath(1)))
			store.reopenFiles(store.config.FS)
			for _, expectedSequence := range []uint64{0, 7} {
				cursor, err := store.GetCursor()
				require.NoError(t, err)
				require.NoError(t, store.SetCursor(Cursor{Sequence: 7, Generation: cursor.Generation}))
				require.NoError(t, store.CheckSegments())
				cursor, err = store.GetCursor()
				require.NoError(t, err)
				require.Equal(t, expectedSequence, cursor.Sequence)
			}
			for number := range 2 * recordsPerSegment {
				isPresent, err := store.Has(makeClaimID(number))
				require.NoError(t, err)
				require.Equal(t, number >= recordsPerSegment, isPresent)
			}
		})
	}
}

func TestSegmentThatWasAbsentDuringAReplayIsFoundOnceItIsBack(t *testing.T) {
	for _, segment := range []segmentNumber{1, 2} { // The second is the last, so its number seems unused.
		disk := vfs.NewMem()
		store := openStore(t, disk)
		store.putRange(0, 2*recordsPerSegment, 1)
		path, number := store.getSegmentPath(segment), int(segment-1)*recordsPerSegment
		require.NoError(t, disk.Rename(path, path+".away"))
		store.rebuildIndex(disk)
		require.ErrorIs(t, store.findBody(number), ErrNotFound)

		require.NoError(t, disk.Rename(path+".away", path))
		store.putRange(100, 101, 1)
		require.NoError(t, store.CheckSegments())
		require.NoError(t, store.findBody(number), "segment %d", segment)
	}
}

func TestSecondLossOfASegmentResetsTheCursor(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 2*recordsPerSegment, 1)
	path := store.getSegmentPath(1)
	require.NoError(t, errors.Join(disk.Rename(path, "/away"), store.CheckSegments(), disk.Rename("/away", path), store.CheckSegments()))
	cursor, err := store.GetCursor()
	require.NoError(t, errors.Join(err, store.SetCursor(Cursor{Sequence: 7, Generation: cursor.Generation})))
	require.NoError(t, errors.Join(disk.Remove(path), store.CheckSegments()))
	cursor, err = store.GetCursor()
	require.NoError(t, err)
	require.Zero(t, cursor.Sequence)
}

func TestRecordThatAnEarlierReleaseSkippedIsIndexedAgain(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.putRange(0, recordsPerSegment, 100)
	store.deleteOrphansFrom(recordsPerSegment, 101)
	require.NoError(t, store.index.writeUpdates(indexUpdate{key: []byte(hasEndsKey)}, indexUpdate{key: encodeBodyKey(makeClaimID(3))}))
	require.NoError(t, store.index.flushUpdates())
	store.reopenFiles(store.config.FS)
	store.deleteOrphansFrom(0, 2) // A state that is being rebuilt lacks the seals.
	store.deleteOrphansFrom(recordsPerSegment, 101)
	store.requireRange(0, recordsPerSegment)
}
