package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
