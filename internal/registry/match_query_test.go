package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func hasEvent(t *testing.T, view *registry.View, filter *claim.Filter, firstHeight uint64) bool {
	reader, err := view.NewWalletReader()
	require.NoError(t, err)
	defer reader.Close()
	view.TrackSpans(borrower, registry.SpanCursor{})
	reader.SelectWallet(borrower)
	proven, _, err := reader.FindEvent(registry.NewEventQuery(filter), firstHeight)
	require.NoError(t, err)
	return proven != nil
}

func TestEmptySearchHidesNoLaterMatch(t *testing.T) {
	for _, isTrackedBeforeMatch := range []bool{true, false} {
		state := newRegistry(t)
		statement := state.NewClaim(0, 20)
		earlier, err := state.Store.View()
		require.NoError(t, err)
		t.Cleanup(earlier.Release)
		require.False(t, isTrackedBeforeMatch && hasEvent(t, earlier, statement.Filter, 0))

		state.Seal(statement)
		for range 2 {
			require.False(t, hasEvent(t, earlier, statement.Filter, 0))
			require.True(t, hasEvent(t, state.View(), statement.Filter, 0))
		}
	}
}

func TestEmptySearchHidesNoMatchOfAnotherQuery(t *testing.T) {
	state := newRegistry(t)
	filter := state.Seal(state.NewClaim(0, 20)).Claim.Filter
	require.False(t, hasEvent(t, state.View(), filter, secondEvent.Height+1))
	require.True(t, hasEvent(t, state.View(), filter, secondEvent.Height))

	otherTerm := filter.Terms()[0]
	otherTerm.Contract = watcher
	require.False(t, hasEvent(t, state.View(), state.NewFilter(otherTerm), 0))
	require.True(t, hasEvent(t, state.View(), filter, 0))
}
