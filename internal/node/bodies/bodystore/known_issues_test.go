package bodystore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Expected to fail: FindCopy also searches a segment whose replay stopped at a corrupt header under an earlier release.
func TestKnownIssueCorruptTailOfEarlierReleaseIsNotSearched(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	store.corruptFile(store.getSegmentPath(1), 0)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(disk)
	_, err := store.FindCopy(makeClaimID(1))
	require.NoError(t, err)

	require.NoError(t, store.index.writeUpdates(indexUpdate{key: segmentNumber(1).encodeKey(corruptTailKeyPrefix)}))
	_, err = store.FindCopy(makeClaimID(1))
	require.ErrorIs(t, err, ErrNotFound)
}
