package registry_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Expected to fail: an unfreeze that revokes the event of a refutation voids the claim and returns its bond.
func TestKnownIssueRevokedRefutationKeepsBond(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(1)
	state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	revokedPosition := ledger.Position{Height: 1}
	seal := state.Seal(state.NewClaim(0, 1), revokedPosition)
	require.Nil(t, state.Refute(seal, revokedPosition).Err)

	state.Freeze()
	state.Unfreeze(0)
	state.AdvanceClock(2 * registrytest.WindowMs)
	require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, state.GetClaim(seal.ID).GetStatus())
	require.Equal(t, registrytest.InitialBalance-registrytest.Bond, state.GetBalance(registrytest.Borrower).GetAvailable())
}

// Expected to fail: a repetition of an earlier release's unfreeze is accepted only with the attestors that it installed, also during a freeze.
func TestKnownIssueRepeatedUnfreezeOfEarlierRulesIsNotFullyVerified(t *testing.T) {
	state := newRegistryWithRules(t, 2)
	state.Freeze()
	state.Unfreeze(10)
	state.MustApply(encodeRotation(state, len(state.Chain.Keys)))
	state.RulesVersion = 4
	installed := state.Chain.Attestors
	extended := installed
	extended.PublicKeys = append(slices.Clone(installed.PublicKeys), bytes.Repeat([]byte{1}, ed25519.PublicKeySize))
	require.Nil(t, state.Apply(registry.EncodeUnfreeze(extended, 10)).Err)

	require.NoError(t, state.Store.BeginEpoch(2, true))
	require.ErrorContains(t, state.Apply(registry.EncodeUnfreeze(installed, 10)).Err, "is not above the frozen epoch")
}
