package client_test

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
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

func TestConcurrentClaimsBatchOnlyAGeneratedClient(t *testing.T) {
	t.Parallel()
	const claimCount = 50
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, SourceArgs: []string{"--blocks=100"}})
	account := client.NewAccount(devnettest.NewClient(t, cluster), devnettest.LoadFundedKey(t, cluster))
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	claimWallet := func(source bcrv1connect.SourceServiceClient, wallet common.Address) ([]*bcrv1.SubmitClaimResponse, error) {
		return account.ClaimHistory(t.Context(), source, client.History{Wallet: wallet, Filter: builtin.Filter, ThroughHeight: new(uint64(50))})
	}
	claimConcurrently := func(source bcrv1connect.SourceServiceClient, walletPrefix byte) {
		var calls sync.WaitGroup
		for index := range byte(claimCount) {
			calls.Go(func() {
				seals, err := claimWallet(source, common.Address{walletPrefix, index})
				assert.NoError(t, err)
				assert.Len(t, seals, 1)
			})
		}
		calls.Wait()
	}
	var batchCount, interceptedCount atomic.Int64
	countBatches := func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if time.Sleep(overlapTime); request.Spec().Procedure == bcrv1connect.SourceServiceBatchPrepareClaimsProcedure {
				batchCount.Add(1)
			}
			return next(ctx, request)
		}
	}
	generated := bcrv1connect.NewSourceServiceClient(
		http.DefaultClient, cluster.SourceURL, client.WithDefaults(), connect.WithInterceptors(connect.UnaryInterceptorFunc(countBatches)))
	claimConcurrently(generated, 1)
	require.Positive(t, batchCount.Swap(0))

	claimConcurrently(interceptedSource{generated, func() error {
		interceptedCount.Add(1)
		return nil
	}}, 2)
	require.Zero(t, batchCount.Load())
	require.GreaterOrEqual(t, interceptedCount.Load(), int64(claimCount))

	withoutService := bcrv1connect.NewSourceServiceClient(http.DefaultClient, startServer(t, http.NotFoundHandler()), client.WithDefaults())
	_, err = claimWallet(withoutService, common.Address{3})
	require.Error(t, err, "the claim used the generated client of an earlier claim")
}
