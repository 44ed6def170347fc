package watcher

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// headSource serves the last block of chain.
type headSource struct {
	bcrv1connect.SourceServiceClient
	chain *ledgertest.Chain
}

func (s headSource) GetHeaders(context.Context, *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	chunk, err := s.chain.Source.BuildHeaderChunk(s.chain, []ledger.Header{s.chain.Header(s.chain.Head())}, s.chain.Head())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

func (s headSource) GetBlocks(context.Context, *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	var block ledger.Block
	err := s.chain.ReadBlock(s.chain.Head(), &block)
	return &bcrv1.GetBlocksResponse{Blocks: [][]byte{block.AppendPacked(nil)}}, err
}

func TestSplitBlockOfAnotherChainInTheSameEpochIsDownloadedAgain(t *testing.T) {
	term := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic3}
	filter, err := claim.NewFilter([]claim.Term{term})
	require.NoError(t, err)
	matching, shared := ledgertest.NewEvent(term, common.Address{1}), &IndexSet{splitBlocks: newSplitBlockCache()}
	for excludedCount, firstEvent := range []ledger.Event{{}, matching} {
		chain := ledgertest.NewChain(1)
		chain.AddBlock(firstEvent, matching)
		counter := &Watcher{
			Config:    Config{Genesis: &genesis.Genesis{Source: chain.Source}, Indexes: shared},
			sourceSet: client.NewSourceSet(headSource{chain: chain}),
		}
		scope := claim.Scope{SourceID: chain.Source.ID, Filter: filter, FromHeight: 1, ThroughHeight: 1, FromLogIndex: 1}
		blocks, err := counter.countSplitBlocks(t.Context(), scope, chain.SignCheckpoint(1).Checkpoint)
		require.NoError(t, err)
		require.EqualValues(t, excludedCount, blocks[0].ExcludedCount)
	}
}
