package client

import (
	"context"
	"errors"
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

// directSweepDuration is how long the sweep feed comes from the replicas after every gateway has failed.
const directSweepDuration = time.Minute

// gatewaySet is the route of claims through Config.GatewayURLs.
type gatewaySet struct {
	// client treats the gateways as its replicas.
	client    *Client
	guard     *urllist.Guard
	isFailing atomic.Bool
	probes    *rate.Limiter
	// sweepFailureTime is when the gateways last failed to relay the sweep feed, or nil.
	sweepFailureTime atomic.Pointer[time.Time]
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
	if gatewayErr != nil && ctx.Err() != nil {
		return nil, gatewayErr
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

var errRetryGateways = errors.New("the gateways may relay the sweep feed again")

func (g *gatewaySet) hasSweepFailed() bool {
	failureTime := g.sweepFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < directSweepDuration
}

// followRelayedSweep is followSweep through the gateways, or through the replicas while those fail.
func (c *Client) followRelayedSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	for gateways := c.gateways; ; {
		if !gateways.hasSweepFailed() {
			var handleErr error
			err := gateways.guard.Check(ctx)
			if err == nil {
				err = gateways.client.followSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
					handleErr = handle(response)
					return handleErr
				})
			}
			if handleErr != nil || ctx.Err() != nil {
				return err
			}
			gateways.sweepFailureTime.Store(new(time.Now())) // If the request itself is at fault, a replica says so.
		}
		err := c.followSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
			if err := handle(response); err != nil || gateways.hasSweepFailed() {
				return err
			}
			return errRetryGateways
		})
		if !errors.Is(err, errRetryGateways) {
			return err
		}
	}
}
