package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// monitoredService makes the source unready from the time that a request meets a damaged block or header until that
// request succeeds.
type monitoredService struct{ *service }

func monitorCall[Request proto.Message, Response any](
	ctx context.Context, monitor *index.Monitor, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	response, err := method(ctx, request)
	if err != nil && apierror.ReasonOf(err) == apierror.StorageFailure {
		failed := proto.CloneOf(request)
		monitor.RecordFailure(func(ctx context.Context) error {
			_, err := method(ctx, proto.CloneOf(failed)) // A method may modify its request.
			return err
		})
	}
	return response, err
}

func (s monitoredService) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	return monitorCall(ctx, s.monitor, s.service.PrepareClaim, request)
}

func (s monitoredService) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	return monitorCall(ctx, s.monitor, s.service.GetHeaders, request)
}

func (s monitoredService) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	return monitorCall(ctx, s.monitor, s.service.GetBlocks, request)
}

func (s monitoredService) ProveEvents(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	return monitorCall(ctx, s.monitor, s.service.ProveEvents, request)
}

func (s monitoredService) FindOmissions(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	return monitorCall(ctx, s.monitor, s.service.FindOmissions, request)
}

// monitoredShardService is monitoredService for a shard. ProveMembers is left out, because its caller supplies the counts.
type monitoredShardService struct{ shardService }

func (s monitoredShardService) ReadHeaders(ctx context.Context, request *bcrv1.ReadHeadersRequest) (*bcrv1.ReadHeadersResponse, error) {
	return monitorCall(ctx, s.monitor, s.shardService.ReadHeaders, request)
}

func (s monitoredShardService) ReadBlock(ctx context.Context, request *bcrv1.ReadBlockRequest) (*bcrv1.ReadBlockResponse, error) {
	return monitorCall(ctx, s.monitor, s.shardService.ReadBlock, request)
}

func (s monitoredShardService) ReadBlocks(ctx context.Context, request *bcrv1.ReadBlocksRequest) (*bcrv1.ReadBlocksResponse, error) {
	return monitorCall(ctx, s.monitor, s.shardService.ReadBlocks, request)
}
