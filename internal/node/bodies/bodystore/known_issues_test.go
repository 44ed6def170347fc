package bodystore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Expected to fail: a replay finds the intact bodies after a corrupt record header.
func TestKnownIssueCorruptRecordHeaderHidesLaterBodies(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 3, 1)
	store.corruptFile(store.getSegmentPath(1), 0)
	store.requireRange(1, 3)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(disk)
	_, err := store.FindCopy(makeClaimID(1))
	require.ErrorIs(t, err, ErrNotFound)
}
