package verdict_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newRefutedHistory has 4 liquidations at height 1 of 3 blocks. A refuted claim has proven all but the first.
func newRefutedHistory(t *testing.T, state *registrytest.Registry) *verdict.Policy {
	state.AddBlocks(1)
	state.AddBlocks(1, liquidation, liquidation, liquidation, liquidation)
	state.AddBlocks(1)
	statement := state.NewClaim(0, 2)
	omitted := []ledger.Position{{Height: 1}, {Height: 1, LogIndex: 1}}
	require.Nil(t, state.Refute(state.Seal(statement, omitted...), omitted[1]).Err)
	return &verdict.Policy{Filter: statement.Filter, TargetHeight: 2}
}

func readOneEvent(t *testing.T, state *registrytest.Registry, required *verdict.Policy, start verdict.HistoryCursor) (verdict.HistoryPage, error) {
	return verdict.NewEvaluator(loadInlineMembers).ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, start, 1)
}

func TestBlockThatBecameFinalBetweenItsPagesIsNotComplete(t *testing.T) {
	state := registrytest.New(t)
	required := newRefutedHistory(t, state)
	page, err := readOneEvent(t, state, required, verdict.HistoryCursor{})
	require.NoError(t, err)
	state.Seal(state.NewClaim(0, 2))
	state.AdvanceClock(registrytest.WindowMs)
	for page.Next != nil {
		page, err = readOneEvent(t, state, required, *page.Next)
		require.NoError(t, err)
	}
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 2, ThroughHeight: 2}}, page.CompleteRanges)
}

func TestHistoryHasTheMembersOfARefutedClaimBeforeItsMigration(t *testing.T) {
	state := registrytest.New(t)
	state.RulesVersion = 2
	actual, _ := readHistory(t, state, newRefutedHistory(t, state), registrytest.Borrower, 10)
	require.Len(t, actual.positions, 3)
}

func TestHistoryIsNotCompleteDuringOrAcrossAFreeze(t *testing.T) {
	state := registrytest.New(t)
	required := newRefutedHistory(t, state)
	state.Seal(state.NewClaim(0, 2))
	state.AdvanceClock(registrytest.WindowMs)
	page, err := readOneEvent(t, state, required, verdict.HistoryCursor{})
	require.NoError(t, err)

	state.Freeze()
	actual, _ := readHistory(t, state, required, registrytest.Borrower, 10)
	require.Len(t, actual.positions, 4)
	require.Empty(t, actual.heights)
	require.False(t, actual.isComplete)

	state.Unfreeze(0)
	_, err = readOneEvent(t, state, required, *page.Next)
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err))
}

func TestLastPageReportsAnEventThatWasProvenBehindAnEarlierPage(t *testing.T) {
	omitted := ledger.Position{Height: 0}
	for name, test := range map[string]struct {
		proveEvents func(*registrytest.Registry, *registry.Seal)
		isComplete  bool
	}{
		"late evidence": {func(state *registrytest.Registry, seal *registry.Seal) {
			require.Nil(t, state.SubmitEvidence(seal, omitted).Err)
		}, false},
		"claim":            {func(state *registrytest.Registry, _ *registry.Seal) { state.Seal(state.NewClaim(0, 2)) }, false},
		"listed positions": {func(state *registrytest.Registry, _ *registry.Seal) { state.Seal(state.NewClaim(1, 1)) }, true},
	} {
		state := registrytest.New(t)
		state.AddBlocks(3, liquidation)
		seal := state.Seal(state.NewClaim(0, 2), omitted)
		state.Seal(state.NewClaim(0, 1), omitted) // It keeps the range covered once the first claim is disproved.
		state.Seal(state.NewClaim(2, 2))
		state.AdvanceClock(registrytest.WindowMs)
		required := &verdict.Policy{Filter: seal.Claim.Filter, TargetHeight: 2}
		page, err := readOneEvent(t, state, required, verdict.HistoryCursor{})
		require.NoError(t, err)
		test.proveEvents(state, seal)
		page, err = readOneEvent(t, state, required, *page.Next)
		require.NoError(t, err)
		require.Nil(t, page.Next)
		require.Equal(t, test.isComplete, page.TargetHeight != nil, name)
		require.Equal(t, !test.isComplete, page.HasMissedEvents, name)
	}
}

func TestLongHistoryIsComplete(t *testing.T) {
	const blockCount, eventsPerBlock, seriesHeight = 10, 1999, 3
	state := registrytest.New(t)
	state.AddBlocks(seriesHeight, slices.Repeat([]ledger.Event{liquidation}, eventsPerBlock)...)
	state.AddSeries(seriesHeight)
	state.Seal(state.NewClaim(0, seriesHeight-1))
	for height := uint64(seriesHeight); height < blockCount; height++ {
		state.AddBlocks(1, slices.Repeat([]ledger.Event{liquidation}, eventsPerBlock)...)
		state.Seal(state.NewSeriesClaim(height, height))
	}
	state.Seal(state.NewClaim(seriesHeight, seriesHeight+1))
	state.AdvanceClock(registrytest.WindowMs)
	actual, _ := readHistory(t, state, &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: blockCount - 1}, registrytest.Borrower, 2000)
	require.Len(t, actual.positions, blockCount*eventsPerBlock)
	require.True(t, actual.isComplete)
}

func TestHistoryIsTheSameWithMemoryForFewOfTheClaims(t *testing.T) {
	const maxSpanCount, blockCount = 300, 30
	state, limited := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	limited.SetMaxSpanCount(maxSpanCount)
	state.AddBlocks(blockCount, liquidation, liquidation)
	for index := range uint64(5 * maxSpanCount) {
		height := blockCount - 1 - index*blockCount/(5*maxSpanCount)
		state.Seal(state.NewClaim(height*(index%2), height))
	}
	state.AdvanceClock(registrytest.WindowMs)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: blockCount - 1}
	for start := new(verdict.HistoryCursor); start != nil; {
		expected, expectedErr := verdict.NewEvaluator(loadInlineMembers).ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, *start, 25)
		actual, err := limited.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, *start, 25)
		require.NoError(t, errors.Join(expectedErr, err))
		require.Equal(t, expected, actual)
		start = actual.Next
	}
}
