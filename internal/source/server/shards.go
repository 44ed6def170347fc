package server

import (
	"cmp"
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// shardService implements ShardService. Anyone may call it, so it checks requests as SourceService does.
type shardService struct{ *service }

// parseRange returns an error unless message names heights of one stripe that this shard owns.
func (s shardService) parseRange(message *bcrv1.StripeRange) (index.HeightRange, error) {
	identity, layout := s.source.Headers.Source(), s.source.Headers.GetLayout()
	heights := index.HeightRange{From: message.GetFromHeight(), Through: message.GetThroughHeight()}
	if err := cmp.Or(identity.CheckID(common.BytesToHash(message.GetSourceId())), identity.CheckHeight(heights.From, heights.Through)); err != nil {
		return heights, err
	}
	if message.GetShardCount() != layout.ShardCount || message.GetStripeLength() != layout.Length || heights.Through >= layout.GetEnd(heights.From) {
		return heights, apierror.New(apierror.FailedPrecondition, "the request is for %s of %d shards with stripes of %d blocks, but this is %s",
			heights, message.GetShardCount(), message.GetStripeLength(), layout)
	}
	return heights, s.checkOwned(heights.From)
}

func (s shardService) checkOwned(height uint64) error {
	if layout := s.source.Headers.GetLayout(); !layout.IsOwned(height) {
		return apierror.New(apierror.FailedPrecondition, "block %d belongs to shard %d, but this is %s: list the peers in order", height, layout.SelectOwner(height), layout)
	}
	return nil
}

// parseAttestedRange is parseRange for a call that returns events.
func (s shardService) parseAttestedRange(message *bcrv1.StripeRange) (index.HeightRange, error) {
	heights, err := s.parseRange(message)
	return heights, cmp.Or(err, s.source.CheckAttested(heights.Through))
}

func (s shardService) GetStripe(ctx context.Context, request *bcrv1.GetStripeRequest) (*bcrv1.GetStripeResponse, error) {
	heights, err := s.parseRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	response := &bcrv1.GetStripeResponse{}
	return response, s.runOnWorker(ctx, func() error {
		stripe, err := s.source.GetStripe(ctx, s.source.Headers.GetLayout().GetStart(heights.From))
		if err == nil {
			response.Summary = stripe.EncodeSummary()
		}
		return err
	})
}

func (s shardService) GetRuns(ctx context.Context, request *bcrv1.GetRunsRequest) (*bcrv1.GetRunsResponse, error) {
	heights, err := s.parseRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	if shardCount := request.GetRange().GetShardCount(); request.GetShardIndex() >= shardCount {
		return nil, apierror.New(apierror.InvalidArgument, "shard_index is %d; expected less than %d", request.GetShardIndex(), shardCount)
	}
	runs, err := s.source.TakeRuns(ctx, request.GetShardIndex(), heights, common.BytesToHash(request.GetStripeRoot()))
	return &bcrv1.GetRunsResponse{Runs: runs}, err
}

func (s shardService) ReadHeaders(_ context.Context, request *bcrv1.ReadHeadersRequest) (*bcrv1.ReadHeadersResponse, error) {
	heights, err := s.parseRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	headers, err := s.source.Headers.ReadHeaders(heights.From, heights.Through)
	if err != nil {
		return nil, err
	}
	return &bcrv1.ReadHeadersResponse{Headers: headerlog.EncodeHeaders(headers)}, nil
}

func (s shardService) ReadBlock(_ context.Context, request *bcrv1.ReadBlockRequest) (*bcrv1.ReadBlockResponse, error) {
	heights, err := s.parseAttestedRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	var block ledger.Block
	if err := s.source.Chain.ReadBlock(heights.From, &block); err != nil {
		return nil, err
	}
	return &bcrv1.ReadBlockResponse{Block: block.AppendPacked(nil)}, nil
}

func (s shardService) ReadBlocks(ctx context.Context, request *bcrv1.ReadBlocksRequest) (*bcrv1.ReadBlocksResponse, error) {
	heights, err := s.parseAttestedRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	blocks, err := s.packHeldBlocks(ctx, heights.From, heights.Through)
	return &bcrv1.ReadBlocksResponse{Blocks: blocks}, err
}
