package registry_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// applyRandomCommands applies commands of every kind, one per batch.
func applyRandomCommands(t *rapid.T, state *registrytest.Registry) {
	seals := []*registry.Seal{state.Seal(state.NewClaim(0, 20), firstEvent)}
	drawSeal := func() *registry.Seal { return rapid.SampledFrom(seals).Draw(t, "seal") }
	positions := rapid.SampledFrom([]ledger.Position{firstEvent, secondEvent})
	t.Repeat(map[string]func(*rapid.T){
		"seal": func(t *rapid.T) {
			statement := state.NewClaim(0, 20)
			statement.WindowMs = rapid.Uint64Range(100, 1000).Draw(t, "window")
			seals = append(seals, state.BuildSeal(statement, rapid.SliceOfN(positions, 0, 2).Draw(t, "omitted")...))
			state.Apply(state.EncodeSeals(seals[len(seals)-1]))
		},
		"retry":    func(*rapid.T) { state.Apply(state.EncodeSeals(drawSeal())) },
		"refute":   func(t *rapid.T) { state.Refute(drawSeal(), positions.Draw(t, "position")) },
		"evidence": func(t *rapid.T) { state.SubmitEvidence(drawSeal(), positions.Draw(t, "position")) },
		"tick":     func(t *rapid.T) { state.AdvanceClock(100 * rapid.Uint64Range(0, 8).Draw(t, "credit")) },
		"transfer": func(*rapid.T) { state.Apply(encodeTransfer(state, watcher, supply/3)) },
		"sweep": func(t *rapid.T) {
			state.Apply(registry.EncodeWatermark(newWatermark(state, rapid.IntRange(0, 2).Draw(t, "watcher"))))
		},
		"quorum": func(t *rapid.T) {
			threshold := rapid.IntRange(0, 2).Draw(t, "threshold")
			state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: sweepQuorum.Watchers, Threshold: threshold}))
		},
		"revoke": func(t *rapid.T) {
			state.Freeze()
			state.Unfreeze(rapid.Uint64Range(20, state.Chain.Head()).Draw(t, "lastGoodHeight"))
			state.AddBlocks(1)
		},
	})
}

func requireSupplyConserved(t require.TestingT, state *registrytest.Registry) {
	require.Equal(t, supply, state.View().GetSupply().GetTotal())
	page, err := state.View().ListClaims(registry.ClaimQuery{Status: statusOpen, PageSize: registry.MaxPageSize})
	require.NoError(t, err)
	var escrowed uint64
	for _, open := range page.GetClaims() {
		escrowed += open.GetClaim().GetBond()
	}
	require.Equal(t, escrowed, state.View().GetSupply().GetEscrowed())
	require.EqualValues(t, len(page.GetClaims()), state.View().GetRegistry().GetOpenClaimCount())
}

func TestStateDoesNotDependOnBatchingOrRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := newRegistry(t)
		applyRandomCommands(t, original)
		pinIndex := original.MustApply(registry.EncodePinState()).CommitIndex
		expectedPinHash := hashState(t, original)
		original.AdvanceClock(windowMs)
		requireSupplyConserved(t, original)

		replica := registrytest.New(t)
		for entries := original.Log; len(entries) > 0; {
			batchSize := rapid.IntRange(1, len(entries)).Draw(t, "batchSize")
			replica.ReplayEntries(entries[:batchSize])
			entries = entries[batchSize:]
			if replica.View().CommitIndex() < pinIndex && rapid.Bool().Draw(t, "restart") {
				replica.Restart(func() {})
			}
		}
		require.Equal(t, hashState(t, original), hashState(t, replica))
		pinHash, err := replica.Store.HashPinnedState(context.Background(), pinIndex)
		require.NoError(t, err)
		require.Equal(t, expectedPinHash, pinHash)
	})
}

func TestPinExpires(t *testing.T) {
	state := newRegistry(t)
	pinIndex := state.MustApply(registry.EncodePinState()).CommitIndex
	state.Tick(61_000)
	_, err := state.Store.HashPinnedState(t.Context(), pinIndex)
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err))
}

func TestReplayedEntriesAreSkipped(t *testing.T) {
	state := newRegistry(t)
	state.Tick(100)
	expected := hashState(t, state)
	state.ReplayEntries(state.Log)
	require.Equal(t, expected, hashState(t, state))
}

func FuzzApplyCommand(f *testing.F) {
	seeds := newRegistry(f, enableSweepQuorum)
	seal := seeds.Seal(seeds.NewClaim(0, 20), firstEvent)
	f.Add(seeds.EncodeSeals(seeds.BuildSeal(seeds.NewClaim(0, 20))))
	f.Add(seeds.EncodeRefutation(seal, watcher, firstEvent))
	f.Add(registry.EncodeEvidence(seal.ID, seeds.Chain.ProveEvent(firstEvent, 20)))
	f.Add(encodeTransfer(seeds, watcher, 1))
	f.Add(registry.EncodeWatermark(newWatermark(seeds, 0)))
	f.Add(seeds.EncodeCheckpoint(20))
	f.Add(registry.EncodeConflict(seeds.Chain.SignCheckpoint(20), seeds.SignFork(20)))
	f.Add(encodeRotation(seeds, 5))
	f.Add(registry.EncodeSweepQuorum(claim.SweepQuorum{}))
	f.Add(registry.EncodeLimits(claim.DefaultLimits()))
	f.Add(registry.EncodeUnfreeze(seeds.Chain.Attestors, 5))
	f.Add(registry.EncodePinState())
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, command []byte) {
		state := registrytest.New(t, enableSweepQuorum)
		state.ReplayEntries(seeds.Log)
		state.Apply(command)
		state.AdvanceClock(windowMs)
		requireSupplyConserved(t, state)
		expected := hashState(t, state)
		state.Restart(func() {})
		require.Equal(t, expected, hashState(t, state))
	})
}
