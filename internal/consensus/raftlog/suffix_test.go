package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSuffixOutlastsRestartsUntilTheLogIsComplete(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 5, 10_000)
	require.NoError(t, disk.Remove(firstSegmentPath))
	state := EntryID{Term: 1, Index: 5}
	for range 2 * maxSpareCount {
		log, writer := openLog(t, disk)
		require.NotNil(t, log.TakeSuffix())
		log.Reset(state)
		require.NoError(t, writer.Write(log.TakeRecord()))
	}
	log, writer := openLog(t, disk)
	require.True(t, log.RestoreSuffix(log.TakeSuffix()))
	require.NoError(t, writer.Write(log.TakeRecord()))
	names, err := disk.List("/log")
	require.NoError(t, err)
	require.Len(t, names, 1+maxSpareCount+headFileCount)
	reopened, _ := openLog(t, disk)
	require.True(t, reopened.Complete)
	require.Nil(t, reopened.TakeSuffix())
}
