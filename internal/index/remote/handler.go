package remote

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// Each kind of call has its own concurrency limit, so that listings and downloads never displace a watcher's counts.
const (
	maxConcurrentCounts   = 1024
	maxConcurrentListings = 64
	// A listing of more events than a claim needs is large, and takes up to about 60 MiB.
	maxConcurrentLargeListings = 4
	maxConcurrentDownloads     = 16
	downloadChunkSize          = 2 << 20
)

type handler struct {
	reader                                     *index.Reader
	counts, listings, largeListings, downloads *semaphore.Weighted
}

// NewHandler returns the path and handler of an IndexService for reader.
func NewHandler(reader *index.Reader) (string, http.Handler) {
	path, methods := bcrv1connect.NewIndexServiceHandler(&handler{
		reader:        reader,
		counts:        semaphore.NewWeighted(maxConcurrentCounts),
		listings:      semaphore.NewWeighted(maxConcurrentListings),
		largeListings: semaphore.NewWeighted(maxConcurrentLargeListings),
		downloads:     semaphore.NewWeighted(maxConcurrentDownloads),
	}, httpserver.WithDefaults(maxRequestBytes), httpserver.WithBudget())
	mux := http.NewServeMux()
	mux.Handle(bcrv1connect.IndexServiceCountEventsProcedure, httpserver.NewBudget(maxRequestBytes).Wrap(methods))
	mux.Handle(path, httpserver.NewBudget(maxRequestBytes).Wrap(methods))
	return path, mux
}

func newOverloadError(limit int, calls string) error {
	return apierror.New(apierror.Overloaded, "the index is at its limit of %d concurrent %s", limit, calls)
}

func (h *handler) CountEvents(ctx context.Context, request *bcrv1.CountEventsRequest) (*bcrv1.CountEventsResponse, error) {
	if !h.counts.TryAcquire(1) {
		return nil, newOverloadError(maxConcurrentCounts, "batches")
	}
	defer h.counts.Release(1)
	scopes, err := decodeBatch(request)
	if err != nil {
		return nil, err
	}
	results := make([]index.CountResult, len(scopes))
	h.reader.CountEvents(ctx, scopes, results)
	response := &bcrv1.CountEventsResponse{Counts: make([]uint64, len(results)), AttestorEpoch: math.MaxUint64}
	for i, result := range results {
		response.Counts[i] = result.Count
		if result.Err == nil {
			response.AttestorEpoch = min(response.AttestorEpoch, result.AttestorEpoch)
		} else {
			failure := apierror.From(result.Err)
			response.Errors = append(response.Errors,
				&bcrv1.CountError{ScopeIndex: uint32(i), Reason: failure.Reason, Message: failure.Message})
		}
	}
	return response, nil
}

func (h *handler) ListHeights(ctx context.Context, request *bcrv1.ListHeightsRequest) (*bcrv1.ListHeightsResponse, error) {
	if !h.listings.TryAcquire(1) {
		return nil, newOverloadError(maxConcurrentListings, "listings")
	}
	defer h.listings.Release(1)
	if request.GetEventLimit() > claim.MaxMembers+1 {
		if !h.largeListings.TryAcquire(1) {
			return nil, newOverloadError(maxConcurrentLargeListings, "large listings")
		}
		defer h.largeListings.Release(1)
	}
	scope, err := claim.ScopeFromProto(request.GetScope())
	if err != nil {
		return nil, err
	}
	blocks, err := h.reader.ListHeights(ctx, scope, index.Limit{EventCount: request.GetEventLimit(), Latest: request.GetLatest()})
	if err != nil {
		return nil, err
	}
	response := &bcrv1.ListHeightsResponse{Heights: make([]uint64, len(blocks)), Counts: make([]uint32, len(blocks))}
	for i, block := range blocks {
		response.Heights[i], response.Counts[i] = block.Height, block.Count
	}
	return response, nil
}

func (h *handler) GetCoverage(ctx context.Context, _ *bcrv1.GetCoverageRequest) (*bcrv1.GetCoverageResponse, error) {
	coverage, err := h.reader.GetCoverage(ctx)
	if err != nil {
		return nil, err
	}
	return CoverageToProto(coverage), nil
}

// CoverageToProto returns the API form of coverage.
func CoverageToProto(coverage index.Coverage) *bcrv1.GetCoverageResponse {
	response := &bcrv1.GetCoverageResponse{
		SourceId: coverage.SourceID.Hex(), ShardIndex: coverage.Shard.Index, ShardCount: coverage.Shard.Count,
		AttestorEpoch: coverage.AttestorEpoch,
	}
	for _, info := range coverage.Segments {
		response.Segments = append(response.Segments, &bcrv1.IndexSegment{
			Name:       info.Name,
			Heights:    &bcrv1.HeightRange{FromHeight: info.From, ThroughHeight: info.Through},
			Size:       info.Size,
			EventCount: info.EventCount,
		})
	}
	return response
}

func (h *handler) DownloadSegment(
	_ context.Context, request *bcrv1.DownloadSegmentRequest, stream *connect.ServerStream[bcrv1.DownloadSegmentResponse],
) error {
	if !h.downloads.TryAcquire(1) {
		return newOverloadError(maxConcurrentDownloads, "downloads")
	}
	defer h.downloads.Release(1)
	file, err := h.reader.OpenSegmentFile(request.GetName())
	if err != nil {
		return err
	}
	defer file.Close()
	for chunk := make([]byte, downloadChunkSize); ; {
		length, err := file.Read(chunk)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := stream.Send(&bcrv1.DownloadSegmentResponse{Data: chunk[:length]}); err != nil {
			return err
		}
	}
}
