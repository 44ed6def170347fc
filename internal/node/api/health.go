package api

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// GetHealth implements RegistryService.
func (s *readService) GetHealth(context.Context, *bcrv1.GetHealthRequest) (*bcrv1.GetHealthResponse, error) {
	return &bcrv1.GetHealthResponse{CommitIndex: uint64(s.config.Replica.GetStatus().AppliedIndex), Health: s.config.Health.GetHealth()}, nil
}

// ReportReadiness implements RegistryService.
func (s *readService) ReportReadiness(ctx context.Context, request *bcrv1.ReportReadinessRequest) (*bcrv1.ReportReadinessResponse, error) {
	if role := request.GetRole(); role != bcrv1.DaemonRole_DAEMON_ROLE_KEEPER && role != bcrv1.DaemonRole_DAEMON_ROLE_WATCHER {
		return nil, apierror.New(apierror.InvalidArgument, "role is %v; expected DAEMON_ROLE_KEEPER or DAEMON_ROLE_WATCHER", role)
	}
	account, isDesignated := admission.GetAccount(ctx)
	if isDesignated {
		s.config.Health.RecordReadiness(account, request)
	}
	// The state of a replica without a quorum is old, and would make finished work look overdue.
	if err := s.CheckReady(); err != nil {
		return nil, err
	}
	response := s.config.Health.DescribeDueWork(request.GetRole(), account)
	response.Recorded = isDesignated
	return response, nil
}
