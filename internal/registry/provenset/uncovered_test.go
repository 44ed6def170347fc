package provenset_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// findUncoveredPosition revokes the last block, and returns the position of the borrower's last event that matches one of terms.
func (f *fixture) findUncoveredPosition(terms ...claim.Term) ledger.Position {
	f.Freeze()
	f.Unfreeze(f.Chain.Head() - 1)
	f.updateSet()
	proven, err := f.set.FindUncoveredEvent(f.View(), *f.newQuery(f.NewFilter(terms...)), claim.Bound{})
	require.NoError(f.t, err)
	return ledger.Position{Height: proven.Event.Height, LogIndex: proven.Event.LogIndex}
}

func TestUncoveredEventCostsOneBodyAfterAnyNumberOfClaims(t *testing.T) {
	const blockCount = 200
	countYields := func(claimCount uint64) int {
		f := newFixture(t)
		f.AddBlocks(blockCount, liquidation)
		for fromHeight := range claimCount {
			f.Seal(f.NewClaim(fromHeight, blockCount-1))
		}
		require.Equal(t, ledger.Position{Height: blockCount - 2}, f.findUncoveredPosition(registrytest.Liquidation))
		require.Equal(t, 1, f.loadCount)
		return f.yieldCount
	}
	require.Equal(t, countYields(2), countYields(blockCount-2))
}

func TestUncoveredEventIsFoundBeyondOnePage(t *testing.T) {
	const eventsPerBlock = 200
	f := newFixture(t)
	f.AddBlocks(90, slices.Repeat([]ledger.Event{liquidation, ledgertest.NewEvent(repayment, registrytest.Borrower)}, eventsPerBlock/2)...)
	for _, term := range []claim.Term{registrytest.Liquidation, repayment} {
		statement := f.NewClaim(0, 89)
		statement.Filter = f.NewFilter(term)
		f.Seal(statement)
	}
	require.Equal(t, ledger.Position{Height: 88, LogIndex: eventsPerBlock - 1}, f.findUncoveredPosition(registrytest.Liquidation, repayment))
}
