package api

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxBlockTimeHeights = 256

// GetBlockTimes implements RegistryService.
func (s *readService) GetBlockTimes(ctx context.Context, request *bcrv1.GetBlockTimesRequest) (*bcrv1.GetBlockTimesResponse, error) {
	heights, firstHeight := request.GetHeights(), s.config.Genesis.Source.FirstHeight
	if len(heights) == 0 || len(heights) > maxBlockTimeHeights {
		return nil, apierror.New(apierror.InvalidArgument, "heights has %d entries; expected 1 to %d", len(heights), maxBlockTimeHeights)
	}
	if lowest := slices.Min(heights); lowest < firstHeight {
		return nil, apierror.New(apierror.InvalidArgument, "height %d is below the source's first height %d", lowest, firstHeight)
	}
	headers, err := s.config.Headers.WaitForHeight(ctx, slices.Max(heights))
	if err != nil {
		return nil, err
	}
	commitIndex, err := readLocal(s.backend, func(view *registry.View) (registry.CommitIndex, error) {
		return view.CommitIndex(), headers.CheckUnfreezeCount(len(view.LastGoodHeights()))
	})
	if err != nil {
		return nil, err
	}
	response := &bcrv1.GetBlockTimesResponse{CommitIndex: uint64(commitIndex), Timestamps: make([]uint64, len(heights))}
	for i, height := range heights {
		if response.Timestamps[i], err = headers.GetTimestamp(height); err != nil {
			return nil, err
		}
	}
	if request.SearchTimestamp == nil {
		return response, nil
	}
	blockCount := int(slices.Max(heights) - firstHeight + 1)
	index := sort.Search(blockCount, func(i int) bool {
		timestamp, readErr := headers.GetTimestamp(firstHeight + uint64(i))
		err = cmp.Or(err, readErr)
		return timestamp >= request.GetSearchTimestamp()
	})
	if index < blockCount {
		response.FoundHeight = new(firstHeight + uint64(index))
	}
	return response, err
}

// loadEvaluatedBlockTimes implements verdict.BlockTimesLoader. It releases the evaluation's worker while it waits for the header.
func (s *readService) loadEvaluatedBlockTimes(ctx context.Context, view *registry.View, height uint64) (verdict.BlockTimes, error) {
	headers, err := s.config.Headers.GetViewWithHeight(height)
	if err != nil {
		refusal := ctx.Value(suspenderKey{}).(admission.Suspender)(func() { headers, err = s.config.Headers.WaitForHeight(ctx, height) })
		if err := cmp.Or(refusal, err); err != nil {
			return nil, err
		}
	}
	return headers, headers.CheckUnfreezeCount(len(view.LastGoodHeights()))
}
