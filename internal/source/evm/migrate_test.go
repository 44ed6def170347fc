package evm

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/recordlog"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// writeDatabase stores blocks as v0.1.0 and v0.2.0 do.
func writeDatabase(t *testing.T, directory string, blocks []ledger.Block) {
	database, err := pebble.Open(directory, &pebble.Options{})
	require.NoError(t, err)
	for _, block := range blocks {
		require.NoError(t, database.Set(binary.BigEndian.AppendUint64(nil, block.Height), block.AppendPacked([]byte{1}), pebble.Sync))
	}
	require.NoError(t, database.Close())
}

func TestMigrationKeepsEveryBlockAfterAnInterruption(t *testing.T) {
	blocks, _, err := ReadFiles(sourcetest.FindBlockFiles(t, runPattern)...)
	require.NoError(t, err)
	copyBlocks := func(t *testing.T, directory string, blockCount int) {
		records, err := recordlog.Open(filepath.Join(directory, recordsDirectory), runStart)
		require.NoError(t, err)
		require.NoError(t, (&Chain{records: records, firstHeight: runStart}).AppendBlocks(blocks[:blockCount]))
		require.NoError(t, records.Close())
	}
	for name, interruptMigration := range map[string]func(t *testing.T, directory string){
		"before the first batch": func(t *testing.T, directory string) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := OpenChain(ctx, filepath.Dir(directory), runStart, nil)
			require.ErrorIs(t, err, context.Canceled)
		},
		"between batches": func(t *testing.T, directory string) { copyBlocks(t, directory, 1) },
		"while deleting": func(t *testing.T, directory string) {
			copyBlocks(t, directory, len(blocks))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "COPIED"), nil, 0o600))
			require.NoError(t, os.Remove(filepath.Join(directory, "MANIFEST-000001")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), blocksDirectory)
			writeDatabase(t, directory, blocks)
			interruptMigration(t, directory)
			chain, err := OpenChain(t.Context(), filepath.Dir(directory), runStart, nil)
			require.NoError(t, err)
			defer chain.Close()
			requireStoredBlocks(t, chain, blocks)
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Len(t, entries, 1)
		})
	}
}
