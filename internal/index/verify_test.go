package index

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestVerifyAcceptsAnIndexThatGrewBlockByBlock(t *testing.T) {
	chain, directory := newRandomChain(1, indextest.DefaultShape), t.TempDir()
	writer := openTestWriter(t, directory, Shard{Index: 1, Count: 2})
	writer.tuning = smallTuning
	require.NoError(t, chain.ScanBlocks(t.Context(), 1000, chain.GetHead(), writer.Append))
	require.NoError(t, writer.Close())
	coverage, err := openTestReader(t, directory).Verify(t.Context(), indextest.Source, chain.ScanBlocks, nil)
	require.NoError(t, err)
	require.Empty(t, coverage.listGaps(HeightRange{From: 1000, Through: chain.GetHead()}))
	temporaryPaths, err := filepath.Glob(filepath.Join(directory, temporaryPrefix+"*"))
	require.NoError(t, err)
	require.Empty(t, temporaryPaths)
}

func TestVerifyNamesASegmentThatLacksOneEvent(t *testing.T) {
	chain, incomplete, directory := newRandomChain(2, indextest.DefaultShape), newRandomChain(2, indextest.DefaultShape), t.TempDir()
	for i := 150; ; i++ {
		if block := &incomplete.Blocks[i]; len(block.Events) > 0 && len(block.Events[0].Topics) > 0 {
			block.Events = block.Events[1:]
			break
		}
	}
	incomplete.writeSegments(t, directory, HeightRange{From: 1000, Through: 1099}, HeightRange{From: 1100, Through: 1199})
	_, err := openTestReader(t, directory).Verify(t.Context(), indextest.Source, chain.ScanBlocks, nil)
	require.ErrorContains(t, err, "differs from the attested blocks of heights 1100 to 1199")
}

func TestVerifyNamesAGap(t *testing.T) {
	chain, directory := newRandomChain(3, indextest.DefaultShape), t.TempDir()
	chain.writeSegments(t, directory, HeightRange{From: 1100, Through: 1199})
	_, err := openTestReader(t, directory).Verify(t.Context(), indextest.Source, chain.ScanBlocks, nil)
	require.ErrorContains(t, err, "lacks heights 1000 to 1099")
}
