package recordlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const firstHeight = 5

func openLog(t *testing.T, directory string, appended ...[]byte) *Log {
	log, err := Open(directory, firstHeight)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	require.NoError(t, log.AppendAt(log.NextHeight(), appended))
	return log
}

func readRecords(t *testing.T, log *Log) (records [][]byte) {
	for height := uint64(firstHeight); height < log.NextHeight(); height++ {
		offset, size, err := log.LocateRecord(height, 4*minMappingBytes)
		require.NoError(t, err)
		record := make([]byte, size)
		require.NoError(t, log.Data.ReadMapped(record, offset))
		records = append(records, record)
	}
	return records
}

func TestRecordsPastTheFirstMappingAreReadable(t *testing.T) {
	expected := [][]byte{{1}, {}, bytes.Repeat([]byte{2}, 3*minMappingBytes), {3}}
	require.Equal(t, expected, readRecords(t, openLog(t, t.TempDir(), expected...)))
}

func TestOpenDiscardsAnUncommittedAppend(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, []byte{1})
	committedState, err := os.ReadFile(log.statePath)
	require.NoError(t, err)
	require.NoError(t, log.AppendAt(log.NextHeight(), [][]byte{{2, 2}, {3}}))
	require.NoError(t, log.Close())
	require.NoError(t, os.WriteFile(log.statePath, committedState, 0o600))
	require.Equal(t, [][]byte{{1}, {4}}, readRecords(t, openLog(t, directory, []byte{4})))
}

func TestLostFileIsAnErrorAndDiscardsNoData(t *testing.T) {
	for _, name := range []string{"state.json", "offsets"} {
		directory := t.TempDir()
		require.NoError(t, openLog(t, directory, []byte{1}).Close())
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
		_, err := Open(directory, firstHeight)
		require.ErrorContains(t, err, name)
		data, err := os.ReadFile(filepath.Join(directory, "data"))
		require.NoError(t, err)
		require.Equal(t, []byte{1}, data)
	}
}
