package evm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func storeBlock(t *testing.T, path string) (*Chain, []ledger.Block) {
	blocks, _, err := ReadFiles(path)
	require.NoError(t, err)
	chain, err := OpenChain(t.Context(), t.TempDir(), blocks[0].Height, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, chain.Close()) })
	require.NoError(t, chain.AppendBlocks(blocks))
	return chain, blocks
}

func TestEveryRealBlockIsReadableWholeAndByGroup(t *testing.T) {
	for _, path := range sourcetest.FindBlockFiles(t, "*") {
		chain, blocks := storeBlock(t, path)
		requireStoredBlocks(t, chain, blocks)
		sourcetest.RequireGroupsEqualBlock(t, chain, blocks[0].Height, new(groups.Group))
	}
}

func TestEveryCorruptByteOfARecordIsDetected(t *testing.T) {
	chain, blocks := storeBlock(t, sourcetest.FindBlockFiles(t, "mainnet-15537393")[0])
	record := encodeRecord(&blocks[0])
	for offset := range record {
		corrupt := slices.Clone(record)
		corrupt[offset] ^= 1
		_, err := chain.records.Data.WriteAt(corrupt, 0)
		require.NoError(t, err)
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(chain.ReadBlock(blocks[0].Height, new(ledger.Block))), "offset %d", offset)
	}
}

// BenchmarkProver proves one member at a random position in each of 10,000 blocks, which repeat real ones with a mean of 480 logs.
func BenchmarkProver(b *testing.B) {
	var samples []ledger.Block
	for _, pattern := range benchmarkPatterns {
		blocks, _, err := ReadFiles(sourcetest.FindBlockFiles(b, pattern)...)
		require.NoError(b, err)
		samples = append(samples, blocks...)
	}
	directory, random, wallet := b.TempDir(), rand.New(rand.NewPCG(1, 1)), common.BytesToAddress(samples[0].Hash[:])
	wrappedEther := common.HexToAddress("0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2")
	term := claim.Term{Contract: wrappedEther, Topic0: simulated.TransferTopic, Slot: claim.Topic1}
	blocks := make([]ledger.Block, claim.MaxMembers)
	for height := range blocks {
		events := slices.Clone(samples[height%len(samples)].Events)
		events[random.IntN(len(events))] = ledgertest.NewEvent(term, wallet)
		for i := range events {
			events[i].Position = samples[height%len(samples)].Events[i].Position
			events[i].Height = uint64(height)
		}
		blocks[height] = ledger.Block{Height: uint64(height), Events: events}
	}
	chain, err := OpenChain(b.Context(), directory, 0, nil)
	require.NoError(b, err)
	for batch := range slices.Chunk(blocks, 100) {
		require.NoError(b, chain.AppendBlocks(batch))
	}
	measured := sourcetest.NewProver(sourcetest.Build(b, directory, chain))
	filter, err := claim.NewFilter([]claim.Term{term})
	require.NoError(b, err)
	statement := claim.Claim{Scope: claim.Scope{SourceID: measured.Headers.Source().ID, ThroughHeight: claim.MaxMembers - 1, Subject: &wallet, Filter: filter}}
	for b.Loop() {
		_, err := measured.CompleteClaim(b.Context(), &statement, true)
		require.NoError(b, err)
		require.EqualValues(b, claim.MaxMembers, statement.MemberCount)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*claim.MaxMembers), "ns/member")
}
