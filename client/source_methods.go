package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func callMethod[Request, Response any](
	ctx context.Context, set *SourceSet, blockCount uint64, method func(Source, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	response, _, err := CallSources(ctx, set, blockCount, func(ctx context.Context, source Source) (*Response, error) { return method(source, ctx, request) })
	return response, err
}

// GetSource implements SourceService.
func (s *SourceSet) GetSource(ctx context.Context, request *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return callMethod(ctx, s, 0, Source.GetSource, request)
}

// GetHeaders implements SourceService.
func (s *SourceSet) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	return callMethod(ctx, s, request.GetThroughHeight()-request.GetFromHeight(), Source.GetHeaders, request)
}

// GetBlocks implements SourceService.
func (s *SourceSet) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	return callMethod(ctx, s, request.GetThroughHeight()-request.GetFromHeight(), Source.GetBlocks, request)
}

// PrepareClaim implements SourceService.
func (s *SourceSet) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	var subject *common.Address
	if text := request.GetClaim().GetScope().GetSubject(); text != "" {
		subject = new(common.HexToAddress(text)) // Any source refuses a malformed one.
	}
	response, _, err := s.prepareInParts(ctx, request, func(request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, Source, error) {
		return CallSources(ctx, s.selectClaimSources(subject), searchBlockCount, func(ctx context.Context, source Source) (*bcrv1.PrepareClaimResponse, error) {
			return source.PrepareClaim(ctx, request)
		})
	})
	return response, err
}

// BatchPrepareClaims implements SourceService.
func (s *SourceSet) BatchPrepareClaims(ctx context.Context, request *bcrv1.BatchPrepareClaimsRequest) (*bcrv1.BatchPrepareClaimsResponse, error) {
	return callMethod(ctx, s, searchBlockCount, Source.BatchPrepareClaims, request)
}

// ProveEvents implements SourceService.
func (s *SourceSet) ProveEvents(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	return callMethod(ctx, s, 1, Source.ProveEvents, request)
}

// BatchProveEvents implements SourceService.
func (s *SourceSet) BatchProveEvents(ctx context.Context, request *bcrv1.BatchProveEventsRequest) (*bcrv1.BatchProveEventsResponse, error) {
	return callMethod(ctx, s, uint64(len(request.GetRequests())), Source.BatchProveEvents, request)
}

// FindOmissions implements SourceService.
func (s *SourceSet) FindOmissions(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	return callMethod(ctx, s, searchBlockCount, Source.FindOmissions, request)
}

// ConfirmHead implements SourceService.
func (s *SourceSet) ConfirmHead(ctx context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	return callMethod(ctx, s, searchBlockCount, Source.ConfirmHead, request)
}
