package encode

import (
	"context"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	goleak.VerifyTestMain(m)
}

// randomChain adds the helpers that need this package.
type randomChain struct{ *indextest.Chain }

func newRandomChain(seed uint64, shape indextest.Shape) *randomChain {
	return &randomChain{indextest.NewChain(seed, shape)}
}

// buildRun encodes the given heights without any merge.
func (c *randomChain) buildRun(t require.TestingT, heights segment.HeightRange) *segment.Segment {
	var builder RunBuilder
	builder.BeginRun(indextest.Source.ID, segment.Shard{Count: 1}, heights.From)
	require.NoError(t, c.ScanBlocks(context.Background(), heights.From, heights.Through, builder.AddBlock))
	run, err := builder.FinishRun()
	require.NoError(t, err)
	return run
}
