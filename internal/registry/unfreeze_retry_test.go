package registry_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestUnfreezeCanBeRepeatedAfterItsAttestorsAreReplaced(t *testing.T) {
	state := registrytest.New(t)
	attestors := state.View().Attestors()
	for attestors.Epoch = 2; attestors.Epoch <= 3; attestors.Epoch++ {
		require.NoError(t, state.Store.BeginEpoch(attestors.Epoch, true))
		state.MustApply(registry.EncodeUnfreeze(attestors, 200))
	}
	attestors.Epoch = 2
	state.MustApply(registry.EncodeUnfreeze(attestors, 200))
	require.EqualValues(t, 3, state.View().AttestorEpoch())
}

func TestUnfreezeOfEarlierRulesCanBeRepeatedAfterARotation(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	state.Freeze()
	state.Unfreeze(10)
	state.MustApply(encodeRotation(state, len(state.Chain.Keys)))
	installed := state.Chain.Attestors
	require.NotNil(t, state.Apply(registry.EncodeUnfreeze(installed, 10)).Err)

	state.RulesVersion = 4
	state.MustApply(registry.EncodeUnfreeze(installed, 10))
	require.Equal(t, installed.Epoch+1, state.View().AttestorEpoch())
	require.NotNil(t, state.Apply(registry.EncodeUnfreeze(installed, 11)).Err)
	installed.PublicKeys, installed.Threshold = []ed25519.PublicKey{bytes.Repeat([]byte{1}, ed25519.PublicKeySize)}, 1
	require.NotNil(t, state.Apply(registry.EncodeUnfreeze(installed, 10)).Err)
}

func TestUnfreezeOfEarlierRulesCanBeRepeatedAfterAnotherUnfreeze(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	state.AddBlocks(1)
	lastGoodHeight := state.Chain.Head()
	var installed []ledger.AttestorSet
	for index := range 3 {
		state.Freeze()
		state.Unfreeze(lastGoodHeight)
		if installed = append(installed, state.Chain.Attestors); index == 0 { // Attestor epoch 3 has no checkpoint.
			state.AddBlocks(1)
		}
	}
	state.RulesVersion = 4
	listed, err := state.View().ListSeries()
	require.NoError(t, err)
	require.Len(t, listed.GetUnfreezes(), len(installed))
	for index, attestors := range installed {
		record := listed.GetUnfreezes()[index]
		require.Equal(t, attestors.Epoch, record.GetAttestorEpoch())
		require.Equal(t, index == 2, record.GetAttestors() != nil, "the state has only the current attestors")
		state.MustApply(registry.EncodeUnfreeze(attestors, record.GetLastGoodHeight()))
	}
	require.Equal(t, installed[2], state.View().Attestors())
	installed[0].PublicKeys, installed[0].Threshold = []ed25519.PublicKey{bytes.Repeat([]byte{1}, ed25519.PublicKeySize)}, 1
	require.NotNil(t, state.Apply(registry.EncodeUnfreeze(installed[0], lastGoodHeight)).Err)
}
