package remote

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	downloadChunkSize = 2 << 20
	// listedEventBytes, reserved for each event of a listing, covers the search and the response.
	listedEventBytes = 30
)

type handler struct {
	reader  *index.Reader
	monitor *index.Monitor
}

// NewHandler returns the path and handler of an IndexService for reader. Its queries go through monitor, which must wrap reader.
func NewHandler(reader *index.Reader, monitor *index.Monitor, config admission.Config) (string, http.Handler) {
	return admission.NewGate(config).WrapService(bcrv1connect.NewIndexServiceHandler(&handler{reader, monitor}, httpserver.WithDefaults()))
}

// CountEvents runs on a worker, which bounds the requests whose filters are decoded at one time.
func (h *handler) CountEvents(ctx context.Context, request *bcrv1.CountEventsRequest) (response *bcrv1.CountEventsResponse, err error) {
	err = admission.RunBlockingTask(ctx, func(_ func() error, suspend admission.Suspender) error {
		response, err = h.countBatch(ctx, request, suspend)
		return err
	})
	return response, err
}

func (h *handler) countBatch(ctx context.Context, request *bcrv1.CountEventsRequest, suspend admission.Suspender) (*bcrv1.CountEventsResponse, error) {
	scopes, err := decodeBatch(request)
	if err != nil {
		return nil, err
	}
	results := make([]index.CountResult, len(scopes))
	countEvents := func() { h.monitor.CountEvents(index.WithSharedCounts(ctx), scopes, results) }
	if forwarder, canForward := h.monitor.Index.(Forwarder); !canForward || !forwarder.IsForwarded(scopes) {
		countEvents()
	} else if err := suspend(countEvents); err != nil {
		return nil, err
	}
	response := &bcrv1.CountEventsResponse{Counts: make([]uint64, len(results)), AttestorEpoch: math.MaxUint64}
	for i, result := range results {
		response.Counts[i] = result.Count
		if result.Err == nil {
			response.AttestorEpoch = min(response.AttestorEpoch, result.AttestorEpoch)
			if response.Checkpoint == nil && result.Checkpoint != nil {
				response.Checkpoint = result.Checkpoint.ToProto()
			}
		} else {
			failure := apierror.From(result.Err)
			response.Errors = append(response.Errors,
				&bcrv1.CountError{ScopeIndex: uint32(i), Reason: failure.Reason, Message: failure.Message})
		}
	}
	return response, nil
}

func (h *handler) ListHeights(ctx context.Context, request *bcrv1.ListHeightsRequest) (*bcrv1.ListHeightsResponse, error) {
	if request.GetEventLimit() > claim.MaxMembers+1 {
		if err := admission.ReserveResponse(ctx, int(min(request.GetEventLimit(), index.MaxListedEvents))*listedEventBytes); err != nil {
			return nil, err
		}
	}
	scope, err := admission.ParseOnWorker(ctx, claim.ScopeFromProto, request.GetScope())
	if err != nil {
		return nil, err
	}
	blocks, err := h.monitor.ListHeights(ctx, scope, index.Limit{EventCount: request.GetEventLimit(), Latest: request.GetLatest()})
	if err != nil {
		return nil, err
	}
	heights, counts := index.SplitHeightCounts(blocks)
	return &bcrv1.ListHeightsResponse{Heights: heights, Counts: counts}, nil
}

func (h *handler) GetCoverage(context.Context, *bcrv1.GetCoverageRequest) (*bcrv1.GetCoverageResponse, error) {
	coverage, err := h.reader.GetCoverageWithDigests()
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
	for i, info := range coverage.Segments {
		response.Segments = append(response.Segments, &bcrv1.IndexSegment{
			Name:       info.Name,
			Heights:    &bcrv1.HeightRange{FromHeight: info.From, ThroughHeight: info.Through},
			Size:       info.Size,
			EventCount: info.EventCount,
		})
		if info.Digest != (common.Hash{}) {
			response.Segments[i].Digest = info.Digest.Hex()
		}
	}
	return response
}

func (h *handler) DownloadSegment(
	_ context.Context, request *bcrv1.DownloadSegmentRequest, stream *connect.ServerStream[bcrv1.DownloadSegmentResponse],
) error {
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
