package bodystore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFindCopyReturnsTheBodiesAfterACorruptRecordHeader(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 3, 1)
	store.corruptFile(store.getSegmentPath(1), 0)
	store.requireRange(1, 3)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(disk)
	store.deleteOrphansFrom(3, 2)
	for number := 1; number < 3; number++ {
		store.requireError(number, ErrNotFound) // Only a copy that was verified against its members root is indexed.
		body, err := store.FindCopy(makeClaimID(number))
		require.NoError(t, err)
		require.Equal(t, makeBody(number), body)
	}
	_, err := store.FindCopy(makeClaimID(0))
	require.ErrorIs(t, err, ErrNotFound)
}
