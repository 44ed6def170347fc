package registry_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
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
	// The release of each version computed its hash. A hash never changes after its release.
	expectedHashes := []string{
		"0x2ed8e34bebf4d7ebf92d0606fb65ae03f7c992621dce79a481f774db1868ed65",
		"0x2da69ca8e24070700504f59cfcefa34e3a298a21acce590487662a62218ef9d9",
		"0xa0174b94b603d6c5c21c4b16e54081cea071abc554f95563e23a33830d235042",
		"0x93e8328f54d0808c99f266f57025c248d2dfae1bd273146ecbe99028382f21ce",
		"0x08434d0daa0880f3acf42287b4600a7bf54e2c915fc6fb6328e6f367310bebea",
	}
	for version, expected := range expectedHashes {
		state := newRegistryWithRules(t, uint32(version))
		applyReferenceLog(state)
		require.Equal(t, expected, hashState(t, state).Hex(), "rules version %d", version)
	}
}

func TestRulesVersion2ReproducesTheSeriesAndBurstsOfItsRelease(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	applyBursts(state, rand.New(rand.NewPCG(3, 4)))
	state.AddSeries(0)
	head := state.Chain.Head()
	require.Nil(t, state.Refute(state.Seal(state.NewSeriesClaim(0, head), firstEvent), firstEvent).Err)
	state.AdvanceClock(1 << 20)
	falseSeal := state.Seal(state.NewSeriesClaim(0, head), secondEvent)
	state.AdvanceClock(windowMs)
	require.Nil(t, state.SubmitEvidence(falseSeal, secondEvent).Err)
	state.AdvanceClock(1 << 20)
	state.Seal(state.NewSeriesClaim(0, head))
	applyRefusedRequests(state)
	sealEmptyClaims(state, 3000)
	state.Tick(0)
	state.Tick(windowMs)
	// v0.3.0 computed this hash.
	require.Equal(t, "0x48c63515f8b10ee091bc39e773a0df0dd6c82952b5a03a440b38da6297069753", hashState(t, state).Hex())
}

// applyRefusedRequests applies one request for each reason that can be stored, and returns the results.
func applyRefusedRequests(state *registrytest.Registry) (results []registry.Result) {
	state.AdvanceClock(7)
	for _, edit := range []func(*claim.Claim){
		func(statement *claim.Claim) { statement.RegistryEpoch = 9 },
		func(statement *claim.Claim) { statement.ExpiryClockMs = 3 },
		func(statement *claim.Claim) { statement.Bond = 1 },
		func(statement *claim.Claim) { statement.WindowMs = 5 },
		func(statement *claim.Claim) { statement.Account = watcher },
	} {
		statement := state.NewClaim(0, 9)
		edit(statement)
		results = append(results, state.Apply(registry.EncodeSeal(state.BuildSeal(statement))))
		state.Apply(registry.EncodeTransfer(&claim.Transfer{Authorization: statement.Authorization, Recipient: borrower, Amount: 1}, claim.Signature{}))
	}
	return results
}

func TestReleasedRulesStoreTheRefusalTextOfTheirRelease(t *testing.T) {
	for version := range uint32(2) {
		state := newRegistryWithRules(t, version)
		require.Equal(t, "bond 1 is below the minimum 2", applyRefusedRequests(state)[2].Err.Message)
		// v0.2.0 computed this hash.
		require.Equal(t, "0xb52a45cbffbf8edc847b9b95c66672a944985e119bcf1eb2e19904e6340aed54", hashState(t, state).Hex())
	}
}

func TestStoredRefusalHasItsValuesButNoText(t *testing.T) {
	state := newRegistry(t)
	results := applyRefusedRequests(state)
	var snapshot bytes.Buffer
	require.NoError(t, state.Store.WriteSnapshot(&snapshot))
	for i, expected := range []string{
		"registry_epoch is 9, but the current epoch is 1",
		"expiry_clock_ms is 3, and the challenge clock is at 7 ms",
		"bond 1 is below min_bond 2",
		"window_ms 5 is outside the limits 100 to 1073741824",
		"has 0 available, but 101 is required",
	} {
		require.True(t, results[i].Err.Stored)
		require.True(t, strings.HasSuffix(results[i].Err.Message, expected), results[i].Err.Message)
		require.NotContains(t, snapshot.String(), expected)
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
