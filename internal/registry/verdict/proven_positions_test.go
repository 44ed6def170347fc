package verdict_test

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordingLoader has a weak pointer to each body that it has loaded.
type recordingLoader struct{ bodies []weak.Pointer[byte] }

func (l *recordingLoader) loadMembers(ctx context.Context, body registry.Body) (claim.Members, error) {
	members, err := loadInlineMembers(ctx, body)
	if err != nil {
		return nil, err
	}
	members = slices.Clone(members)
	l.bodies = append(l.bodies, weak.Make(&members[0]))
	return members, nil
}

func listProvenPositions(
	ctx context.Context, t require.TestingT, evaluator *verdict.Evaluator, state *registrytest.Registry, required *verdict.Policy, ranges []*bcrv1.HeightRange,
) (positions []ledger.Position) {
	listed, err := evaluator.ListProvenPositions(ctx, state.View(), required, registrytest.Borrower, ranges)
	require.NoError(t, err)
	for _, position := range listed {
		positions = append(positions, ledger.PositionFromProto(position))
	}
	return positions
}

func TestProvenPositionsLoadOnlyTheBodiesInTheRangesOnce(t *testing.T) {
	const rangeCount = 16
	state, loader := registrytest.New(t), new(recordingLoader)
	state.AddBlocks(2*rangeCount, liquidation)
	state.Seal(state.NewClaim(0, 2*rangeCount-1))
	var ranges []*bcrv1.HeightRange
	var expected []ledger.Position
	for height := uint64(0); height < 2*rangeCount; height += 2 {
		state.Seal(state.NewClaim(height+1, height+1))
		ranges, expected = append(ranges, &bcrv1.HeightRange{FromHeight: height, ThroughHeight: height}), append(expected, ledger.Position{Height: height})
	}
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 2*rangeCount - 1}
	require.Equal(t, expected, listProvenPositions(t.Context(), t, verdict.NewEvaluator(loader.loadMembers), state, required, ranges))
	require.Len(t, loader.bodies, 1)
}

// Thousands of requests can wait in yield at once, and none is charged for a body.
func TestProvenPositionsRetainNoBodyDuringAYield(t *testing.T) {
	const claimCount = 4
	state, loader := registrytest.New(t), new(recordingLoader)
	state.AddBlocks(claimCount, liquidation, liquidation)
	for height := range uint64(claimCount) {
		state.Seal(state.NewClaim(height, height))
	}
	checkedCount := 0
	ctx := verdict.WithYield(t.Context(), func() error {
		runtime.GC()
		for _, body := range loader.bodies {
			require.Nil(t, body.Value())
			checkedCount++
		}
		return nil
	})
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: claimCount - 1}
	ranges := []*bcrv1.HeightRange{{ThroughHeight: claimCount - 1}}
	require.Len(t, listProvenPositions(ctx, t, verdict.NewEvaluator(loader.loadMembers), state, required, ranges), 2*claimCount)
	require.Positive(t, checkedCount)
}

func TestProvenPositionsAreTheFirstOfTheHistoryInTheRanges(t *testing.T) {
	const heightCount, maxPositionCount = 60, 64
	rapid.Check(t, func(t *rapid.T) {
		state := registrytest.New(t)
		state.AddBlocks(heightCount, liquidation, liquidation, liquidation)
		for range rapid.IntRange(0, 40).Draw(t, "claimCount") {
			fromHeight := rapid.Uint64Range(0, heightCount-1).Draw(t, "fromHeight")
			state.Seal(state.NewClaim(fromHeight, rapid.Uint64Range(fromHeight, min(fromHeight+8, heightCount-1)).Draw(t, "throughHeight")))
		}
		var ranges []*bcrv1.HeightRange
		for height := rapid.Uint64Range(0, heightCount).Draw(t, "firstHeight"); height < heightCount; height += rapid.Uint64Range(2, 6).Draw(t, "distance") {
			fromHeight := height
			height += rapid.Uint64Range(0, 10).Draw(t, "length")
			ranges = append(ranges, &bcrv1.HeightRange{FromHeight: fromHeight, ThroughHeight: height})
		}
		required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: heightCount - 1}
		all, _ := readHistory(t, state, required, registrytest.Borrower, 1000)
		var expected []ledger.Position
		for _, position := range all.positions {
			includesPosition := func(next *bcrv1.HeightRange) bool {
				return next.GetFromHeight() <= position.Height && position.Height <= next.GetThroughHeight()
			}
			if len(expected) < maxPositionCount && slices.ContainsFunc(ranges, includesPosition) {
				expected = append(expected, position)
			}
		}
		require.Equal(t, expected, listProvenPositions(t.Context(), t, verdict.NewEvaluator(loadInlineMembers), state, required, ranges))
	})
}
