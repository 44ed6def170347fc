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

	const countBatchSize = 1 << 13 // The last page counts the earlier events in batches of this size.
	aligned, _ := readHistory(t, state, &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: blockCount - 1}, registrytest.Borrower, countBatchSize)
	require.Equal(t, actual, aligned)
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

func TestHistoryHasTheMembersOfClaimsBeyondItsMemoryLimit(t *testing.T) {
	const claimCount = registry.GroupSize - 1
	state, limited := registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	limited.SetMaxSpanCount(claimCount)
	state.AddBlocks(claimCount, liquidation, liquidation) // Only the body of a claim has its first event.
	for height := range uint64(claimCount) {
		state.Seal(state.NewClaim(height, height))
	}
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: claimCount - 1}
	page, err := limited.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, verdict.HistoryCursor{}, 100)
	require.NoError(t, err)
	require.Len(t, page.Events, 2*claimCount)
}

func TestRestoreInvalidatesTheCursorOfAHistory(t *testing.T) {
	state := registrytest.New(t)
	required := newRefutedHistory(t, state)
	page, err := readOneEvent(t, state, required, verdict.HistoryCursor{})
	require.NoError(t, err)
	require.NoError(t, state.Store.BeginEpoch(2, false))
	_, err = readOneEvent(t, state, required, *page.Next)
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err))
}

func TestFinalBlockAfterAnOpenOneIsComplete(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(2, liquidation, liquidation)
	state.Seal(state.NewClaim(1, 1))
	state.AdvanceClock(registrytest.WindowMs)
	state.Seal(state.NewClaim(0, 0))
	actual, _ := readHistory(t, state, &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 1}, registrytest.Borrower, 1)
	require.Equal(t, []uint64{1}, actual.heights)
}

func TestTargetHeightOfAHistoryIsWithinItsTargetAndItsCoverage(t *testing.T) {
	state := newCleanRegistry(t)
	state.AddBlocks(10)
	state.Seal(state.NewClaim(10, 19))
	state.AdvanceClock(registrytest.WindowMs)
	for expected, required := range map[uint64]verdict.Policy{5: {TargetHeight: 5}, 9: {TargetTimestamp: state.Chain.Header(5).Timestamp}} {
		required.Filter = state.NewFilter(registrytest.Liquidation)
		page, err := readOneEvent(t, state, &required, verdict.HistoryCursor{})
		require.NoError(t, err)
		require.Equal(t, &expected, page.TargetHeight)
	}
}

func TestPageThatEndsAtItsRangeLimitLeavesTheNextBlocksEvent(t *testing.T) {
	const maxRangesPerPage = 4096
	state := registrytest.New(t)
	state.AddBlocks(2 * maxRangesPerPage)
	state.AddBlocks(1, liquidation)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	sealOneHeightClaims(state, required.Filter, maxRangesPerPage, thirdPartyPatterns["scattered"])
	state.Seal(state.NewClaim(2*maxRangesPerPage, 2*maxRangesPerPage))
	state.AdvanceClock(registrytest.WindowMs)
	actual, pageCount := readHistory(t, state, required, registrytest.Borrower, 10)
	require.Equal(t, []int{1, 2}, []int{len(actual.positions), pageCount})
}
