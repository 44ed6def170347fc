package server

import (
	"log/slog"
	"math/big"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// interleaveBlocks returns a linked chain from firstHeight, in which every 48th block has the receipts of the next of realBlocks.
func interleaveBlocks(t *testing.T, firstHeight uint64, count int, realBlocks []sourcetest.EVMBlock) []sourcetest.EVMBlock {
	const realInterval = 48
	blocks, parentHash := sourcetest.GenerateBlocks(t, count), common.Hash{1}
	for i := range blocks {
		if i%realInterval == 0 {
			blocks[i] = realBlocks[i/realInterval%len(realBlocks)]
		}
		header := types.CopyHeader(blocks[i].Header)
		header.Number, header.ParentHash, header.Time = new(big.Int).SetUint64(firstHeight+uint64(i)), parentHash, uint64(i+1)
		blocks[i].Header, parentHash = header, header.Hash()
	}
	return blocks
}

func TestShardsOfEVMChainFetchAndKeepOnlyTheirBlocks(t *testing.T) {
	const firstHeight, backlogCount, blockCount = 1003, 9*stripeLength + 5, 18 * stripeLength
	blocks := interleaveBlocks(t, firstHeight, blockCount, sourcetest.LoadBlocks(t, "mainnet-140000*"))
	endpoints := map[string]*sourcetest.Endpoint{}
	shards, whole := newProcesses(t, shardCount, source.InitOptions{FirstHeight: firstHeight}, func(dataDirectory string) (source.Chain, error) {
		endpoint, err := evm.NewEndpoint(endpoints[dataDirectory].URL, 0, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return evm.OpenChain(t.Context(), dataDirectory, firstHeight, endpoint)
	})
	processes := append(shards[:shardCount:shardCount], whole)
	for _, process := range processes {
		endpoints[process.config.DataDirectory] = sourcetest.NewEndpoint(t, blocks[:backlogCount])
		process.start(t)
	}
	tether := common.HexToAddress("0xdAC17F958D2ee523a2206206994597C13D831ec7")
	filter, err := claim.NewFilter([]claim.Term{{Contract: tether, Topic0: simulated.TransferTopic, Slot: claim.Topic1}})
	require.NoError(t, err)
	growAndCompare := func(count int) {
		for _, endpoint := range endpoints {
			endpoint.SetBlocks(blocks[:count])
		}
		scope := claim.Scope{SourceID: whole.source.Headers.Source().ID, FromHeight: firstHeight, ThroughHeight: firstHeight + uint64(count) - 1, Filter: filter}
		for _, process := range processes {
			process.waitForHeight(t, scope.ThroughHeight)
		}
		var block ledger.Block
		require.NoError(t, whole.source.ReadBlock(firstHeight+96, &block))
		for i, process := range shards {
			scope.Subject = nil
			require.Greater(t, requireSameAnswers(t, whole, process, scope, scope.ThroughHeight), uint32(50))
			scope.Subject = new(common.BytesToAddress(block.Events[scope.ListLogIndexes(&block)[i]].Topics[1][:]))
			require.Positive(t, requireSameAnswers(t, whole, process, scope, scope.ThroughHeight))
		}
	}

	growAndCompare(backlogCount)
	// Shard 0 owns stripes 0, 3, 6 and the 5 blocks of stripe 9. Stripe 8 is recent.
	require.EqualValues(t, 4*stripeLength+5, endpoints[shards[0].config.DataDirectory].ReceiptCallCount.Load())
	require.Error(t, shards[0].source.Chain.ReadBlock(firstHeight+2*stripeLength-1, new(ledger.Block)))

	for count := backlogCount + stripeLength; count < 14*stripeLength; count += stripeLength {
		for _, endpoint := range endpoints {
			endpoint.SetBlocks(blocks[:count])
		}
		shards[0].waitForHeight(t, firstHeight+uint64(count)-1)
	}
	shards[0].stop()
	endpoints[shards[0].config.DataDirectory].SetBlocks(blocks)
	shards[0].start(t)
	growAndCompare(blockCount)
	if runtime.GOOS == "linux" {
		require.Eventually(t, func() bool { // Shard 0 followed stripes 10 and 11 at the head.
			return shards[0].source.Chain.ReadBlock(firstHeight+11*stripeLength+9, new(ledger.Block)) != nil
		}, waitTimeout, pollInterval)
		shards[0].stop()
		whole.stop()
		for _, name := range []string{"blocks", "headers"} {
			require.Less(t, countNonzeroBytes(t, filepath.Join(shards[0].config.DataDirectory, name)),
				countNonzeroBytes(t, filepath.Join(whole.config.DataDirectory, name))*4/5, name)
		}
	}
}
