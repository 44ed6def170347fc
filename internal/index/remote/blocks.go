package remote

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	sourceCallTimeout = time.Minute
	// A retryable failure of a bulk call is retried bulkRetryCount times, for about 50 s in total.
	bulkRetryCount = 10
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = 30 * time.Second
	// sampledBlockCount is the number of blocks from which the size of a build is estimated.
	sampledBlockCount = 256
)

// Upstream is an untrusted source node, with what is needed to verify its blocks.
type Upstream struct {
	Service bcrv1connect.SourceServiceClient
	Source  ledger.Source
	// GetAttestors returns the trusted attestor set with which to verify a checkpoint that names epoch.
	GetAttestors func(ctx context.Context, epoch uint64) (ledger.AttestorSet, error)
}

// AttestedBlocks are the blocks of an Upstream under one verified checkpoint.
type AttestedBlocks struct {
	upstream   *Upstream
	Checkpoint ledger.Checkpoint
	// retryCount is the maximum number of retries of a failed call.
	retryCount int
}

// NewAttestedBlocks returns the blocks of service under a checkpoint that the caller trusts. Their calls are not
// retried, so that the caller can fail over.
func NewAttestedBlocks(service bcrv1connect.SourceServiceClient, source ledger.Source, checkpoint ledger.Checkpoint) *AttestedBlocks {
	return &AttestedBlocks{upstream: &Upstream{Service: service, Source: source}, Checkpoint: checkpoint}
}

// FetchCheckpoint returns the blocks under the node's latest checkpoint, once the threshold has attested it.
func (u *Upstream) FetchCheckpoint(ctx context.Context) (*AttestedBlocks, error) {
	signed, err := u.fetchUnverifiedCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	return u.verifyCheckpoint(ctx, signed)
}

func (u *Upstream) fetchUnverifiedCheckpoint(ctx context.Context) (ledger.SignedCheckpoint, error) {
	response, err := callOnce(ctx, u.Service.GetSource, &bcrv1.GetSourceRequest{})
	if err != nil {
		return ledger.SignedCheckpoint{}, err
	}
	if response.GetCheckpoint() == nil {
		return ledger.SignedCheckpoint{}, apierror.New(apierror.Unavailable, "the source has no attested checkpoint yet")
	}
	return ledger.SignedCheckpointFromProto(response.GetCheckpoint())
}

func (u *Upstream) verifyCheckpoint(ctx context.Context, signed ledger.SignedCheckpoint) (*AttestedBlocks, error) {
	attestors, err := u.GetAttestors(ctx, signed.AttestorEpoch)
	if err == nil {
		err = attestors.VerifyCheckpoint(u.Source.ID, signed)
	}
	if err != nil {
		return nil, fmt.Errorf("verify the source's checkpoint: %w", err)
	}
	return &AttestedBlocks{upstream: u, Checkpoint: signed.Checkpoint, retryCount: bulkRetryCount}, nil
}

// ScanBlocks is an index.ScanFunc. It fails at the first block that differs from its attested header.
func (b *AttestedBlocks) ScanBlocks(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
	headers, err := b.fetchHeaders(ctx, from, through)
	if err != nil {
		return fmt.Errorf("fetch the headers of heights %d to %d: %w", from, through, err)
	}
	var block ledger.Block
	for len(headers) > 0 {
		request := &bcrv1.GetBlocksRequest{FromHeight: headers[0].Height, ThroughHeight: through}
		response, err := callWithRetries(ctx, b.retryCount, b.upstream.Service.GetBlocks, request)
		if err != nil {
			return fmt.Errorf("fetch block %d: %w", headers[0].Height, err)
		}
		if count := len(response.GetBlocks()); count == 0 || count > len(headers) {
			return fmt.Errorf("the source sent %d blocks for heights %d to %d", count, headers[0].Height, through)
		}
		for _, packed := range response.GetBlocks() {
			if block.Decode(packed) != nil || block.Header(b.upstream.Source.ID) != headers[0] {
				return apierror.New(apierror.InvalidProof, "the source's block %d does not match its attested header", headers[0].Height)
			}
			if err := visit(&block); err != nil {
				return err
			}
			headers = headers[1:]
		}
	}
	return nil
}

func (b *AttestedBlocks) fetchHeaders(ctx context.Context, from, through uint64) ([]ledger.Header, error) {
	request := &bcrv1.GetHeadersRequest{FromHeight: from, ThroughHeight: through, CheckpointHeight: b.Checkpoint.Height}
	response, err := callWithRetries(ctx, b.retryCount, b.upstream.Service.GetHeaders, request)
	if err != nil {
		return nil, err
	}
	headers, err := b.upstream.Source.VerifyHeaderChunk(b.Checkpoint, response.GetChunk())
	if err != nil {
		return nil, err
	}
	if first, last := headers[0].Height, headers[len(headers)-1].Height; first != from || last != through {
		return nil, apierror.New(apierror.InvalidProof, "the source sent heights %d to %d", first, last)
	}
	return headers, nil
}

// BuildIndex indexes the blocks that writer lacks. If they are most of the source, it first checks the free disk.
func (b *AttestedBlocks) BuildIndex(ctx context.Context, writer *index.Writer, onProgress func(index.Progress)) error {
	if err := b.bindAttestorEpoch(ctx, writer); err != nil {
		return err
	}
	if writer.NextHeight() <= (b.upstream.Source.FirstHeight+b.Checkpoint.Height)/2 {
		eventCount, err := b.estimateEventCount(ctx)
		if err := cmp.Or(err, writer.CheckFreeDisk(eventCount)); err != nil {
			return err
		}
	}
	return writer.ExtendIndex(ctx, b.Checkpoint.Height, b.ScanBlocks, onProgress)
}

// bindAttestorEpoch gives an empty index the checkpoint's epoch. An index with blocks keeps its epoch, because nothing
// shows that a later checkpoint is of the same chain.
func (b *AttestedBlocks) bindAttestorEpoch(ctx context.Context, writer *index.Writer) error {
	coverage, err := writer.GetCoverage(ctx)
	if err != nil {
		return err
	}
	if len(coverage.Segments) == 0 {
		return writer.SetAttestorEpoch(b.Checkpoint.AttestorEpoch)
	}
	return index.CheckAttestorEpoch(coverage.AttestorEpoch, b.Checkpoint.AttestorEpoch)
}

// estimateEventCount extrapolates the number of events under the checkpoint from evenly spaced blocks.
func (b *AttestedBlocks) estimateEventCount(ctx context.Context) (eventCount uint64, err error) {
	stride := (b.Checkpoint.Height-b.upstream.Source.FirstHeight)/sampledBlockCount + 1
	for height := b.upstream.Source.FirstHeight; height <= b.Checkpoint.Height && err == nil; height += stride {
		err = b.ScanBlocks(ctx, height, height, func(block *ledger.Block) error {
			eventCount += uint64(len(block.Events)) * stride
			return nil
		})
	}
	return eventCount, err
}

func callOnce[Request, Response any](
	ctx context.Context, method func(context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	return method(ctx, request)
}

// callWithRetries lets a long build outlast an overloaded or restarting source.
func callWithRetries[Request, Response any](
	ctx context.Context, retryCount int, method func(context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	for backoff := (wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; retryCount-- {
		response, err := callOnce(ctx, method, request)
		if !apierror.IsRetryable(err) || retryCount == 0 || backoff.Sleep(ctx) != nil {
			return response, err
		}
	}
}
