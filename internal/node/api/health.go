package api

import (
	"context"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// GetHealth implements RegistryService.
func (s *Server) GetHealth(ctx context.Context, request *bcrv1.GetHealthRequest) (*bcrv1.GetHealthResponse, error) {
	return bcrv1connect.UnimplementedRegistryServiceHandler{}.GetHealth(ctx, request)
}

// ReportReadiness implements RegistryService.
func (s *Server) ReportReadiness(ctx context.Context, request *bcrv1.ReportReadinessRequest) (*bcrv1.ReportReadinessResponse, error) {
	return bcrv1connect.UnimplementedRegistryServiceHandler{}.ReportReadiness(ctx, request)
}
