package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func buildVersionedSeal(t *testing.T, state *registrytest.Registry) *registry.Seal {
	version, err := state.View().GetEventVersion(borrower)
	require.NoError(t, err)
	require.NotZero(t, version)
	seal := state.BuildSeal(state.NewClaim(0, 20))
	seal.EventVersion = version
	return seal
}

func TestEveryProofOfAnEventOutdatesTheEventVersion(t *testing.T) {
	for name, proveEvent := range map[string]func(state *registrytest.Registry, incomplete *registry.Seal){
		"claim":      func(state *registrytest.Registry, _ *registry.Seal) { state.Seal(state.NewClaim(0, 10)) },
		"refutation": func(state *registrytest.Registry, incomplete *registry.Seal) { state.Refute(incomplete, firstEvent) },
		"late evidence": func(state *registrytest.Registry, incomplete *registry.Seal) {
			state.AdvanceClock(windowMs + 1000)
			state.SubmitEvidence(incomplete, firstEvent)
		},
		"series": func(state *registrytest.Registry, _ *registry.Seal) {
			state.AddSeries(0)
			state.Seal(state.NewSeriesClaim(0, 20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := newRegistry(t)
			incomplete := state.Seal(state.NewClaim(0, 20), firstEvent) // The wallet thus has a later event of the same kind.
			seal := buildVersionedSeal(t, state)
			proveEvent(state, incomplete)
			state.Restart(func() {})
			require.Equal(t, apierror.EventsChanged, apierror.ReasonOf(state.View().CheckSealCondition(seal)))
			result := state.Apply(state.EncodeSeals(seal))
			requireRefusal(t, apierror.EventsChanged, result)
			require.True(t, result.Err.IsConclusive())

			seal.EventVersion = 0
			state.MustApply(state.EncodeSeals(seal))
		})
	}
}

func TestEventVersionOutlastsClaimsWithoutEventsOfItsWallet(t *testing.T) {
	state := newRegistry(t)
	seal := buildVersionedSeal(t, state)
	other := state.NewClaim(0, 20)
	other.Subject = &common.Address{1}
	state.Seal(other)
	state.Seal(state.NewClaim(0, 9))
	require.NoError(t, state.View().CheckSealCondition(seal))
	sealed := state.MustApply(state.EncodeSeals(seal))
	require.Equal(t, sealed, state.Apply(state.EncodeSeals(seal)), "a resend does not conflict with its own events")
}
