package registry_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestLostHeightOfARetiredSeriesIsReportedUntilItsSuccessorCoversIt(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersion uint32
		eventHeight  uint64
		expected     *uint64
	}{
		"last claim":             {3, 29, new(uint64(20))},
		"earlier claim":          {3, 19, new(uint64(10))},
		"claim that is repaired": {4, 29, nil},
	} {
		t.Run(name, func(t *testing.T) {
			state := registrytest.New(t)
			state.RulesVersion = test.rulesVersion
			state.AddSeries(0)
			var seals []*registry.Seal
			for fromHeight := uint64(0); fromHeight < 30; fromHeight += 10 {
				state.AddBlocks(9)
				state.AddBlocks(1, newLiquidations(0, 1)...)
				seals = append(seals, state.Seal(state.NewSeriesClaim(fromHeight, fromHeight+9), ledger.Position{Height: fromHeight + 9}))
			}
			state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
			getLostHeight := func() *uint64 {
				listed, err := state.View().ListSeries()
				require.NoError(t, err)
				return listed.GetSeries()[0].LostHeight
			}
			state.AddSeries(30)
			require.Nil(t, getLostHeight())
			require.Nil(t, state.Refute(seals[test.eventHeight/10], ledger.Position{Height: test.eventHeight}).Err)
			require.Equal(t, test.expected, getLostHeight())
			firstLostHeight := test.eventHeight / 10 * 10
			state.AddSeries(firstLostHeight + 1)
			require.Equal(t, test.expected, getLostHeight())
			state.AddSeries(firstLostHeight)
			require.Nil(t, getLostHeight())
		})
	}
}

func TestLaterLossDoesNotHideALostHeight(t *testing.T) {
	state := registrytest.New(t)
	state.RulesVersion = 3
	state.AddSeries(0)
	var seals []*registry.Seal
	for fromHeight := uint64(0); fromHeight < 30; fromHeight += 10 {
		state.AddBlocks(9)
		state.AddBlocks(1, newLiquidations(0, 1)...)
		seals = append(seals, state.Seal(state.NewSeriesClaim(fromHeight, fromHeight+9), ledger.Position{Height: fromHeight + 9}))
	}
	state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
	state.AddSeries(30)
	require.Nil(t, state.Refute(seals[2], ledger.Position{Height: 29}).Err)
	state.RulesVersion = 4
	require.Nil(t, state.Refute(seals[1], ledger.Position{Height: 19}).Err)
	listed, err := state.View().ListSeries()
	require.NoError(t, err)
	require.Equal(t, new(uint64(20)), listed.GetSeries()[0].LostHeight)
}

// retiredSeries has a claim on every 10 heights from firstHeight up to endHeight, and loses those that start at lostHeights.
type retiredSeries struct {
	firstHeight, endHeight uint64
	lostHeights            []uint64
	expected               *uint64
}

// addRetiredSeries adds chain, and an active series from height 60.
func addRetiredSeries(t *testing.T, state *registrytest.Registry, chain []retiredSeries) {
	const activeFirstHeight = 60
	definitions := make([]claim.SeriesDefinition, len(chain))
	for i, series := range chain {
		definitions[i] = state.NewSeriesDefinition()
		definitions[i].Name, definitions[i].Bond, definitions[i].FirstHeight = fmt.Sprint("series-", i), registrytest.Bond+uint64(i), &series.firstHeight
		state.MustApply(registry.EncodeAddSeries(definitions[i]))
	}
	var lostSeals []*registry.Seal
	for fromHeight := uint64(0); fromHeight < activeFirstHeight; fromHeight += 10 {
		state.AddBlocks(9)
		state.AddBlocks(1, newLiquidations(0, 1)...)
		for i, series := range chain {
			if fromHeight < series.firstHeight || fromHeight >= series.endHeight {
				continue
			}
			statement := state.NewSeriesClaim(fromHeight, fromHeight+9)
			statement.Bond = definitions[i].Bond
			if seal := state.Seal(statement, ledger.Position{Height: fromHeight + 9}); slices.Contains(series.lostHeights, fromHeight) {
				lostSeals = append(lostSeals, seal)
			}
		}
	}
	for _, definition := range definitions {
		state.MustApply(registry.EncodeRetireSeries(definition.Name))
	}
	state.AddSeries(activeFirstHeight)
	for _, seal := range lostSeals {
		require.Nil(t, state.Refute(seal, ledger.Position{Height: seal.Claim.ThroughHeight}).Err)
	}
}

func TestLostHeightAmongSeveralRetiredSeries(t *testing.T) {
	for name, chain := range map[string][]retiredSeries{
		"loss below a retired successor":        {{0, 30, []uint64{20}, new(uint64(20))}, {30, 60, nil, nil}},
		"loss within a retired successor":       {{0, 30, []uint64{20}, nil}, {20, 60, nil, nil}},
		"same gap in two series":                {{0, 40, []uint64{20}, new(uint64(20))}, {10, 60, []uint64{20}, new(uint64(20))}},
		"different gaps in two series":          {{0, 50, []uint64{20}, nil}, {10, 60, []uint64{30}, nil}},
		"gap that two series cover together":    {{0, 20, nil, nil}, {0, 40, []uint64{10, 20}, nil}, {20, 60, nil, nil}},
		"tail beyond the end of a predecessor":  {{0, 50, nil, nil}, {30, 60, []uint64{40, 50}, new(uint64(50))}},
		"tail that a predecessor covers":        {{0, 60, nil, nil}, {30, 60, []uint64{40, 50}, nil}},
		"unclaimed heights after its successor": {{0, 30, []uint64{20}, nil}, {20, 40, nil, nil}},
	} {
		t.Run(name, func(t *testing.T) {
			state := registrytest.New(t)
			state.RulesVersion = 3
			addRetiredSeries(t, state, chain)
			listed, err := state.View().ListSeries()
			require.NoError(t, err)
			for i, series := range chain {
				require.Equal(t, series.expected, listed.GetSeries()[i].LostHeight, "series %d", i)
			}
			state.AddSeries(0)
			listed, err = state.View().ListSeries()
			require.NoError(t, err)
			for _, series := range listed.GetSeries() {
				require.Nil(t, series.LostHeight)
			}
		})
	}
}

// Expected to fail: a series that was complete when it was retired has no lost_height.
func TestKnownIssueRepairedSeriesHasLostHeightAfterForcedRetirement(t *testing.T) {
	state := registrytest.New(t)
	state.AddSeries(0)
	state.AddBlocks(9)
	state.AddBlocks(1, newLiquidations(0, 1)...)
	omitted := ledger.Position{Height: 9}
	require.Nil(t, state.Refute(state.Seal(state.NewSeriesClaim(0, 9), omitted), omitted).Err)
	state.Seal(state.NewSeriesClaim(0, 9))
	state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
	state.AddBlocks(10)
	state.AddSeries(19)
	listed, err := state.View().ListSeries()
	require.NoError(t, err)
	require.Empty(t, listed.GetSeries()[0].GetGaps())
	require.Equal(t, new(uint64(10)), listed.GetSeries()[0].LostHeight)
}
