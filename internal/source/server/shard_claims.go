package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (s shardService) ProveMembers(ctx context.Context, request *bcrv1.ProveMembersRequest) (*bcrv1.ProveMembersResponse, error) {
	scope, err := admission.ParseOnWorker(ctx, claim.ScopeFromProto, request.GetScope())
	if err != nil {
		return nil, err
	}
	blocks, err := s.parseBlocks(&scope, request, claim.MaxMembers)
	if err != nil {
		return nil, err
	}
	provenMembers, err := s.getBulkProver(ctx).ProveHeldMembers(ctx, scope, blocks)
	return &bcrv1.ProveMembersResponse{ProvenMembers: provenMembers}, err
}

// parseBlocks returns an error unless the blocks of request are ascending, attested, owned and in scope.
func (s shardService) parseBlocks(scope *claim.Scope, request *bcrv1.ProveMembersRequest, maxMemberCount uint64) ([]index.HeightCount, error) {
	blocks, _ := index.JoinHeightCounts(scope, request.GetHeights(), request.GetCounts())
	if len(blocks) == 0 || slices.Contains(request.GetCounts(), 0) || index.SumCounts(blocks) > maxMemberCount {
		return nil, apierror.New(apierror.InvalidArgument, "expected ascending heights in the scope, and for each a positive count, of at most %d in all", maxMemberCount)
	}
	err := cmp.Or(scope.CheckAttested(s.source.Headers.Source(), scope.ThroughHeight), s.source.CheckAttested(blocks[len(blocks)-1].Height))
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = s.checkOwned(blocks[i].Height)
	}
	return blocks, err
}

// serveBatch answers each of requests. A failure is only marked, because its caller repeats that request alone.
func serveBatch[Request, Response any](requests []*Request, serve func(*Request) (*Response, error)) (responses []*Response, succeeded []bool, _ error) {
	if len(requests) > multiplex.MaxShardQueries {
		return nil, nil, apierror.New(apierror.LimitExceeded, "the batch has %d requests; the limit is %d", len(requests), multiplex.MaxShardQueries)
	}
	responses, succeeded = make([]*Response, len(requests)), make([]bool, len(requests))
	for i, request := range requests {
		var err error
		if responses[i], err = serve(request); err != nil {
			responses[i] = new(Response)
		}
		succeeded[i] = err == nil
	}
	return responses, succeeded, nil
}

func (s shardService) BatchListHeights(ctx context.Context, request *bcrv1.BatchListHeightsRequest) (*bcrv1.BatchListHeightsResponse, error) {
	listHeights := func(request *bcrv1.ListHeightsRequest) (*bcrv1.ListHeightsResponse, error) {
		scope, err := claim.ScopeFromProto(request.GetScope())
		if err != nil {
			return nil, err
		}
		if request.GetEventLimit() > claim.MaxMembers+1 {
			return nil, apierror.New(apierror.LimitExceeded, "event_limit is %d; the limit in a batch is %d", request.GetEventLimit(), claim.MaxMembers+1)
		}
		return remote.ListWithCheckpoint(ctx, s.source.Index.Reader, s.monitor, scope, index.Limit{EventCount: request.GetEventLimit(), Latest: request.GetLatest()})
	}
	response := &bcrv1.BatchListHeightsResponse{}
	return response, admission.RunTask(ctx, func() (err error) {
		response.Responses, response.Succeeded, err = serveBatch(request.GetRequests(), listHeights)
		return err
	})
}

func (s shardService) BatchProveMembers(ctx context.Context, request *bcrv1.BatchProveMembersRequest) (*bcrv1.BatchProveMembersResponse, error) {
	remainingCount := uint64(multiplex.MaxBatchMembers)
	proveMembers := func(request *bcrv1.ProveMembersRequest) (*bcrv1.ProveMembersResponse, error) {
		scope, err := claim.ScopeFromProto(request.GetScope())
		if err != nil {
			return nil, err
		}
		blocks, err := s.parseBlocks(&scope, request, min(multiplex.MaxPartMembers, remainingCount))
		if err != nil {
			return nil, err
		}
		remainingCount -= index.SumCounts(blocks)
		provenMembers, err := s.prover.ProveOnCallersWorker(scope, blocks)
		return &bcrv1.ProveMembersResponse{ProvenMembers: provenMembers}, err
	}
	response := &bcrv1.BatchProveMembersResponse{}
	return response, s.runOnWorker(ctx, func() (err error) {
		response.Responses, response.Succeeded, err = serveBatch(request.GetRequests(), proveMembers)
		return err
	})
}
