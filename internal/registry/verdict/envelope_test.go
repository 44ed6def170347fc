package verdict

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestEnvelopeOfManyBlocksMatchesAnArrayOfHeights(t *testing.T) {
	const heightCount = 6000
	random, order := rand.New(rand.NewPCG(1, 2)), spanHeap{layer: claimedLayer}
	layers, preferred := emptyLayerSet, make([]*span, heightCount+1)
	for round := range uint64(200) {
		added := make([]*span, 1+random.IntN(1<<random.IntN(10)))
		for i := range added {
			from, length, bond := random.Uint64N(heightCount), random.Uint64N(3), 5+random.Uint64N(100)
			if random.IntN(300) == 0 {
				length, bond = random.Uint64N(1500), random.Uint64N(8)
			}
			added[i] = &span{Span: registry.Span{Sequence: registry.Sequence(round<<16 + uint64(i)), FromHeight: from, ThroughHeight: min(from+length, heightCount-1), Bond: bond}}
			for height := from; height <= added[i].ThroughHeight; height++ {
				if preferred[height] == nil || order.isPreferred(added[i], preferred[height]) {
					preferred[height] = added[i]
				}
			}
		}
		layers = layers.addSpans(added, 0)
		for range 30 {
			checkStretch(t, &layers[claimedLayer], preferred, random.Uint64N(heightCount), random.Uint64N(1<<random.IntN(8)))
		}
	}
	require.Greater(t, len(layers[claimedLayer].blocks), 5)
}

func checkStretch(t *testing.T, actual *envelope, preferred []*span, height, minRank uint64) {
	found := actual.findStretch(height, minRank)
	var expected []*span
	expectedMinRank := uint64(math.MaxUint64)
	for ; preferred[height] != nil && preferred[height].Bond >= minRank; height = preferred[height].ThroughHeight + 1 {
		expected, expectedMinRank = append(expected, preferred[height]), min(expectedMinRank, preferred[height].Bond)
	}
	require.True(t, slices.Equal(expected, slices.Collect(found.iterateSpans(math.MaxUint64))))
	require.Equal(t, expectedMinRank, found.minRank)
	expectedHeight := uint64(math.MaxUint64)
	if offset := slices.IndexFunc(preferred[height:], func(s *span) bool { return s != nil && s.Bond >= minRank }); offset >= 0 {
		expectedHeight = height + uint64(offset)
	}
	require.Equal(t, expectedHeight, actual.findCoveredHeight(height, minRank))
}
