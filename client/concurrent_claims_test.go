package client_test

import (
	"cmp"
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// interceptedSource calls beforePrepare in each PrepareClaim.
type interceptedSource struct {
	bcrv1connect.SourceServiceClient
	beforePrepare func() error
}

func (s interceptedSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	if err := s.beforePrepare(); err != nil {
		return nil, err
	}
	return s.SourceServiceClient.PrepareClaim(ctx, request)
}

func TestOverlappingCallsOfClaimHistoryLockOneBond(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=100"}})
	registry, key := devnettest.NewClient(t, cluster), devnettest.LoadFundedKey(t, cluster)
	first, second := client.NewAccount(registry, key), client.NewAccount(registry, key)
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, cmp.Or(sourcesErr, policyErr))
	history := client.History{Wallet: common.Address{1}, Filter: builtin.Filter, Bond: 1000, WindowMs: 3_600_000, ThroughHeight: new(uint64(50))}

	seals, err := first.ClaimHistory(t.Context(), interceptedSource{sources[0], func() error {
		_, err := second.ClaimHistory(t.Context(), sources[0], history)
		return err
	}}, history)
	require.NoError(t, err)
	require.Empty(t, seals)
	balance, err := registry.GetBalance(t.Context(), &bcrv1.GetBalanceRequest{Account: first.Address().Hex()})
	require.NoError(t, err)
	require.Equal(t, history.Bond, balance.GetEscrowed())
}
