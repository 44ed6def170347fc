package index

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyAcceptsAnIndexThatGrewBlockByBlock(t *testing.T) {
	chain, directory := newRandomChain(1, defaultShape), t.TempDir()
	writer := openTestWriter(t, directory, Shard{1, 2})
	writer.tuning = smallTuning
	require.NoError(t, chain.scanBlocks(t.Context(), 1000, chain.getHead(), writer.Append))
	require.NoError(t, writer.Close())
	coverage, err := openTestReader(t, directory).Verify(t.Context(), testSource, chain.scanBlocks, nil)
	require.NoError(t, err)
	require.Empty(t, coverage.listGaps(HeightRange{1000, chain.getHead()}))
	temporaryPaths, err := filepath.Glob(filepath.Join(directory, temporaryPrefix+"*"))
	require.NoError(t, err)
	require.Empty(t, temporaryPaths)
}

func TestVerifyNamesASegmentThatLacksOneEvent(t *testing.T) {
	chain, incomplete, directory := newRandomChain(2, defaultShape), newRandomChain(2, defaultShape), t.TempDir()
	for i := 150; ; i++ {
		if block := &incomplete.blocks[i]; len(block.Events) > 0 && len(block.Events[0].Topics) > 0 {
			block.Events = block.Events[1:]
			break
		}
	}
	incomplete.writeSegments(t, directory, HeightRange{1000, 1099}, HeightRange{1100, 1199})
	_, err := openTestReader(t, directory).Verify(t.Context(), testSource, chain.scanBlocks, nil)
	require.ErrorContains(t, err, "differs from the attested blocks of heights 1100 to 1199")
}

func TestVerifyNamesAGap(t *testing.T) {
	chain, directory := newRandomChain(3, defaultShape), t.TempDir()
	chain.writeSegments(t, directory, HeightRange{1100, 1199})
	_, err := openTestReader(t, directory).Verify(t.Context(), testSource, chain.scanBlocks, nil)
	require.ErrorContains(t, err, "lacks heights 1000 to 1099")
}
