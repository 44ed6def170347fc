package registry_test

import (
	"context"
	"flag"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID

	bond     = registrytest.Bond
	windowMs = registrytest.WindowMs
	supply   = registrytest.InitialBalance
)

var (
	borrower = registrytest.Borrower
	watcher  = registrytest.Watcher
	// The positions of the borrower's liquidations on the chain of newRegistry.
	firstEvent, secondEvent = ledger.Position{Height: 10}, ledger.Position{Height: 11}
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	goleak.VerifyTestMain(m)
}

// newRegistry returns a registry with checkpoints at heights 9, 11 and 20.
func newRegistry(t registrytest.TB, edits ...func(*registry.Config)) *registrytest.Registry {
	return newRegistryWithRules(t, statemachine.RulesVersion, edits...)
}

func newRegistryWithRules(t registrytest.TB, rulesVersion uint32, edits ...func(*registry.Config)) *registrytest.Registry {
	state := registrytest.New(t, edits...)
	state.RulesVersion = rulesVersion
	state.AddBlocks(10)
	state.AddBlocks(2, ledgertest.NewEvent(registrytest.Liquidation, borrower))
	state.AddBlocks(9)
	return state
}

// sealEmptyClaims seals count true claims in one batch.
func sealEmptyClaims(state *registrytest.Registry, count int) {
	entries := make([]statemachine.Entry, count)
	for i := range entries {
		entries[i].Command = state.EncodeSeals(state.BuildSeal(state.NewClaim(0, 0)))
	}
	state.Append(entries...)
}

func encodeTransfer(state *registrytest.Registry, recipient common.Address, amount uint64) []byte {
	return registry.EncodeTransfer(&claim.Transfer{Authorization: state.NewAuthorization(), Recipient: recipient, Amount: amount}, claim.Signature{})
}

func requireRefusal(t testing.TB, expected apierror.Reason, result registry.Result) {
	t.Helper()
	require.NotNil(t, result.Err)
	require.Equal(t, expected.String(), result.Err.Reason.String(), result.Err.Message)
}

func hashState(t require.TestingT, state *registrytest.Registry) common.Hash {
	hash, err := state.View().HashState(context.Background())
	require.NoError(t, err)
	return hash
}
