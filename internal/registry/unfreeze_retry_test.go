package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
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
