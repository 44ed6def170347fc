package client_test

import (
	"context"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const uplinkStreamCount = 8

// uplinkReplica delays each stream's first response as if each 10,000 wallets had needed uploadTime on a link that all requests share.
type uplinkReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	uploadTime  time.Duration
	uploadCount atomic.Int64
	// If startsQuickly, the first stream of each range of wallets opens at once, and ends after its first response.
	startsQuickly bool
	// startedRanges has the first wallet of each range as a key.
	startedRanges sync.Map
}

func (r *uplinkReplica) StreamVerdicts(ctx context.Context, request *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	const step = 20 * time.Millisecond
	if _, hasStarted := r.startedRanges.LoadOrStore(request.GetWallets()[0], nil); r.startsQuickly && !hasStarted {
		return stream.Send(new(bcrv1.StreamVerdictsResponse))
	}
	r.uploadCount.Add(1)
	for remaining := r.uploadTime * time.Duration(len(request.GetWallets())) / 10_000; remaining > 0 && wait.Sleep(ctx, step) == nil; {
		remaining -= step / time.Duration(r.uploadCount.Load())
	}
	r.uploadCount.Add(-1)
	err := stream.Send(&bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{{Wallets: request.GetWallets()[:1], Cursor: 1}}})
	for err == nil && wait.Sleep(ctx, step) == nil {
		err = stream.Send(new(bcrv1.StreamVerdictsResponse))
	}
	return err
}

// followOverUplink returns nil once every stream has had a change. It runs in a synctest bubble.
func followOverUplink(t *testing.T, replica *uplinkReplica, retryTimeout time.Duration) error {
	_, handler := bcrv1connect.NewRegistryServiceHandler(replica)
	network := new(memnet.Network)
	listener, err := network.Listen("127.0.0.1:80")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}
	server.Start()
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // Connections must end before the simulated time stops.
	})
	registry := newClient(t, client.Config{
		ReplicaURLs: []string{server.URL}, DialContext: network.DialContext, AttemptTimeout: 500 * time.Millisecond, RetryTimeout: retryTimeout,
	})
	request := new(bcrv1.StreamVerdictsRequest)
	for index := range int64(uplinkStreamCount*10_000 - 4500) {
		request.Wallets = append(request.Wallets, common.BigToAddress(big.NewInt(index)).Hex())
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	firstWallets := make(map[string]bool)
	err = registry.FollowVerdicts(ctx, request, func(response *bcrv1.StreamVerdictsResponse) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, change := range response.GetChanges() {
			if firstWallets[change.GetWallets()[0]] = true; len(firstWallets) == uplinkStreamCount {
				cancel()
			}
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func TestFollowerStartsOnAnUplinkThatCannotCarryItsRequestsInOneTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, followOverUplink(t, &uplinkReplica{uploadTime: time.Second}, 15*time.Second))
	})
}

func TestQueuedStreamsFailIfNoneGetsAResponse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(followOverUplink(t, &uplinkReplica{uploadTime: time.Minute}, 5*time.Second)))
		require.Less(t, time.Since(startTime), 25*time.Second, "the streams have used their retry timeouts one after another")
	})
}

func TestFollowerFailsIfTheQueueLeavesItsVerdictsOutdated(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replica := &uplinkReplica{uploadTime: time.Second, startsQuickly: true}
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(followOverUplink(t, replica, 3*time.Second)))
	})
}
