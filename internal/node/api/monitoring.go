package api

import (
	"context"

	"connectrpc.com/connect"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// StreamVerdicts implements RegistryService.
func (s *Server) StreamVerdicts(
	ctx context.Context, request *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse],
) error {
	return bcrv1connect.UnimplementedRegistryServiceHandler{}.StreamVerdicts(ctx, request, stream)
}

// GetHistory implements RegistryService.
func (s *Server) GetHistory(ctx context.Context, request *bcrv1.GetHistoryRequest) (*bcrv1.GetHistoryResponse, error) {
	return bcrv1connect.UnimplementedRegistryServiceHandler{}.GetHistory(ctx, request)
}
