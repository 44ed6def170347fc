package registry_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// applyReferenceLog applies a fixed log with every command whose rules differ between versions.
func applyReferenceLog(state *registrytest.Registry) {
	sealEmptyClaims(state, 700)
	state.AdvanceClock(windowMs)
	random, positions := rand.New(rand.NewPCG(1, 2)), []ledger.Position{firstEvent, secondEvent}
	var seals []*registry.Seal
	for range 300 {
		seals = append(seals, state.Seal(state.NewClaim(0, 20), positions[:random.IntN(3)]...))
		seal, position := seals[random.IntN(len(seals))], positions[random.IntN(2)]
		switch random.IntN(8) {
		case 0:
			state.Refute(seals[len(seals)-1], position)
		case 1, 2:
			state.SubmitEvidence(seal, position)
		case 3:
			state.AdvanceClock(random.Uint64N(windowMs))
		case 4:
			state.Apply(encodeTransfer(state, watcher, []uint64{0, 1, supply}[random.IntN(3)]))
		case 5:
			state.Apply(registry.EncodeWatermark(newWatermark(state, random.IntN(3))))
		case 6:
			state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: sweepQuorum.Watchers, Threshold: random.IntN(3)}))
		case 7:
			state.Freeze()
			state.Unfreeze(state.Chain.Head() - random.Uint64N(2))
			state.AddBlocks(3)
		}
	}
}

func TestEachRulesVersionReproducesTheStateOfItsRelease(t *testing.T) {
	// v0.1.0 and v0.2.0 computed these hashes. A hash never changes after its release.
	expectedHashes := [statemachine.RulesVersion]string{
		"0x2ed8e34bebf4d7ebf92d0606fb65ae03f7c992621dce79a481f774db1868ed65",
		"0x2da69ca8e24070700504f59cfcefa34e3a298a21acce590487662a62218ef9d9",
	}
	for version, expected := range expectedHashes {
		state := newRegistry(t)
		state.RulesVersion = uint32(version)
		applyReferenceLog(state)
		require.Equal(t, expected, hashState(t, state).Hex(), "rules version %d", version)
	}
}

func TestEntryOfALaterReleaseIsNotApplied(t *testing.T) {
	state := newRegistry(t)
	expected, index := hashState(t, state), state.Store.GetApplied().Index+1
	entry := statemachine.Entry{Index: index, RulesVersion: statemachine.RulesVersion + 1, Command: encodeTransfer(state, watcher, 1)}
	_, err := state.Store.Apply([]statemachine.Entry{entry}, statemachine.Applied{Index: index})
	require.ErrorContains(t, err, "upgrade bcr")
	require.Equal(t, expected, hashState(t, state))
}
