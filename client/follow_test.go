package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

var followedWallets = []string{common.Address{1}.Hex(), common.Address{2}.Hex()}

// oneResponseReplica fails each verdict stream after response.
type oneResponseReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	response *bcrv1.StreamVerdictsResponse
}

func (r oneResponseReplica) StreamVerdicts(_ context.Context, _ *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	return connect.NewError(connect.CodeUnavailable, errors.Join(errors.New("the replica failed"), stream.Send(r.response)))
}

func startOneResponseReplica(t *testing.T, response *bcrv1.StreamVerdictsResponse) []string {
	_, handler := bcrv1connect.NewRegistryServiceHandler(oneResponseReplica{response: response})
	return []string{startServer(t, handler)}
}

func TestFollowerFailsIfNoStreamBecomesCurrent(t *testing.T) {
	t.Parallel()
	urls := startOneResponseReplica(t, &bcrv1.StreamVerdictsResponse{PendingCount: 1})
	registry := newClient(t, client.Config{ReplicaURLs: urls, RetryTimeout: time.Second})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Error(t, registry.FollowVerdicts(ctx, &bcrv1.StreamVerdictsRequest{Wallets: followedWallets}, func(*bcrv1.StreamVerdictsResponse) error { return nil }))
	require.NoError(t, ctx.Err())
}

func TestRefusalOfOneProxyEndsNoFollower(t *testing.T) {
	t.Parallel()
	startProxy := func(status int) string {
		return startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
	}
	errReceived := errors.New("received a response")
	followWallets := func(config client.Config) error {
		request := &bcrv1.StreamVerdictsRequest{Wallets: followedWallets}
		return newClient(t, config).FollowVerdicts(t.Context(), request, func(*bcrv1.StreamVerdictsResponse) error { return errReceived })
	}
	forbidden, unavailable := startProxy(http.StatusForbidden), startProxy(http.StatusBadGateway)
	working := startOneResponseReplica(t, new(bcrv1.StreamVerdictsResponse))[0]
	require.ErrorIs(t, followWallets(client.Config{ReplicaURLs: []string{forbidden, unavailable, working}}), errReceived)
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(followWallets(client.Config{ReplicaURLs: []string{forbidden, forbidden}})))

	// The timeout ends at the refusal, but a later call can succeed through the other URL.
	expiring := client.Config{ReplicaURLs: []string{forbidden, unavailable}, RetryTimeout: time.Nanosecond}
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(followWallets(expiring)))
	_, err := newClient(t, expiring).GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

// streamOpenHook calls beforeOpen for each stream.
type streamOpenHook struct {
	connect.Interceptor
	beforeOpen func()
}

func (streamOpenHook) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (h streamOpenHook) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		h.beforeOpen()
		return next(ctx, spec)
	}
}

func TestFollowerReconnectsAfterItsOwnPause(t *testing.T) {
	t.Parallel()
	const retryTimeout = time.Second
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	openCount := 0
	pauseOnce := streamOpenHook{beforeOpen: func() {
		if openCount++; openCount == 1 {
			time.Sleep(retryTimeout)
		} else {
			cancel()
		}
	}}
	registry := newClient(t, client.Config{
		ReplicaURLs: startOneResponseReplica(t, new(bcrv1.StreamVerdictsResponse)), Interceptors: []connect.Interceptor{pauseOnce},
		AttemptTimeout: retryTimeout / 5, RetryTimeout: retryTimeout,
	})
	require.Error(t, registry.FollowVerdicts(ctx, &bcrv1.StreamVerdictsRequest{Wallets: followedWallets}, func(*bcrv1.StreamVerdictsResponse) error { return nil }))
	require.Equal(t, 2, openCount)
}

func TestOutdatedClaimOfOneWalletIsNoOutage(t *testing.T) {
	t.Parallel()
	for needsWalletClaim, expected := range map[bool][]string{true: followedWallets[:1], false: nil} {
		change := &bcrv1.VerdictChange{
			Wallets: followedWallets[:1], NeedsWalletClaim: needsWalletClaim, Cursor: 9,
			Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED,
		}
		registry := newClient(t, client.Config{ReplicaURLs: startOneResponseReplica(t, &bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{change}})})
		request := &bcrv1.StreamVerdictsRequest{Wallets: followedWallets, Cursors: []uint64{1, 1}}
		err := registry.FollowBook(t.Context(), request, false, func(response *bcrv1.StreamVerdictsResponse) error {
			if len(response.GetChanges()) == 0 {
				return nil
			}
			return fmt.Errorf("%v", response.GetChanges()[0].GetWallets())
		})
		require.EqualError(t, err, fmt.Sprint(expected))
	}
}

func TestOutageEndsWhileOnlyWalletsThatAreNotCleanArePending(t *testing.T) {
	t.Parallel()
	errOutageEnded, errReconnected := errors.New("the outage ended"), errors.New("received a second response")
	for isCurrent, expected := range map[bool]error{true: errOutageEnded, false: errReconnected} {
		urls := startOneResponseReplica(t, &bcrv1.StreamVerdictsResponse{PendingCount: 1, CleanVerdictsCurrent: isCurrent})
		registry, responseCount := newClient(t, client.Config{ReplicaURLs: urls, RetryTimeout: time.Minute}), 0
		err := registry.FollowBook(t.Context(), &bcrv1.StreamVerdictsRequest{Wallets: followedWallets}, true, func(response *bcrv1.StreamVerdictsResponse) error {
			if len(response.GetChanges()) > 0 {
				return errOutageEnded
			}
			if responseCount++; responseCount > 1 {
				return errReconnected
			}
			return nil
		})
		require.ErrorIs(t, err, expected)
	}
}

// pendingReplica reports an unconfirmed verdict, and then heartbeats with a wallet that is always pending.
type pendingReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	streamCount *atomic.Int64
}

func (r pendingReplica) StreamVerdicts(ctx context.Context, _ *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	change := &bcrv1.VerdictChange{Wallets: followedWallets[:1], Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED}
	if r.streamCount.Add(1) > 2 {
		change = &bcrv1.VerdictChange{Wallets: followedWallets[:1], Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN}
	}
	response := &bcrv1.StreamVerdictsResponse{PendingCount: 1, CleanVerdictsCurrent: true, Changes: []*bcrv1.VerdictChange{change}}
	for stream.Send(response) == nil && wait.Sleep(ctx, 100*time.Millisecond) == nil {
		response.Changes = nil
	}
	return nil
}

func TestFollowerLeavesAnUnconfirmedReplicaWhileAWalletIsPending(t *testing.T) {
	t.Parallel()
	_, handler := bcrv1connect.NewRegistryServiceHandler(pendingReplica{streamCount: new(atomic.Int64)})
	registry := newClient(t, client.Config{ReplicaURLs: []string{startServer(t, handler), startServer(t, handler)}, AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errClean := errors.New("received a clean verdict")
	err := registry.FollowVerdicts(ctx, &bcrv1.StreamVerdictsRequest{Wallets: followedWallets}, func(response *bcrv1.StreamVerdictsResponse) error {
		if changes := response.GetChanges(); len(changes) > 0 && changes[0].GetKind() == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
			return errClean
		}
		return nil
	})
	require.ErrorIs(t, err, errClean)
}
