package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newSharedUplink delays each PlanClaims by uploadTime for each one in progress, and records the longest delay. A call that times
// out has used the link as well.
func newSharedUplink(uploadTime time.Duration, maxDelay *atomic.Int64) connect.UnaryInterceptorFunc {
	var callCount atomic.Int64
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if _, isPlan := request.Any().(*bcrv1.PlanClaimsRequest); !isPlan {
				return next(ctx, request)
			}
			delay := time.Duration(callCount.Add(1)) * uploadTime
			maxDelay.Store(max(maxDelay.Load(), int64(delay)))
			time.AfterFunc(delay, func() { callCount.Add(-1) })
			if err := wait.Sleep(ctx, delay); err != nil {
				return nil, connect.NewError(connect.CodeDeadlineExceeded, err)
			}
			return connect.NewResponse(&bcrv1.PlanClaimsResponse{Context: &bcrv1.SigningContext{SourceId: common.Hash{}.Hex(), Limits: claim.DefaultLimits().ToProto()}}), nil
		}
	}
}

func TestClaimBookFinishesOnASlowUplink(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1})
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	var maxDelay atomic.Int64
	registry := newClient(t, client.Config{ReplicaURLs: cluster.ListClientURLs(), Interceptors: []connect.Interceptor{newSharedUplink(4*time.Millisecond, &maxDelay)}})
	wallets := make([]common.Address, 2500)
	for index := range wallets {
		wallets[index] = common.Address{0xb1, byte(index >> 8), byte(index)}
	}
	history := client.History{Filter: builtin.Filter, ThroughHeight: new(uint64(1))}
	returnError := func(_ common.Address, _ []*bcrv1.SubmitClaimResponse, err error) error { return err }
	require.NoError(t, client.NewAccount(registry, devnettest.LoadFundedKey(t, cluster)).ClaimBook(t.Context(), omittingSource{}, history, wallets, returnError))
	require.Less(t, time.Duration(maxDelay.Load()), 3*time.Second, "covered wallets have grown the window until calls time out")
}
