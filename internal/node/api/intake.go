package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/feeds"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// errOnlyClaims is retryable, so a client that lists a gateway among its replicas moves on to one of those.
var errOnlyClaims = apierror.New(apierror.Unavailable, "a gateway takes only SubmitClaim and StreamSweep: send this request to a replica")

// SubmitClaim implements RegistryService.
func (s *writeService) SubmitClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	return submitClaim(ctx, s.verifier, request)
}

func submitClaim(ctx context.Context, verifier *sealing.Verifier, request *bcrv1.SubmitClaimRequest) (response *bcrv1.SubmitClaimResponse, err error) {
	request.ProvenMembers = getProvenMembers(ctx, request)
	verifier.SubmitClaims(ctx, []sealing.Submission{{Context: ctx, Request: request, Respond: func(sealed *bcrv1.SubmitClaimResponse, failure error) {
		response, err = sealed, failure
	}}})
	return response, err
}

// claimService is the RegistryService of a gateway.
type claimService struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	verifier *sealing.Verifier
	relay    *feeds.Relay
	metrics  *metrics
}

// NewClaimHandler returns the arguments of http.ServeMux.Handle for a gateway, which takes claims, relays the sweep feed
// and refuses every other request. While checkReady fails it refuses all. middleware surrounds each request.
func NewClaimHandler(
	verifier *sealing.Verifier, relay *feeds.Relay, checkReady func() error, uploadMemoryBytes int, registerer prometheus.Registerer,
	middleware func(http.Handler) http.Handler,
) (string, http.Handler) {
	service := claimService{verifier: verifier, relay: relay, metrics: newMetrics(registerer)}
	gate := admission.NewGate(admission.Config{
		UploadMemoryBytes: uploadMemoryBytes, Metrics: registerer, SplitBody: splitBody, Middleware: middleware,
		CountRefusal: func(_, procedure string, refusal error) { service.metrics.countFailure(procedure, refusal) },
		CheckRequest: func(request *http.Request) error {
			switch request.URL.Path {
			case bcrv1connect.RegistryServiceSubmitClaimProcedure, bcrv1connect.RegistryServiceMultiplexProcedure, bcrv1connect.RegistryServiceStreamSweepProcedure:
				return checkReady()
			default:
				return errOnlyClaims
			}
		},
	})
	return gate.WrapService(bcrv1connect.NewRegistryServiceHandler(service, httpserver.WithDefaults(service.metrics.observeUnary)))
}

// SubmitClaim implements RegistryService.
func (c claimService) SubmitClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	return submitClaim(ctx, c.verifier, request)
}

// Multiplex implements RegistryService.
func (c claimService) Multiplex(ctx context.Context, request *bcrv1.MultiplexRequest, stream *connect.ServerStream[bcrv1.MultiplexResponse]) error {
	if request.GetMethod() != "SubmitClaim" {
		return errOnlyClaims
	}
	return serveCalls(ctx, request, newClaimsHandler(c.verifier), c.metrics, stream.Send)
}

// StreamSweep implements RegistryService.
func (c claimService) StreamSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, stream *connect.ServerStream[bcrv1.StreamSweepResponse]) error {
	return c.relay.StreamSweep(ctx, request, stream.Send)
}
