package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var sweepQuorum = claim.SweepQuorum{Watchers: []common.Address{{1}, {2}, {3}}, Threshold: 2}

func enableSweepQuorum(config *registry.Config) { config.Genesis.Sweep = sweepQuorum }

func newWatermark(state *registrytest.Registry, watcherIndex int) *claim.Watermark {
	return &claim.Watermark{
		Watcher:       sweepQuorum.Watchers[watcherIndex],
		RegistryID:    state.Config.Genesis.RegistryID,
		RegistryEpoch: state.View().Epoch(),
		CommitIndex:   uint64(state.View().CommitIndex()),
	}
}

func reportSweep(state *registrytest.Registry, watcherIndexes ...int) {
	for _, watcherIndex := range watcherIndexes {
		state.MustApply(registry.EncodeWatermark(newWatermark(state, watcherIndex)))
	}
}

func TestWindowStartsAfterTheFirstTickAndItsDelay(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 9))
	require.Zero(t, state.GetClaim(seal.ID).GetDeadlineClockMs())
	state.Append(statemachine.Entry{Tick: &statemachine.Tick{CreditMs: 5000, StartDelayMs: 30}})
	require.Equal(t, 5030+windowMs, state.GetClaim(seal.ID).GetDeadlineClockMs())

	state.Tick(30 + windowMs - 1)
	require.EqualValues(t, 1, state.GetClaim(seal.ID).GetRemainingWindowMs())
	state.Tick(1)
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
	require.Equal(t, 5030+windowMs, state.GetClaim(seal.ID).GetDeadlineClockMs())
	require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
}

func TestLongWindowDoesNotDelayLaterShortOne(t *testing.T) {
	state := newRegistry(t)
	statement := state.NewClaim(0, 9)
	statement.WindowMs *= 2
	long, short := state.Seal(statement), state.Seal(state.NewClaim(0, 9))
	state.AdvanceClock(windowMs)
	require.Equal(t, statusOpen, state.GetClaim(long.ID).GetStatus())
	require.Equal(t, statusFinal, state.GetClaim(short.ID).GetStatus())
	require.EqualValues(t, 1, state.View().OldestOpenSequence())

	state.Seal(state.NewClaim(0, 9))
	state.Tick(windowMs)
	require.EqualValues(t, 3, state.View().OldestOpenSequence())
}

func TestMassExpiryIsSpreadOverTicks(t *testing.T) {
	state := newRegistry(t)
	sealEmptyClaims(state, 1500)
	last := state.Seal(state.NewClaim(0, 20), firstEvent)
	state.Tick(0)
	state.Tick(windowMs)
	require.True(t, state.Store.HasBacklog())
	require.Nil(t, state.Refute(last, firstEvent).Err)

	state.AdvanceClock(0)
	require.Zero(t, state.View().GetRegistry().GetOpenClaimCount())
	require.Equal(t, supply-bond, state.GetBalance(borrower).GetAvailable())
}

func TestFinalizationKeepsUpWithSeals(t *testing.T) {
	const sealsPerTick = 4000
	state := newRegistry(t)
	for range 3 {
		sealEmptyClaims(state, sealsPerTick)
		state.Tick(windowMs)
		require.EqualValues(t, sealsPerTick, state.View().GetRegistry().GetOpenClaimCount())
	}
}

func TestClaimAwaitsTheSweepQuorum(t *testing.T) {
	state := newRegistry(t, enableSweepQuorum)
	reportSweep(state, 0, 1, 2)
	seal := state.Seal(state.NewClaim(0, 9))
	reportSweep(state, 1, 1)
	state.AdvanceClock(10 * windowMs)
	waiting := state.GetClaim(seal.ID)
	require.True(t, waiting.GetAwaitingSweep())
	require.Equal(t, []string{hexfield.FormatAddress(sweepQuorum.Watchers[0]), hexfield.FormatAddress(sweepQuorum.Watchers[2])}, waiting.GetLaggingWatchers())

	reportSweep(state, 2)
	state.Tick(0)
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
}

func TestInvalidWatermarkIsRefused(t *testing.T) {
	state := newRegistry(t, enableSweepQuorum)
	for reason, edit := range map[apierror.Reason]func(*claim.Watermark){
		apierror.PermissionDenied:   func(w *claim.Watermark) { w.Watcher = borrower },
		apierror.WrongRegistry:      func(w *claim.Watermark) { w.RegistryID[0]++ },
		apierror.WrongEpoch:         func(w *claim.Watermark) { w.RegistryEpoch++ },
		apierror.FailedPrecondition: func(w *claim.Watermark) { w.CommitIndex++ },
	} {
		watermark := newWatermark(state, 0)
		edit(watermark)
		requireRefusal(t, reason, state.Apply(registry.EncodeWatermark(watermark)))
	}
}

func TestNewSweepQuorumAppliesToOpenClaims(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 9))
	state.Tick(0)
	state.Append(
		statemachine.Entry{Command: registry.EncodeSweepQuorum(sweepQuorum)},
		statemachine.Entry{Tick: &statemachine.Tick{CreditMs: windowMs}},
	)
	require.True(t, state.GetClaim(seal.ID).GetAwaitingSweep())

	state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{}))
	state.Tick(0)
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
}

func TestNewEpochRestartsWindowsAndWatermarks(t *testing.T) {
	state := newRegistry(t, enableSweepQuorum)
	seal := state.Seal(state.NewClaim(0, 9))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs - 1)
	require.NoError(t, state.Store.BeginEpoch(7, false))

	require.Equal(t, windowMs, state.GetClaim(seal.ID).GetRemainingWindowMs())
	state.AdvanceClock(windowMs)
	require.True(t, state.GetClaim(seal.ID).GetAwaitingSweep())
	reportSweep(state, 0, 1)
	state.Tick(0)
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
}

func TestNewEpochRefusesOldRequestsAndCursors(t *testing.T) {
	state := newRegistry(t)
	transfer := encodeTransfer(state, watcher, 1)
	require.Error(t, state.Store.BeginEpoch(1, false))
	require.NoError(t, state.Store.BeginEpoch(2, false))
	requireRefusal(t, apierror.WrongEpoch, state.Apply(transfer))
	_, _, err := state.View().ReadDecisions(&bcrv1.Cursor{RegistryEpoch: 1, CommitIndex: 1}, 0)
	require.Equal(t, apierror.WrongEpoch, apierror.ReasonOf(err))
}
