package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestApplyChecksWhatAGatewayVerifiedAgainst(t *testing.T) {
	const revokedID = 7
	for name, test := range map[string]struct {
		edit   func(*registry.Seal)
		reason apierror.Reason
	}{
		"revoked gateway":      {func(s *registry.Seal) { s.Gateway.ID, s.Claim.Bond = revokedID, 1 }, apierror.Unavailable},
		"other registry epoch": {func(s *registry.Seal) { s.Gateway.RegistryEpoch++ }, apierror.HeadersMissing},
		"other attestor epoch": {func(s *registry.Seal) { s.Checkpoint.AttestorEpoch++ }, apierror.HeadersMissing},
		"other header hash":    {func(s *registry.Seal) { s.Checkpoint.HeaderHash[0]++ }, apierror.HeadersMissing},
		"other headers root":   {func(s *registry.Seal) { s.Checkpoint.HeadersRoot[0]++ }, apierror.HeadersMissing},
	} {
		t.Run(name, func(t *testing.T) {
			state := newRegistry(t)
			state.MustApply(registry.EncodeGatewayRevocation(revokedID))
			state.MustApply(registry.EncodeGatewayRevocation(revokedID - 1))
			state.Restart(func() {})
			statement := state.NewClaim(0, 20)
			buildSeal := func() *registry.Seal {
				seal := state.BuildSeal(new(*statement))
				seal.Gateway = registry.Gateway{ID: 1, RegistryEpoch: 1}
				return seal
			}
			edited := buildSeal()
			test.edit(edited)
			requireRefusal(t, test.reason, state.Apply(state.EncodeSeals(edited)))
			require.Zero(t, state.View().LastSequence())

			state.MustApply(state.EncodeSeals(buildSeal()))
			require.Equal(t, statusOpen, state.GetClaim(edited.ID).GetStatus(), "the refusal must not be stored")
		})
	}
}
