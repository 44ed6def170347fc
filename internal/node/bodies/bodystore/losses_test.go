package bodystore

import (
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
