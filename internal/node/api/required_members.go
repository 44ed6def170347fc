package api

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ListRequiredMembers implements RegistryService.
func (s *readService) ListRequiredMembers(ctx context.Context, request *bcrv1.ListRequiredMembersRequest) (*bcrv1.ListRequiredMembersResponse, error) {
	return serveRead[*bcrv1.ListRequiredMembersResponse](ctx, s, request, s.prepareRequiredMembers, readWithoutHead)
}

func (s *readService) prepareRequiredMembers(request *bcrv1.ListRequiredMembersRequest) (preparedRead, error) {
	if request.GetScope().GetSubject() == "" {
		return nil, apierror.New(apierror.InvalidArgument, "scope.subject is required, because the registry indexes events by wallet")
	}
	return func(ctx context.Context, view *registry.View, _ time.Time) (proto.Message, error) {
		return runEvaluation(ctx, func(ctx context.Context) (*bcrv1.ListRequiredMembersResponse, error) {
			scope, err := claim.ScopeFromProto(request.GetScope()) // A filter of 2 KB can take milliseconds to expand.
			if err != nil {
				return nil, err
			}
			if err := scope.CheckAttested(view.Source(), ledger.MaxHeight); err != nil {
				return nil, err
			}
			if err := admission.ReserveMemory(ctx, len(scope.Filter.Terms())*bytesPerFilterTerm); err != nil {
				return nil, err
			}
			return s.describeRequiredMembers(ctx, view, &scope)
		})
	}, nil
}

// describeRequiredMembers must run within runEvaluation. scope has a subject.
func (s *readService) describeRequiredMembers(ctx context.Context, view *registry.View, scope *claim.Scope) (*bcrv1.ListRequiredMembersResponse, error) {
	positions, err := s.verdicts.ListRequiredMembers(ctx, view, scope, func(byteCount int) error { return admission.ReserveMemory(ctx, byteCount) })
	response := &bcrv1.ListRequiredMembersResponse{
		CommitIndex: uint64(view.CommitIndex()), EventCount: new(uint32(len(positions))),
		Heights: make([]uint64, len(positions)), LogIndexes: make([]uint32, len(positions)),
	}
	for i, position := range positions {
		response.Heights[i], response.LogIndexes[i] = position.Height, position.LogIndex
	}
	return response, err
}
