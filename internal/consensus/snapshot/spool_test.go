package snapshot

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const spooledEntryCount = 10

func createEntryData(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, spoolFileBytes/4) }

func fillSpool(t *testing.T) *spool {
	filled := &spool{fs: vfs.Default, directory: t.TempDir()}
	for index := range uint64(spooledEntryCount) {
		require.NoError(t, filled.pushChunk(&pb.LogChunk{AfterIndex: index, Entries: []*pb.Entry{{Data: createEntryData(index + 1)}}}))
	}
	return filled
}

func TestSpoolReturnsEntriesInOrderAndRemovesItsFiles(t *testing.T) {
	filled := fillSpool(t)
	for index := uint64(0); index < spooledEntryCount; {
		chunk, err := filled.popChunk()
		require.NoError(t, err)
		require.NotEmpty(t, chunk.GetEntries())
		require.Equal(t, index, chunk.GetAfterIndex())
		for _, entry := range chunk.GetEntries() {
			index++
			require.Equal(t, createEntryData(index), entry.GetData())
		}
	}
	require.ErrorIs(t, filled.pushChunk(&pb.LogChunk{}), errSpoolDrained)
	files, err := os.ReadDir(filled.directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestSpoolDetectsTruncatedFile(t *testing.T) {
	filled := fillSpool(t)
	require.NoError(t, os.Truncate(filled.files[0].path, 0))
	_, err := filled.popChunk()
	require.ErrorContains(t, err, "wrong checksum")
}
