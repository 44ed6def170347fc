package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// claimCounter answers every claim with failure, which may be nil.
type claimCounter struct {
	fakeReplica
	failure    error
	claimCount atomic.Int64
}

func (c *claimCounter) SubmitClaim(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	c.claimCount.Add(1)
	if errors.Is(c.failure, http.ErrAbortHandler) {
		panic(c.failure)
	}
	return &bcrv1.SubmitClaimResponse{}, connecterror.Encode(c.failure)
}

func (c *claimCounter) newHandler() http.Handler {
	_, handler := bcrv1connect.NewRegistryServiceHandler(c)
	return handler
}

func startClaimCounter(t *testing.T) (*claimCounter, string) {
	counter := new(claimCounter)
	return counter, startServer(t, counter.newHandler())
}

func TestClaimReachesTheReplicasOnlyIfEveryGatewayFails(t *testing.T) {
	crash, unready, overdraft := http.ErrAbortHandler, newError(apierror.Unavailable), newError(apierror.InsufficientFunds)
	for name, test := range map[string]struct {
		firstGateway, secondGateway, replica error
		expectedReason                       apierror.Reason
		expectedReplicaCount                 int64
	}{
		"one gateway works":       {crash, nil, nil, 0, 0},
		"a gateway refuses":       {overdraft, nil, nil, apierror.InsufficientFunds, 0},
		"every gateway fails":     {crash, unready, nil, 0, 1},
		"refusal after refusals":  {unready, unready, overdraft, apierror.InsufficientFunds, 1},
		"refusal after one crash": {crash, unready, overdraft, apierror.OutcomeUnknown, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
				first, second, replica := &claimCounter{failure: test.firstGateway}, &claimCounter{failure: test.secondGateway}, &claimCounter{failure: test.replica}
				firstURL, secondURL, replicaURL := network.startServer(t, first.newHandler()), network.startServer(t, second.newHandler()), network.startServer(t, replica.newHandler())
				registry := network.newClient(t, client.Config{ReplicaURLs: []string{replicaURL}, GatewayURLs: []string{firstURL, secondURL}})
				_, err := registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
				require.Equal(t, test.expectedReason, apierror.ReasonOf(err), err)
				require.Equal(t, test.expectedReplicaCount, replica.claimCount.Load())
			})
		})
	}
}

func TestSuccessEndsTheBypassOfTheGatewaysAlthoughItsContextHasEnded(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		gateway, replica := &claimCounter{failure: newError(apierror.Unavailable)}, new(claimCounter)
		var cancel context.CancelFunc
		cancelAfterSuccess := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				response, err := next(ctx, request)
				if _, isClaim := request.Any().(*bcrv1.SubmitClaimRequest); isClaim && err == nil {
					cancel()
				}
				return response, err
			}
		})
		registry := network.newClient(t, client.Config{
			ReplicaURLs: []string{network.startServer(t, replica.newHandler())}, GatewayURLs: []string{network.startServer(t, gateway.newHandler())},
			Interceptors: []connect.Interceptor{cancelAfterSuccess},
		})
		for range 5 {
			var ctx context.Context
			ctx, cancel = context.WithCancel(t.Context())
			_, err := registry.SubmitClaim(ctx, &bcrv1.SubmitClaimRequest{})
			cancel()
			require.NoError(t, err)
			gateway.failure = nil
		}
		require.EqualValues(t, 1, replica.claimCount.Load())
	})
}

func TestClaimReachesTheReplicasIfAProxyRefusesItForTheGateway(t *testing.T) {
	proxyURL := startServer(t, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) }))
	_, replicaURL := startClaimCounter(t)
	registry := newClient(t, client.Config{ReplicaURLs: []string{replicaURL}, GatewayURLs: []string{proxyURL}})
	_, err := registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
	require.NoError(t, err)
}
