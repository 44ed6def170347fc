package index

import (
	"bytes"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestQueriesMatchANaiveScan(t *testing.T) {
	rapid.Check(t, func(rapidT *rapid.T) {
		chain := &randomChain{indextest.DrawChain(rapidT)}
		writer := openTestWriter(rapidT, t.TempDir(), Shard{})
		writer.tuning.tailHeights = 8
		appendedCount := rapid.IntRange(0, min(len(chain.Blocks), 12)).Draw(rapidT, "appendedCount")
		require.NoError(rapidT, writer.Build(t.Context(), chain.GetHead()-uint64(appendedCount), chain.ScanBlocks, nil))
		require.NoError(rapidT, chain.ScanBlocks(t.Context(), writer.NextHeight(), chain.GetHead(), writer.Append))
		chain.requireAnswers(rapidT, writer)
	})
}

func TestQueriesMatchANaiveScanAcrossPartitions(t *testing.T) {
	chain := newRandomChain(1, indextest.Shape{BlockCount: 3000, MaxBlockEvents: 200, AddressCount: 2000, TopicCount: 3})
	writer := chain.buildIndex(t, t.TempDir(), Shard{})
	require.Greater(t, writer.segments[0].PartitionBits, uint64(1))
	chain.requireAnswers(t, writer)
	require.True(t, bytes.Equal(chain.buildRun(t, writer.segments[0].Summary.HeightRange).Data, writer.segments[0].Data))
}

func TestQueriesMatchANaiveScanWithInfrequentKeys(t *testing.T) {
	chain := newRandomChain(1, indextest.Shape{BlockCount: 2500, MaxBlockEvents: 200, AddressCount: 3000, TopicCount: 60})
	writer := chain.buildIndex(t, t.TempDir(), Shard{})
	require.Greater(t, writer.segments[0].KeyCount, uint64(segment.FrequentKeyCount*5/4))
	chain.requireAnswers(t, writer)
	require.True(t, bytes.Equal(chain.buildRun(t, writer.segments[0].Summary.HeightRange).Data, writer.segments[0].Data))
	require.Equal(t, uint32(0x586ed89e), crc32.ChecksumIEEE(writer.segments[0].Data), "see TestSegmentFormatIsStable")
}
