package headers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableGrowsPastItsMapping(t *testing.T) {
	directory, indexes := t.TempDir(), []uint64{3, minMappedCount, 2*minMappedCount + 2, 7, 1<<30 + 1} // The file is sparse.
	opened, err := openTable(directory)
	require.NoError(t, err)
	expected := make([]entry, len(indexes))
	for i, index := range indexes {
		expected[i][0] = byte(i + 1)
		require.NoError(t, opened.writeEntries(index, expected[i][:]))
	}
	for range 2 {
		actual := make([]entry, len(indexes))
		opened.gatherEntries(0, indexes, actual)
		require.Equal(t, expected, actual)
		require.NoError(t, opened.closeFile())
		opened, err = openTable(directory)
		require.NoError(t, err)
	}
	require.NoError(t, opened.closeFile())
}
