package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/urllist"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// gatewayProbeInterval is how often one claim tries the gateways while all of them are failing.
const gatewayProbeInterval = time.Second

// gatewaySet is the route of claims through Config.GatewayURLs.
type gatewaySet struct {
	// client treats the gateways as its replicas.
	client    *Client
	guard     *urllist.Guard
	isFailing atomic.Bool
	probes    *rate.Limiter
}

// gatewayCall is the context value of one claim on its way through the gateways.
type gatewayCall struct {
	failureCount int
	cancel       context.CancelFunc
}

type gatewayCallKey struct{}

// newGatewaySet returns nil if claims go to the replicas.
func newGatewaySet(config Config) (*gatewaySet, error) {
	gatewayCount := len(config.GatewayURLs)
	if gatewayCount == 0 || config.Key != nil {
		return nil, nil
	}
	countFailures := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			// A replica would spend more on a claim of its own, so an overload is no reason to bypass the gateways.
			if call, answer := ctx.Value(gatewayCallKey{}).(*gatewayCall), connecterror.Decode(err); answer != nil && answer.Reason == apierror.Overloaded {
				call.failureCount = 0
			} else if call.failureCount++; err != nil && call.failureCount >= gatewayCount {
				call.cancel()
			}
			return response, err
		}
	})
	config.ReplicaURLs, config.GatewayURLs = config.GatewayURLs, nil
	config.Interceptors = append(slices.Clip(config.Interceptors), countFailures)
	gateways, err := newClient(config, true)
	if err != nil {
		return nil, fmt.Errorf("Config.GatewayURLs: %w", err)
	}
	// A claim is signed for one registry and epoch, so a gateway that is down need not be checked.
	var servers []urllist.Server
	for _, url := range config.ReplicaURLs {
		servers = append(servers, urllist.NewServer(gateways.replicas.silence.httpClient, url))
	}
	return &gatewaySet{client: gateways, guard: urllist.NewGuard(urllist.Registry, servers), probes: rate.NewLimiter(rate.Every(gatewayProbeInterval), 1)}, nil
}

// SubmitClaim has a signed claim sealed, through a gateway if Config.GatewayURLs has one that works.
func (c *Client) SubmitClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	gateways := c.gateways
	if gateways == nil || ctx.Value(firstReplicaKey{}) != nil || gateways.isFailing.Load() && !gateways.probes.Allow() {
		return c.RegistryServiceClient.SubmitClaim(ctx, request)
	}
	if err := gateways.guard.Check(ctx); err != nil {
		return nil, apierror.From(err)
	}
	gatewayCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, gatewayErr := gateways.client.SubmitClaim(context.WithValue(gatewayCtx, gatewayCallKey{}, &gatewayCall{cancel: cancel}), request)
	if ctx.Err() != nil {
		return response, gatewayErr
	}
	reason := apierror.ReasonOf(gatewayErr)
	// FailedPrecondition can be the refusal of a proxy in front of the gateways.
	hasFailed := apierror.IsRetryable(gatewayErr) && reason != apierror.Overloaded || reason == apierror.FailedPrecondition
	if gateways.isFailing.Store(hasFailed && reason != apierror.HeadersMissing); !hasFailed {
		return response, gatewayErr
	}
	response, err := c.RegistryServiceClient.SubmitClaim(ctx, request)
	if err != nil {
		return nil, getOutcome(apierror.From(err), reason == apierror.OutcomeUnknown)
	}
	return response, nil
}
