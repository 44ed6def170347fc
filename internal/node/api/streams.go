package api

import (
	"context"

	"connectrpc.com/connect"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// StreamSweep implements RegistryService.
func (s *readService) StreamSweep(
	ctx context.Context, request *bcrv1.StreamSweepRequest, stream *connect.ServerStream[bcrv1.StreamSweepResponse],
) error {
	return s.feeds.StreamSweep(ctx, request, stream.Send)
}

// StreamDecisions implements RegistryService.
func (s *readService) StreamDecisions(
	ctx context.Context, request *bcrv1.StreamDecisionsRequest, stream *connect.ServerStream[bcrv1.StreamDecisionsResponse],
) error {
	return s.feeds.StreamDecisions(ctx, request, stream.Send)
}
