package verdict_test

import (
	"context"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// history is the positions of a wallet's events, and the heights at which they are complete.
type history struct {
	positions  []ledger.Position
	heights    []uint64
	isComplete bool
}

func readHistory(t require.TestingT, state *registrytest.Registry, required *verdict.Policy, wallet common.Address, pageSize int) (read history, pageCount int) {
	evaluator := verdict.NewEvaluator(loadInlineMembers)
	for start := new(verdict.HistoryCursor); start != nil; pageCount++ {
		page, err := evaluator.ReadHistory(context.Background(), state.View(), required, wallet, *start, pageSize)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Events), pageSize)
		for _, event := range page.Events {
			read.positions = append(read.positions, event.Position)
		}
		for _, complete := range page.CompleteRanges {
			for height := complete.GetFromHeight(); height <= complete.GetThroughHeight(); height++ {
				read.heights = append(read.heights, height)
			}
		}
		read.isComplete = page.TargetHeight != nil
		start = page.Next
	}
	return read, pageCount
}

// checkHistory requires exactly the proven events, and the heights that final claims cover.
func (m *model) checkHistory(t *rapid.T, wallet common.Address, required *verdict.Policy, actual history) {
	final := m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	var expected history
	for height := required.FirstHeight; height <= required.TargetHeight; height++ {
		if !slices.ContainsFunc(required.Filter.Terms(), func(term claim.Term) bool { return !isCovered(final, term, height) }) {
			expected.heights = append(expected.heights, height)
		}
	}
	expected.isComplete = uint64(len(expected.heights)) == required.TargetHeight+1-required.FirstHeight
	matches := m.listMatches(wallet, required)
	for _, event := range m.events {
		isProven := slices.ContainsFunc(matches, func(proof modelProof) bool { return proof.event.Position == event.Position })
		if required.FirstHeight <= event.Height && event.Height <= required.TargetHeight && isProven {
			expected.positions = append(expected.positions, event.Position)
		}
	}
	require.Equal(t, expected, actual)
}

func TestHistoryMatchesANaiveModel(t *testing.T) {
	var eventCount int
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		m.RulesVersion = statemachine.RulesVersion // Under earlier rules, a disproved claim contributes only its last members.
		for range 6 {
			m.addEvent(t)
		}
		actions := m.listActions()
		actions[""] = func(t *rapid.T) {
			required := &verdict.Policy{
				Filter: m.drawFilter(t), FirstHeight: rapid.Uint64Range(0, 8).Draw(t, "firstHeight"), TargetHeight: m.Chain.Head() - rapid.Uint64Range(0, 4).Draw(t, "depth"),
				MinBond: rapid.Uint64Range(0, 6).Draw(t, "minBond"), MinWindowMs: 100 * rapid.Uint64Range(0, 2).Draw(t, "minWindow"),
			}
			for _, wallet := range modelWallets {
				actual, _ := readHistory(t, m.Registry, required, wallet, rapid.IntRange(1, 4).Draw(t, "pageSize"))
				m.checkHistory(t, wallet, required, actual)
				eventCount += len(actual.positions)
			}
		}
		t.Repeat(actions)
	})
	require.Greater(t, eventCount, 500)
}

func TestHistoryPagesWithinABlockThatAClaimAndASeriesBothHold(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(1)
	state.AddSeries(2)
	for range 3 {
		state.AddBlocks(1, liquidation, liquidation, liquidation)
	}
	state.Seal(state.NewClaim(0, 2))
	state.Seal(state.NewSeriesClaim(2, 3))
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	whileOpen, _ := readHistory(t, state, required, registrytest.Borrower, 2)
	require.Equal(t, []int{9, 0}, []int{len(whileOpen.positions), len(whileOpen.heights)})
	require.False(t, whileOpen.isComplete)

	state.AdvanceClock(registrytest.WindowMs)
	actual, pageCount := readHistory(t, state, required, registrytest.Borrower, 2)
	require.Equal(t, []uint64{0, 1, 2, 3}, actual.heights)
	require.Equal(t, []int{9, 9, 5}, []int{len(actual.positions), len(slices.Compact(actual.positions)), pageCount})
}

func TestScatteredClaimsOfAThirdPartyHideNoEventOfAHistory(t *testing.T) {
	const claimCount = 5000
	state := registrytest.New(t)
	state.AddBlocks(2 * claimCount)
	state.AddBlocks(1, liquidation)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	sealOneHeightClaims(state, required.Filter, claimCount, thirdPartyPatterns["scattered"])
	state.Seal(state.NewClaim(2*claimCount, 2*claimCount))
	state.AdvanceClock(registrytest.WindowMs)
	actual, pageCount := readHistory(t, state, required, registrytest.Borrower, 10)
	require.Equal(t, []ledger.Position{{Height: 2 * claimCount}}, actual.positions)
	require.Equal(t, []int{claimCount + 1, 2}, []int{len(actual.heights), pageCount})
}

func TestHistoryHasEveryMemberOfAClaimThatEndsAtThePage(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(3, liquidation, liquidation, liquidation)
	for height := range uint64(3) {
		state.Seal(state.NewClaim(height, height))
	}
	state.AdvanceClock(registrytest.WindowMs)
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 2}
	for pageSize := 1; pageSize <= 9; pageSize++ {
		actual, _ := readHistory(t, state, required, registrytest.Borrower, pageSize)
		require.Len(t, slices.Compact(actual.positions), 9)
	}
	evaluator := verdict.NewEvaluator(loadInlineMembers)
	for pageSize, expected := range map[int]*uint64{8: nil, 9: new(uint64(2))} {
		page, err := evaluator.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, verdict.HistoryCursor{}, pageSize)
		require.NoError(t, err)
		require.Equal(t, expected, page.TargetHeight)
	}
}

func TestHistoryLoadsOnlyTheBodiesThatItNeeds(t *testing.T) {
	state, other := registrytest.New(t), claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}
	state.AddBlocks(5, liquidation, liquidation, ledgertest.NewEvent(other, registrytest.Borrower))
	for _, height := range []uint64{0, 2, 2, 3} {
		state.Seal(state.NewClaim(height, height))
	}
	statement := state.NewClaim(0, 4)
	statement.Filter = state.NewFilter(other)
	state.Seal(statement)
	loadCount := 0
	evaluator := verdict.NewEvaluator(func(ctx context.Context, body registry.Body) (claim.Members, error) {
		loadCount++
		return loadInlineMembers(ctx, body)
	})
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), FirstHeight: 1, TargetHeight: 2}
	page, err := evaluator.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, verdict.HistoryCursor{}, 10)
	require.NoError(t, err)
	require.Equal(t, []int{2, 1}, []int{len(page.Events), loadCount})
}

func TestHistoryPageLoadsABoundedNumberOfBodies(t *testing.T) {
	const claimCount, pageSize = 2500, 10
	state, loadCount := registrytest.New(t), 0
	state.AddBlocks(claimCount, liquidation, liquidation) // The state indexes only the second of each block.
	for height := range uint64(claimCount) {
		state.Seal(state.NewClaim(height, height))
	}
	evaluator := verdict.NewEvaluator(func(ctx context.Context, body registry.Body) (claim.Members, error) {
		loadCount++
		return loadInlineMembers(ctx, body)
	})
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	start := verdict.HistoryCursor{Position: ledger.Position{Height: 1000}, RegistryEpoch: state.View().Epoch()}
	page, err := evaluator.ReadHistory(t.Context(), state.View(), required, registrytest.Borrower, start, pageSize)
	require.NoError(t, err)
	require.Equal(t, []int{pageSize, pageSize/2 + 1}, []int{len(page.Events), loadCount})
}
