package verdict_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// receiveEventHeights resumes s before each of resumeCount responses, reads until it is current, and returns each wallet's events.
func (s *subscriber) receiveEventHeights(t *testing.T, state *registrytest.Registry, resumeCount int) map[string][]uint64 {
	heights := make(map[string][]uint64)
	for pendingCount := uint32(1); pendingCount > 0; resumeCount-- {
		if resumeCount > 0 {
			s.resumeOnNewReplica(t)
		}
		response, err := s.monitor.Update(t.Context(), state.View(), &s.policy, time.Now())
		require.NoError(t, err)
		require.Less(t, len(response.GetChanges()), 300)
		s.applyChanges(t, response)
		for _, change := range response.GetChanges() {
			if wallet := change.GetWallets()[0]; change.GetEvent() != nil {
				heights[wallet] = append(heights[wallet], change.GetEvent().GetPosition().GetHeight())
			}
		}
		pendingCount = response.GetPendingCount()
	}
	s.checkAllVerdicts(t, state.View(), time.Now())
	return heights
}

func TestResumedStreamReportsEachEventAfterItsCursor(t *testing.T) {
	const eventsPerBlock = 600
	state, other := newCleanRegistry(t), common.MaxAddress
	state.AddSeries(10)
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}
	wallets, borrower := []common.Address{registrytest.Borrower, other}, hexfield.FormatAddress(registrytest.Borrower)
	lender := newSubscriber(t, required, wallets)
	require.Empty(t, lender.receiveEventHeights(t, state, 0))

	for _, resumeCount := range []int{1, 1, 100} { // The cursors are first those of verdicts without an event.
		expected := make(map[string][]uint64)
		for range 2 {
			state.AddBlocks(1, append(slices.Repeat([]ledger.Event{liquidation}, eventsPerBlock), ledgertest.NewEvent(registrytest.Liquidation, other))...)
			height := state.Chain.Head()
			state.Seal(state.NewSeriesClaim(height, height))
			expected[borrower] = append(expected[borrower], slices.Repeat([]uint64{height}, eventsPerBlock)...)
			expected[hexfield.FormatAddress(other)] = append(expected[hexfield.FormatAddress(other)], height)
		}
		require.Equal(t, expected, lender.receiveEventHeights(t, state, resumeCount))
	}
	require.Empty(t, lender.receiveEventHeights(t, state, 1))
	require.Equal(t, []uint64{state.Chain.Head()}, newSubscriber(t, required, wallets).receiveEventHeights(t, state, 0)[borrower])
}

func TestStreamThatResumesFromARevokedEventReportsEveryEvent(t *testing.T) {
	state := newCleanRegistry(t)
	addLiquidation := func() {
		state.AddBlocks(1, liquidation)
		state.Seal(state.NewClaim(state.Chain.Head(), state.Chain.Head()))
	}
	for range 3 {
		addLiquidation()
	}
	lender := newSubscriber(t, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}, []common.Address{registrytest.Borrower})
	lender.receiveEventHeights(t, state, 0)
	state.Freeze()
	state.Unfreeze(11)
	require.Equal(t, []uint64{10, 11}, lender.receiveEventHeights(t, state, 1)[hexfield.FormatAddress(registrytest.Borrower)])
}

func TestReplayBeginsAgainOnceAnUnfreezeRevokesItsPosition(t *testing.T) {
	state := newCleanRegistry(t)
	lender := newSubscriber(t, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1}, []common.Address{registrytest.Borrower})
	lender.receiveEventHeights(t, state, 0)
	state.AddSeries(10)
	for _, eventCount := range []int{2, 600} {
		state.AddBlocks(1, slices.Repeat([]ledger.Event{liquidation}, eventCount)...)
		state.Seal(state.NewSeriesClaim(state.Chain.Head(), state.Chain.Head()))
	}
	lender.resumeOnNewReplica(t)
	_, pendingCount := lender.receiveResponse(t, state.View(), time.Now())
	require.Equal(t, 1, pendingCount)
	state.Freeze()
	state.Unfreeze(10)
	require.Equal(t, []uint64{10, 10}, lender.receiveEventHeights(t, state, 0)[hexfield.FormatAddress(registrytest.Borrower)])
}

func TestReplayOfTwoKindsOfEventsAscends(t *testing.T) {
	const eventsPerBlock = 400
	state := newCleanRegistry(t)
	filter := state.NewFilter(registrytest.Liquidation, unrelatedTerm)
	lender := newSubscriber(t, verdict.Policy{Filter: filter, TargetTimestamp: 1}, []common.Address{registrytest.Borrower})
	lender.receiveEventHeights(t, state, 0)
	definition := state.NewSeriesDefinition()
	definition.Filter, definition.FirstHeight = filter, new(uint64(10))
	state.MustApply(registry.EncodeAddSeries(definition))
	state.AddBlocks(1, slices.Repeat([]ledger.Event{liquidation}, eventsPerBlock)...)
	state.AddBlocks(1, slices.Repeat([]ledger.Event{ledgertest.NewEvent(unrelatedTerm, registrytest.Borrower)}, eventsPerBlock)...)
	statement := state.NewSeriesClaim(10, 11)
	statement.Filter = filter
	state.Seal(statement)
	expected := slices.Concat(slices.Repeat([]uint64{10}, eventsPerBlock), slices.Repeat([]uint64{11}, eventsPerBlock))
	require.Equal(t, expected, lender.receiveEventHeights(t, state, 1)[hexfield.FormatAddress(registrytest.Borrower)])
}
