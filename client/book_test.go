package client_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestClaimBook(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1})
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	key := devnettest.LoadFundedKey(t, cluster)
	gateway, gatewayURL := startClaimCounter(t)
	registry := newClient(t, client.Config{ReplicaURLs: cluster.ListClientURLs(), GatewayURLs: []string{gatewayURL}})
	account := client.NewAccount(registry, key)
	returnError := func(_ common.Address, _ []*bcrv1.SubmitClaimResponse, err error) error { return err }

	t.Run("uses the gateways", func(t *testing.T) {
		require.NoError(t, account.ClaimBook(t.Context(), omittingSource{}, client.History{Filter: builtin.Filter}, []common.Address{{0xb0}}, returnError))
		require.Positive(t, gateway.claimCount.Load())
	})

	t.Run("defers a renewal but not the rest of a split history", func(t *testing.T) {
		sources, err := client.NewSources([]string{cluster.SourceURL}, "")
		require.NoError(t, err)
		state, err := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
		require.NoError(t, err)
		headHeight := state.GetCheckpoint().GetHeight()
		history := client.History{Wallet: liquidatedWallet, Filter: builtin.Filter, WindowMs: 3_600_000, ThroughHeight: new(headHeight - 1), DefersRenewal: true}
		_, err = client.NewAccount(devnettest.NewClient(t, cluster), key).ClaimHistory(t.Context(), sources[0], history)
		require.NoError(t, err)

		history.ThroughHeight = &headHeight
		wallets := []common.Address{liquidatedWallet}
		require.ErrorIs(t, account.ClaimBook(t.Context(), sources[0], history, wallets, returnError), client.ErrRenewalDeferred)
		require.NoError(t, account.ClaimBook(t.Context(), splittingSource{memberCount: claim.MaxMembers}, history, wallets, returnError))
	})
}
