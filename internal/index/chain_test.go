package index

import (
	"context"
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	goleak.VerifyTestMain(m)
}

var (
	// smallTuning gives a chain of a few hundred blocks many runs, batches, tails and merges.
	smallTuning = tuning{tailPostings: 300, tailHeights: 16, scanHeights: 8, runPostings: 100, batchBytes: 1}
)

// randomChain adds the helpers that need this package.
type randomChain struct{ *indextest.Chain }

func newRandomChain(seed uint64, shape indextest.Shape) *randomChain {
	return &randomChain{indextest.NewChain(seed, shape)}
}

// scanHeights is the oracle of ListHeights. It also returns the number of listed events.
func (c *randomChain) scanHeights(scope claim.Scope, limit Limit) (heights []HeightCount, total uint64) {
	blocks := slices.All(c.Blocks)
	if limit.Latest {
		blocks = slices.Backward(c.Blocks)
	}
	for _, block := range blocks {
		var count uint32
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				count++
			}
		}
		if count > 0 && total < uint64(limit.EventCount) {
			heights, total = append(heights, HeightCount{block.Height, count}), total+uint64(count)
		}
	}
	if limit.Latest {
		slices.Reverse(heights)
	}
	return heights, total
}

func (c *randomChain) requireAnswers(t require.TestingT, index Index) {
	scopes := make([]claim.Scope, 30)
	for i := range scopes {
		scopes[i] = c.DrawScope(t)
	}
	results := make([]CountResult, len(scopes))
	index.CountEvents(context.Background(), scopes, results)
	for i, scope := range scopes {
		require.Equal(t, CountResult{Count: c.ScanCount(scope)}, results[i])
		limit := Limit{EventCount: uint32(1 + c.DrawSkewed(300)), Latest: i%2 == 0}
		expected, _ := c.scanHeights(scope, limit)
		actual, err := index.ListHeights(context.Background(), scope, limit)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// cleanupT is the part of testing.T that rapid.T also has.
type cleanupT interface {
	require.TestingT
	Cleanup(func())
}

func openTestWriter(t cleanupT, directory string, shard Shard) *Writer {
	writer, err := OpenWriter(context.Background(), WriterConfig{Directory: directory, Source: indextest.Source, Shard: shard})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	return writer
}

func openTestReader(t cleanupT, directory string) *Reader {
	reader, err := OpenReader(context.Background(), directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func (c *randomChain) buildIndex(t cleanupT, directory string, shard Shard) *Writer {
	writer := openTestWriter(t, directory, shard)
	require.NoError(t, writer.Build(context.Background(), c.GetHead(), c.ScanBlocks, nil))
	return writer
}

// buildRun encodes the given heights without any merge.
func (c *randomChain) buildRun(t require.TestingT, heights HeightRange) *segment.Segment {
	var builder encode.RunBuilder
	builder.BeginRun(indextest.Source.ID, Shard{Count: 1}, heights.From)
	require.NoError(t, c.ScanBlocks(context.Background(), heights.From, heights.Through, builder.AddBlock))
	run, err := builder.FinishRun()
	require.NoError(t, err)
	return run
}
