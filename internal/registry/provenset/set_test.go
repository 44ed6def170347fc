package provenset_test

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

var repayment = claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}

// sealPrefixes seals a claim from height 0 through each height of the chain.
func (f *fixture) sealPrefixes(terms ...claim.Term) (seals []*registry.Seal) {
	for height := range f.Chain.Head() + 1 {
		statement := f.NewClaim(0, height)
		statement.Filter = f.NewFilter(terms...)
		seals = append(seals, f.Seal(statement))
	}
	return seals
}

func TestOverlappingClaimsAddNoWork(t *testing.T) {
	const eventCount = 600
	countYields := func(claimCount int) int {
		f := newFixture(t)
		f.AddBlocks(claimCount, slices.Repeat([]ledger.Event{liquidation}, eventCount/claimCount)...)
		f.sealPrefixes(registrytest.Liquidation)
		f.updateSet()
		events, err := f.set.ListEvents(f.View(), f.newQuery(f.NewFilter(registrytest.Liquidation)))
		require.NoError(t, err)
		require.Len(t, events, eventCount)
		require.LessOrEqual(t, f.loadedMemberCount, 3*eventCount)

		require.Equal(t, eventCount, f.countPositions(registrytest.Liquidation))
		require.Zero(t, f.loadCount)
		return f.yieldCount
	}
	require.Equal(t, countYields(2), countYields(200))
}

func TestFirstClaimsAndRenewalsNeedNoBody(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(3, slices.Repeat([]ledger.Event{liquidation}, 200)...)
	for height := range uint64(3) {
		f.missingBodies[f.Seal(f.NewClaim(height, height)).ID] = true
	}
	require.Equal(t, 600, f.countPositions(registrytest.Liquidation, repayment), "before the update")
	f.updateSet()
	require.Equal(t, 600, f.countPositions(registrytest.Liquidation, repayment))
}

func TestRepeatedMembersAreMergedOnce(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(1, liquidation, liquidation, ledgertest.NewEvent(repayment, registrytest.Borrower))
	for index := range 5 {
		f.missingBodies[f.sealPrefixes(registrytest.Liquidation, repayment)[0].ID] = index >= 2
	}
	f.updateSet()
	require.Equal(t, 2, f.countPositions(registrytest.Liquidation), "no claim is pending")
}

func TestClaimWithinMergedMembersNeedsNoBody(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(5, liquidation, liquidation, ledgertest.NewEvent(repayment, registrytest.Borrower))
	sealRange := func(fromHeight, throughHeight uint64) common.Hash {
		statement := f.NewClaim(fromHeight, throughHeight)
		statement.Filter = f.NewFilter(registrytest.Liquidation, repayment)
		return f.Seal(statement).ID
	}
	sealRange(0, 0)
	sealRange(0, 3)
	f.missingBodies[sealRange(1, 2)] = true
	f.updateSet()
	require.Equal(t, 8, f.countPositions(registrytest.Liquidation), "no claim is pending")
	sealRange(3, 4)
	f.updateSet()
	require.Equal(t, 10, f.countPositions(registrytest.Liquidation), "a claim with a new member is merged")
}

func TestRepeatedMembersCountAgainAfterAnUnfreeze(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(1)
	f.AddBlocks(1, liquidation, liquidation)
	f.Seal(f.NewClaim(0, 1))
	f.Seal(f.NewClaim(0, 1))
	f.Freeze()
	f.Unfreeze(0)
	f.AddBlocks(1)
	f.updateSet()
	require.Zero(t, f.countPositions(registrytest.Liquidation))
	f.Seal(f.NewClaim(0, 1))
	f.updateSet()
	require.Equal(t, 2, f.countPositions(registrytest.Liquidation))
}

func TestEarlierViewKeepsTheMembersOfAClaimThatIsMergedLate(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(3, liquidation, liquidation)
	f.Seal(f.NewClaim(0, 0))
	f.missingBodies[f.Seal(f.NewClaim(0, 1)).ID] = true
	earlier := f.View()
	earlier.Retain()
	defer earlier.Release()
	f.Seal(f.NewClaim(0, 2))
	f.updateSet()
	clear(f.missingBodies)
	require.NoError(t, f.set.MergePending(f.View()))
	events, err := f.set.ListEvents(earlier, f.newQuery(f.NewFilter(registrytest.Liquidation)))
	require.NoError(t, err)
	require.Len(t, events, 4)
}

func TestQueryThatMeetsDamageIsAnsweredFromTheClaims(t *testing.T) {
	const eventCount = 8000
	f := newFixture(t)
	f.AddBlocks(2, slices.Repeat([]ledger.Event{liquidation}, eventCount/2)...)
	f.sealPrefixes(registrytest.Liquidation)
	f.updateSet()
	f.openSet(f.fs)
	require.Positive(t, f.damageTables(0.5)) // The progress is in the first block, which stays intact.
	f.updateSet()
	require.Equal(t, eventCount, f.countPositions(registrytest.Liquidation))
}

func TestClaimWhoseKindsAQueryNeededIsMerged(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(1, liquidation, liquidation, ledgertest.NewEvent(repayment, registrytest.Borrower))
	f.sealPrefixes(registrytest.Liquidation, repayment)
	for _, expectedLoadCount := range []int{1, 0} {
		f.updateSet()
		require.Equal(t, 2, f.countPositions(registrytest.Liquidation))
		require.Equal(t, expectedLoadCount, f.loadCount)
	}
}

func TestMissingBodyFailsOnlyTheQueriesThatNeedIt(t *testing.T) {
	f := newFixture(t)
	f.AddBlocks(3, liquidation, liquidation, ledgertest.NewEvent(repayment, registrytest.Borrower))
	seals := f.sealPrefixes(registrytest.Liquidation, repayment)
	f.missingBodies[seals[2].ID] = true
	f.updateSet()
	require.NoError(t, f.set.MergePending(f.View()))
	require.Equal(t, 9, f.countPositions(registrytest.Liquidation, repayment))
	_, err := f.set.ListPositions(f.View(), f.newQuery(f.NewFilter(registrytest.Liquidation)))
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))

	clear(f.missingBodies)
	require.NoError(t, f.set.MergePending(f.View()))
	f.missingBodies[seals[2].ID] = true
	require.Equal(t, 6, f.countPositions(registrytest.Liquidation))
}

// newIndexedFixture returns a Set that has indexed 20 overlapping claims on 40 events, and the yields of a query then.
func newIndexedFixture(t *testing.T) (_ *fixture, yieldCount int) {
	f := newFixture(t)
	f.AddBlocks(20, liquidation, liquidation)
	f.sealPrefixes(registrytest.Liquidation)
	f.updateSet()
	require.Equal(t, 40, f.countPositions(registrytest.Liquidation))
	return f, f.yieldCount
}

func TestRestartReadsNoBody(t *testing.T) {
	f, yieldCount := newIndexedFixture(t)
	outlines, err := f.View().ListOutlines(1, 20)
	require.NoError(t, err)
	for _, outline := range outlines {
		f.missingBodies[outline.ID] = true
	}
	f.openSet(f.fs)
	f.updateSet()
	require.Equal(t, 40, f.countPositions(registrytest.Liquidation))
	require.Equal(t, yieldCount, f.yieldCount)
}

func TestDamagedSetIsRebuilt(t *testing.T) {
	for _, fraction := range []float64{0, 0.3, 0.6, 0.9, 1} {
		f, yieldCount := newIndexedFixture(t)
		f.openSet(f.fs)
		require.Positive(t, f.damageTables(fraction))
		for range 2 {
			f.updateSet()
			require.Equal(t, 40, f.countPositions(registrytest.Liquidation))
		}
		require.Equal(t, yieldCount, f.yieldCount)
	}
}

func TestSetOfAnotherLogIsNotUsed(t *testing.T) {
	f, _ := newIndexedFixture(t)
	f.Registry = registrytest.New(t)
	f.AddBlocks(20, liquidation)
	f.openSet(f.fs)
	for range 25 { // The new log passes the set's last claim.
		f.Seal(f.NewClaim(19, 19))
		f.updateSet()
		require.Equal(t, 1, f.countPositions(registrytest.Liquidation))
	}
	require.Less(t, f.yieldCount, 25)
}

func TestRestoreRebuildsTheSet(t *testing.T) {
	f, _ := newIndexedFixture(t)
	f.Registry = registrytest.New(t)
	f.AddBlocks(20, liquidation)
	f.Seal(f.NewClaim(19, 19))
	require.NoError(t, f.Store.BeginEpoch(2, false))
	require.Equal(t, 1, f.countPositions(registrytest.Liquidation), "before the update")
	f.updateSet()
	require.Equal(t, 1, f.countPositions(registrytest.Liquidation))
}

func TestRunFollowsTheStateDuringQueries(t *testing.T) {
	// Pebble pools channels, and one of this bubble would crash a later test. Two collections empty every sync.Pool.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tasks.Go(func() { f.set.Run(ctx, f.Store.View) })
		f.AddBlocks(50, liquidation, liquidation)
		for height := range uint64(50) {
			f.Seal(f.NewClaim(0, height))
			time.Sleep(10 * time.Millisecond)
			assert.EqualValues(t, 2*(height+1), f.countPositions(registrytest.Liquidation))
			assert.Less(t, f.yieldCount, 10)
		}
	})
}
