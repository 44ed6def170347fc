package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCheckpointIsTheHighestOfTheSourcesThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &fakeSource{chain: newChain()}
		head := current.chain.AddBlock().Height
		upstream := newUpstream(current)
		upstream.Sources = client.NewSourceSet(&fakeSource{chain: newChain()}, silentSource{}, current)
		blocks, err := upstream.FetchCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, head, blocks.Checkpoint.Height)
	})
}

// slowSource returns one block for each call, a little faster than the shortest hedge delay.
type slowSource struct{ *fakeSource }

func (s slowSource) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if err := wait.Sleep(ctx, 200*time.Millisecond); err != nil {
		return nil, err
	}
	return s.fakeSource.GetBlocks(ctx, &bcrv1.GetBlocksRequest{FromHeight: request.GetFromHeight(), ThroughHeight: request.GetFromHeight()})
}

func TestScanLeavesASourceThatReturnsOneBlockAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newChain()
		sources := client.NewSourceSet(slowSource{&fakeSource{chain: chain}}, &fakeSource{chain: chain})
		blocks, startTime := NewAttestedBlocks(sources, chain.Source, chain.SignCheckpoint(169).Checkpoint), time.Now()
		require.NoError(t, blocks.ScanBlocks(t.Context(), 100, 169, func(*ledger.Block) error { return nil }))
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestWrongBlockOfAFastSourceDoesNotCancelASlowSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newChain()
		sources := client.NewSourceSet(slowSource{&fakeSource{chain: chain}}, &fakeSource{chain: chain, emptiedHeight: 100})
		require.NoError(t, NewAttestedBlocks(sources, chain.Source, chain.SignCheckpoint(169).Checkpoint).ScanBlocks(t.Context(), 100, 102, func(block *ledger.Block) error {
			require.Len(t, block.Events, 1)
			return nil
		}))
	})
}

func TestShortBuildRequestsNoSingleBlocksFromASlowSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newChain()
		sources := client.NewSourceSet(slowSource{&fakeSource{chain: chain}}, &fakeSource{chain: chain})
		blocks, startTime := NewAttestedBlocks(sources, chain.Source, chain.SignCheckpoint(169).Checkpoint), time.Now()
		require.NoError(t, blocks.BuildIndex(t.Context(), openWriter(t, chain, t.TempDir(), index.Shard{}), nil))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
