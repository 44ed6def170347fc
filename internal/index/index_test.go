package index

import (
	"bytes"
	"context"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawChain(t *rapid.T) *randomChain {
	return newRandomChain(rapid.Uint64().Draw(t, "seed"), chainShape{
		blockCount:     rapid.IntRange(1, 400).Draw(t, "blockCount"),
		maxBlockEvents: rapid.IntRange(0, 60).Draw(t, "maxBlockEvents"),
		addressCount:   rapid.IntRange(1, 500).Draw(t, "addressCount"),
		topicCount:     rapid.IntRange(1, 200).Draw(t, "topicCount"),
	})
}

func TestQueriesMatchANaiveScan(t *testing.T) {
	rapid.Check(t, func(rapidT *rapid.T) {
		chain := drawChain(rapidT)
		writer := openTestWriter(rapidT, t.TempDir(), Shard{})
		writer.tuning.tailHeights = 8
		appendedCount := rapid.IntRange(0, min(len(chain.blocks), 12)).Draw(rapidT, "appendedCount")
		require.NoError(rapidT, writer.Build(t.Context(), chain.getHead()-uint64(appendedCount), chain.scanBlocks, nil))
		require.NoError(rapidT, chain.scanBlocks(t.Context(), writer.NextHeight(), chain.getHead(), writer.Append))
		chain.requireAnswers(rapidT, writer)
	})
}

func TestQueriesMatchANaiveScanAcrossPartitions(t *testing.T) {
	chain := newRandomChain(1, chainShape{blockCount: 3000, maxBlockEvents: 200, addressCount: 2000, topicCount: 3})
	writer := chain.buildIndex(t, t.TempDir(), Shard{})
	require.Greater(t, writer.segments[0].partitionBits, uint64(1))
	chain.requireAnswers(t, writer)
	require.True(t, bytes.Equal(chain.buildRun(t, writer.segments[0].Summary.HeightRange).data, writer.segments[0].data))
}

func TestQueriesMatchANaiveScanWithInfrequentKeys(t *testing.T) {
	chain := newRandomChain(1, chainShape{blockCount: 2500, maxBlockEvents: 200, addressCount: 3000, topicCount: 60})
	writer := chain.buildIndex(t, t.TempDir(), Shard{})
	require.Greater(t, writer.segments[0].KeyCount, uint64(frequentKeyCount*5/4))
	chain.requireAnswers(t, writer)
	require.True(t, bytes.Equal(chain.buildRun(t, writer.segments[0].Summary.HeightRange).data, writer.segments[0].data))
	require.Equal(t, uint32(0x586ed89e), crc32.ChecksumIEEE(writer.segments[0].data), "see TestSegmentFormatIsStable")
}

func TestMergeInWindowsReproducesASegmentOfAnyHeightCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		synthetic := drawUniformRecord(t)
		merged, err := mergeInMemory(rapid.Uint64Range(1, 100_000).Draw(t, "windowPostings"), synthetic.segment)
		require.NoError(t, err)
		require.True(t, bytes.Equal(synthetic.data, merged.data))
	})
}

func TestSegmentBytesDoNotDependOnMergeOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := drawChain(t)
		heights := HeightRange{testSource.FirstHeight, chain.getHead()}
		require.True(t, bytes.Equal(chain.buildRun(t, heights).data, buildByRandomMerges(t, chain, heights, 2).data))
	})
}

func buildByRandomMerges(t *rapid.T, chain *randomChain, heights HeightRange, depth int) *segment {
	if depth == 0 {
		return chain.buildRun(t, heights)
	}
	var inputs []*segment
	for heights.From <= heights.Through {
		through := heights.From + chain.random.Uint64N(heights.countHeights())
		inputs = append(inputs, buildByRandomMerges(t, chain, HeightRange{heights.From, through}, depth-1))
		heights.From = through + 1
	}
	merged, err := mergeInMemory(1<<chain.random.IntN(12), inputs...)
	require.NoError(t, err)
	return merged
}

func mergeInMemory(windowPostings uint64, inputs ...*segment) (*segment, error) {
	merged, err := newMerger(currentFormat{}, inputs)
	if err != nil {
		return nil, err
	}
	merged.windowPostings = windowPostings
	var output bytes.Buffer
	if err := merged.writeSegment(context.Background(), &output, 2, nil); err != nil {
		return nil, err
	}
	return decodeSegment("merged", output.Bytes())
}
