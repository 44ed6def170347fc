package verdict_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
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
