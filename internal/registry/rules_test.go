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
	// Each is the hash of the state of that version's release, after its conversion to format version 5. Only a new format changes them.
	expectedHashes := []string{
		"0xbc11b3ada674bb6c6d1a8883e20bfd2be11f0704b863706d5b2168df58b35be5",
		"0xbcb8ac0337e0641af540de004a95790e7e931efe3499f5a9b66c2dd6bba27634",
		"0xc98ec1c52c8381c20a05bac1260365e22996950edfb736192ce6a84f6e5445bf",
		"0xcde89c1004b76bdba6c453390638b63ce91c2ba1a0676ca125e4d1d237e50ed2",
		"0x7aa873557b1c446a8ea0e14e6897201a1a05c8482358f7c5e127359e90e62c32",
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
	// This is the hash of the converted state of v0.3.0.
	require.Equal(t, "0xb0fd9bf2fdc0d0335b75d70b080b7cfafcec7f9f810e5b8db53a891d1a0df935", hashState(t, state).Hex())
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
		results = append(results, state.Apply(state.EncodeSeals(state.BuildSeal(statement))))
		state.Apply(registry.EncodeTransfer(&claim.Transfer{Authorization: statement.Authorization, Recipient: borrower, Amount: 1}, claim.Signature{}))
	}
	return results
}

func TestReleasedRulesStoreTheRefusalTextOfTheirRelease(t *testing.T) {
	for version := range uint32(2) {
		state := newRegistryWithRules(t, version)
		require.Equal(t, "bond 1 is below the minimum 2", applyRefusedRequests(state)[2].Err.Message)
		// This is the hash of the converted state of v0.2.0.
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
