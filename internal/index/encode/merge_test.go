package encode

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestMergeInWindowsReproducesASegmentOfAnyHeightCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		synthetic := drawUniformRecord(t)
		merged, err := mergeInMemory(rapid.Uint64Range(1, 100_000).Draw(t, "windowPostings"), synthetic.Segment)
		require.NoError(t, err)
		require.True(t, bytes.Equal(synthetic.Data, merged.Data))
	})
}

func TestSegmentBytesDoNotDependOnMergeOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := &randomChain{indextest.DrawChain(t)}
		heights := segment.HeightRange{From: indextest.Source.FirstHeight, Through: chain.GetHead()}
		require.True(t, bytes.Equal(chain.buildRun(t, heights).Data, buildByRandomMerges(t, chain, heights, 2).Data))
	})
}

func buildByRandomMerges(t *rapid.T, chain *randomChain, heights segment.HeightRange, depth int) *segment.Segment {
	if depth == 0 {
		return chain.buildRun(t, heights)
	}
	var inputs []*segment.Segment
	for heights.From <= heights.Through {
		through := heights.From + chain.Random.Uint64N(heights.CountHeights())
		inputs = append(inputs, buildByRandomMerges(t, chain, segment.HeightRange{From: heights.From, Through: through}, depth-1))
		heights.From = through + 1
	}
	merged, err := mergeInMemory(1<<chain.Random.IntN(12), inputs...)
	require.NoError(t, err)
	return merged
}

func mergeInMemory(windowPostings uint64, inputs ...*segment.Segment) (*segment.Segment, error) {
	merged, err := NewMerger(inputs)
	if err != nil {
		return nil, err
	}
	merged.windowPostings = windowPostings
	var output bytes.Buffer
	if err := merged.WriteSegment(context.Background(), &output, 2, nil); err != nil {
		return nil, err
	}
	return segment.Decode("merged", output.Bytes())
}
