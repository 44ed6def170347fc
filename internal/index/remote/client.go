package remote

import (
	"cmp"
	"context"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/responselimit"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// maxResponseBytes is above the size of a listing of index.MaxListedEvents blocks.
const maxResponseBytes = 16 << 20

// maxDownloadMessageBytes fits a chunk of a segment. It also bounds the JSON that ends the stream.
const maxDownloadMessageBytes = downloadChunkSize + 1<<10

// downloadStallTimeout bounds the wait for the coverage, and for each message of a segment.
const downloadStallTimeout = time.Minute

// Client is an index.Index and an index.Peer on one IndexService. It makes one attempt for each call.
type Client struct {
	url                string
	service, downloads bcrv1connect.IndexServiceClient
}

// NewClient returns a client of the index at url, without connecting.
func NewClient(httpClient connect.HTTPClient, url string) *Client {
	options := connect.WithClientOptions(client.WithDefaults(), connect.WithCodec(protosize.Responses))
	limited := responselimit.NewClient(httpClient, map[string]int64{"CountEvents": maxResponseBytes, "ListHeights": maxResponseBytes, "GetCoverage": maxResponseBytes})
	return &Client{
		url: url, service: bcrv1connect.NewIndexServiceClient(limited, url, options),
		downloads: bcrv1connect.NewIndexServiceClient(httpClient, url, options, connect.WithReadMaxBytes(maxDownloadMessageBytes)),
	}
}

func (c *Client) newMalformedError(response string) error {
	return apierror.New(apierror.Unavailable, "the index at %s sent a malformed %s", c.url, response)
}

// CountEvents implements index.Index, with as many requests as the batch limits require.
func (c *Client) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	for len(scopes) > 0 {
		if err := index.CheckScope(&scopes[0]); err != nil {
			results[0] = index.CountResult{Err: err}
			scopes, results = scopes[1:], results[1:]
			continue
		}
		request, scopeCount := encodeBatch(scopes)
		if err := c.countBatch(ctx, request, results[:scopeCount]); err != nil {
			for i := range scopes {
				results[i] = index.CountResult{Err: err}
			}
			return
		}
		scopes, results = scopes[scopeCount:], results[scopeCount:]
	}
}

func (c *Client) countBatch(ctx context.Context, request *bcrv1.CountEventsRequest, results []index.CountResult) error {
	response, err := c.service.CountEvents(ctx, request)
	if err != nil {
		return err
	}
	if len(response.GetCounts()) != len(results) {
		return c.newMalformedError("list of counts")
	}
	var checkpoint *ledger.Checkpoint
	if response.GetCheckpoint() != nil {
		parsed, err := ledger.CheckpointFromProto(response.GetCheckpoint())
		if err != nil {
			return c.newMalformedError("checkpoint")
		}
		checkpoint = &parsed
	}
	for i, count := range response.GetCounts() {
		results[i] = index.CountResult{Count: count, AttestorEpoch: response.GetAttestorEpoch(), Checkpoint: checkpoint}
	}
	for _, failure := range response.GetErrors() {
		if failure.GetScopeIndex() >= uint32(len(results)) {
			return c.newMalformedError("list of errors")
		}
		results[failure.GetScopeIndex()] = index.CountResult{Err: apierror.New(failure.GetReason(), "%s", failure.GetMessage())}
	}
	return nil
}

// ListHeights implements index.Index.
func (c *Client) ListHeights(ctx context.Context, scope claim.Scope, limit index.Limit) ([]index.HeightCount, error) {
	if err := index.CheckScope(&scope); err != nil {
		return nil, err
	}
	response, err := c.service.ListHeights(ctx,
		&bcrv1.ListHeightsRequest{Scope: scope.ToEncodedProto(), EventLimit: limit.EventCount, Latest: limit.Latest})
	if err != nil {
		return nil, err
	}
	blocks, isValid := index.JoinHeightCounts(&scope, response.GetHeights(), response.GetCounts())
	if !isValid {
		return nil, c.newMalformedError("list of heights")
	}
	return blocks, nil
}

// GetCoverage implements index.Peer.
func (c *Client) GetCoverage(ctx context.Context) (index.Coverage, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadStallTimeout)
	defer cancel()
	response, err := c.service.GetCoverage(ctx, &bcrv1.GetCoverageRequest{})
	if err != nil {
		return index.Coverage{}, err
	}
	coverage := index.Coverage{Shard: index.Shard{Index: response.GetShardIndex(), Count: response.GetShardCount()}}
	for _, segment := range response.GetSegments() {
		coverage.Segments = append(coverage.Segments, index.SegmentInfo{
			HeightRange: index.HeightRange{From: segment.GetHeights().GetFromHeight(), Through: segment.GetHeights().GetThroughHeight()},
			Name:        segment.GetName(),
			Size:        segment.GetSize(),
			EventCount:  segment.GetEventCount(),
			Digest:      common.HexToHash(segment.GetDigest()), // A missing or malformed digest matches no segment.
		})
	}
	coverage.AttestorEpoch = response.GetAttestorEpoch()
	coverage.SourceID, err = hexfield.ParseHash("source_id", response.GetSourceId())
	return coverage, err
}

// CopySegment implements index.Peer.
func (c *Client) CopySegment(ctx context.Context, info index.SegmentInfo, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(downloadStallTimeout, func() {
		cancel(apierror.New(apierror.Unavailable, "the index at %s sent no data for %v", c.url, downloadStallTimeout))
	})
	defer stallTimer.Stop()
	if err := c.receiveSegment(ctx, info, output, stallTimer); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (c *Client) receiveSegment(ctx context.Context, info index.SegmentInfo, output io.Writer, stallTimer *time.Timer) error {
	stream, err := c.downloads.DownloadSegment(ctx, &bcrv1.DownloadSegmentRequest{Name: info.Name})
	if err != nil {
		return err
	}
	defer stream.Close()
	for size := uint64(0); stream.Receive(); {
		if size += uint64(len(stream.Msg().GetData())); size > info.Size {
			return c.newMalformedError("segment, which exceeds its listed size")
		}
		if _, err := output.Write(stream.Msg().GetData()); err != nil {
			return err
		}
		stallTimer.Reset(downloadStallTimeout)
	}
	if refusal := connecterror.Decode(stream.Err()); refusal != nil {
		return refusal
	}
	return stream.Err()
}
