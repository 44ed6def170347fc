package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestCheckpointIsAPrefixOnlyBelowAFork(t *testing.T) {
	const firstHeight, forkHeight, endHeight = 100, 109, 118
	chain, fork := ledgertest.NewChain(firstHeight), ledgertest.NewChain(firstHeight)
	for range endHeight - firstHeight {
		if chain.AddBlock().Height == forkHeight {
			fork.AddBlock(ledger.Event{})
		} else {
			fork.AddBlock()
		}
		newer := chain.SignCheckpoint(chain.Head()).Checkpoint
		for height := uint64(firstHeight); height <= newer.Height; height++ {
			older := fork.SignCheckpoint(height).Checkpoint
			chunk, err := chain.Source.BuildHeaderChunk(chain, []ledger.Header{chain.Header(height)}, newer.Height)
			require.NoError(t, err)
			isPrefix, err := chain.Source.IsPrefix(older, newer, chunk)
			require.NoError(t, err)
			require.Equal(t, height < forkHeight, isPrefix)

			_, err = chain.Source.IsPrefix(older, newer, chunk[:len(chunk)-1])
			require.Error(t, err)
			older.Height++
			_, err = chain.Source.IsPrefix(older, newer, chunk)
			require.Error(t, err)
		}
	}
}
