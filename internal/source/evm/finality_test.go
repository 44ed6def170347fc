package evm

import (
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

// longBacklog exceeds the largest range.
const longBacklog = maxConcurrency*blocksPerConcurrentRequest + 300

// logFollower extends a header log from a mock endpoint, as an attestor does.
type logFollower struct {
	*testing.T
	server   *sourcetest.Endpoint
	endpoint *Endpoint
	log      *headerlog.Log
}

func newLogFollower(t *testing.T, blocks []sourcetest.EVMBlock) *logFollower {
	server := sourcetest.NewEndpoint(t, blocks)
	return &logFollower{t, server, newTestEndpoint(t, server.URL), sourcetest.BuildLog(t, sourcetest.NewChain(0), 0)}
}

func (f *logFollower) reachHead() error {
	for {
		if isBehind, err := f.endpoint.ExtendLog(f.Context(), f.log); err != nil || !isBehind {
			return err
		}
	}
}

func TestOrphanedBlocksOfALaggingNodeAreNotStored(t *testing.T) {
	for name, counts := range map[string]struct{ finalized, lagging int }{
		"prefix of a failed range": {42, 11}, "range below the finalized head": {longBacklog, longBacklog - 1},
	} {
		t.Run(name, func(t *testing.T) {
			blocks := sourcetest.GenerateBlocks(t, counts.finalized)
			follower := newLogFollower(t, blocks[:10])
			require.NoError(t, follower.reachHead())

			follower.server.SetBlocks(sourcetest.ForkBlocks(blocks, 10)[:counts.lagging])
			follower.server.SetBlock(rpc.FinalizedBlockNumber, blocks[len(blocks)-1])
			require.Error(t, follower.reachHead())
			require.EqualValues(t, 10, follower.log.NextHeight())

			follower.server.SetBlocks(blocks)
			require.NoError(t, follower.reachHead())
			require.EqualValues(t, len(blocks), follower.log.NextHeight())
		})
	}
}

func TestForkWhoseHeadIsSeveralRangesAheadIsNotFollowedAgain(t *testing.T) {
	blocks := sourcetest.GenerateBlocks(t, longBacklog)
	follower := newLogFollower(t, blocks[:10])
	require.NoError(t, follower.reachHead())
	for _, served := range [][]sourcetest.EVMBlock{sourcetest.ForkBlocks(blocks, 5), blocks[:10]} {
		follower.server.SetBlocks(served)
		require.ErrorContains(t, follower.reachHead(), "fork: the endpoint has finalized")
	}
}

func TestBackfillContinuesAfterTheEndpointReplacesBlocksThatAreNotStored(t *testing.T) {
	blocks := sourcetest.GenerateBlocks(t, longBacklog)
	follower := newLogFollower(t, sourcetest.ForkBlocks(blocks, longBacklog-250))
	_, err := follower.endpoint.ExtendLog(t.Context(), follower.log)
	require.NoError(t, err)
	follower.server.SetBlocks(blocks)
	_ = follower.reachHead() // This attempt may meet an anchor of the replaced blocks.
	require.NoError(t, follower.reachHead())
	require.EqualValues(t, len(blocks), follower.log.NextHeight())
}

func TestBackfillEndsWhileFinalityAdvancesWithEachPoll(t *testing.T) {
	const backlog, maxPollCount = 400, 40
	blocks := sourcetest.GenerateBlocks(t, backlog+maxPollCount)
	follower := newLogFollower(t, blocks)
	for pollCount := range maxPollCount {
		follower.server.SetBlock(rpc.FinalizedBlockNumber, blocks[backlog+pollCount])
		isBehind, err := follower.endpoint.ExtendLog(t.Context(), follower.log)
		require.NoError(t, err)
		if !isBehind {
			require.EqualValues(t, backlog+pollCount+1, follower.log.NextHeight())
			return
		}
	}
	t.Fatalf("still behind after %d polls", maxPollCount)
}

func TestEndpointThatChangesItsChainSuppliesNoBlocks(t *testing.T) {
	blocks := sourcetest.GenerateBlocks(t, 3)
	follower := newLogFollower(t, blocks)
	follower.server.SetBlock(rpc.FinalizedBlockNumber, sourcetest.EVMBlock{})
	require.ErrorContains(t, follower.reachHead(), "wait until it has synchronized")

	follower.server.ChainID.Store(8453)
	follower.server.SetBlocks(blocks)
	for range 2 {
		require.ErrorContains(t, follower.reachHead(), "the endpoint serves chain 8453")
		require.Zero(t, follower.log.NextHeight())
	}
	follower.server.ChainID.Store(1)
	require.NoError(t, follower.reachHead())
}
