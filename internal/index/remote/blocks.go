package remote

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	checkpointTimeout = 10 * time.Second
	sourceCallTimeout = time.Minute
	// otherCheckpointsTimeout is how long FetchCheckpoint waits for the other sources once it has a checkpoint.
	otherCheckpointsTimeout = time.Second
	// minFetchedBytes is below the size at which an honest source ends a response.
	minFetchedBytes = 1 << 20
	// A retryable failure of a bulk call is retried bulkRetryCount times, for about 50 s in total.
	bulkRetryCount = 10
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = 30 * time.Second
	// sampledBlockCount is the number of blocks from which the size of a build is estimated.
	sampledBlockCount = 256
	// minEstimatedBlocks is the shortest build that gets an estimate, which takes a round trip for each sample.
	minEstimatedBlocks = 16 * sampledBlockCount
)

// Upstream is a set of untrusted source nodes, with what is needed to verify their blocks.
type Upstream struct {
	Sources *client.SourceSet
	Source  ledger.Source
	// GetAttestors returns the trusted attestor set with which to verify a checkpoint that names epoch.
	GetAttestors func(ctx context.Context, epoch uint64) (ledger.AttestorSet, error)
	// HasRegistry means that GetAttestors returns only the current set, whose epoch a restore can lower.
	HasRegistry bool
	// GetRegistry reads the registry, or is nil.
	GetRegistry func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)

	// attestorsMutex serializes the calls of GetAttestors.
	attestorsMutex sync.Mutex
}

// AttestedBlocks are the blocks of an Upstream under one verified checkpoint.
type AttestedBlocks struct {
	upstream   *Upstream
	Checkpoint ledger.Checkpoint
	// attestors have signed Checkpoint, unless it is from NewAttestedBlocks.
	attestors ledger.AttestorSet
	// retryCount is the maximum number of retries of a failed call.
	retryCount int
}

// NewAttestedBlocks returns the blocks of service under a checkpoint that the caller trusts. A call that every
// source fails is not retried.
func NewAttestedBlocks(service bcrv1connect.SourceServiceClient, source ledger.Source, checkpoint ledger.Checkpoint) *AttestedBlocks {
	return &AttestedBlocks{upstream: &Upstream{Sources: client.AsSourceSet(service), Source: source}, Checkpoint: checkpoint}
}

// FetchCheckpoint returns the blocks under the highest checkpoint of the sources that the threshold has attested.
func (u *Upstream) FetchCheckpoint(ctx context.Context) (*AttestedBlocks, error) {
	highest, first, err := client.CallSources(ctx, u.Sources, 0, u.fetchSourceCheckpoint)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, otherCheckpointsTimeout)
	defer cancel()
	others := slices.DeleteFunc(u.Sources.ListSources(), func(source client.Source) bool { return source.Name == first.Name && source.URL == first.URL })
	results := make(chan *AttestedBlocks)
	for _, source := range others {
		go func() {
			blocks, _ := u.fetchSourceCheckpoint(ctx, source) // One working source suffices.
			results <- blocks
		}()
	}
	for range others {
		if blocks := <-results; blocks != nil && blocks.Checkpoint.Height > highest.Checkpoint.Height {
			highest = blocks
		}
	}
	return highest, nil
}

func (u *Upstream) fetchSourceCheckpoint(ctx context.Context, source client.Source) (*AttestedBlocks, error) {
	signed, err := fetchUnverifiedCheckpoint(ctx, source)
	if err != nil {
		return nil, err
	}
	return u.verifyCheckpoint(ctx, signed)
}

func fetchUnverifiedCheckpoint(ctx context.Context, source client.Source) (ledger.SignedCheckpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	response, err := source.GetSource(ctx, &bcrv1.GetSourceRequest{})
	if err != nil {
		return ledger.SignedCheckpoint{}, err
	}
	if response.GetCheckpoint() == nil {
		return ledger.SignedCheckpoint{}, apierror.New(apierror.Unavailable, "the source has no attested checkpoint yet")
	}
	return ledger.SignedCheckpointFromProto(response.GetCheckpoint())
}

func (u *Upstream) verifyCheckpoint(ctx context.Context, signed ledger.SignedCheckpoint) (*AttestedBlocks, error) {
	u.attestorsMutex.Lock()
	attestors, err := u.GetAttestors(ctx, signed.AttestorEpoch)
	u.attestorsMutex.Unlock()
	if err == nil {
		err = attestors.VerifyCheckpoint(u.Source.ID, signed)
	}
	if err != nil {
		return nil, fmt.Errorf("verify the source's checkpoint: %w", err)
	}
	return &AttestedBlocks{upstream: u, Checkpoint: signed.Checkpoint, attestors: attestors, retryCount: bulkRetryCount}, nil
}

// ScanBlocks is an index.ScanFunc. It visits only blocks that match their attested headers, and continues with another
// source after one that does not.
func (b *AttestedBlocks) ScanBlocks(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
	headers, _, err := callWithRetries(ctx, b, through-from, func(ctx context.Context, source client.Source) ([]ledger.Header, error) {
		return b.fetchHeaders(ctx, source, from, through)
	})
	if err != nil {
		return fmt.Errorf("fetch the headers of heights %d to %d: %w", from, through, err)
	}
	var block ledger.Block
	for len(headers) > 0 {
		blocks, _, err := callWithRetries(ctx, b, uint64(len(headers)), func(ctx context.Context, source client.Source) ([][]byte, error) {
			return fetchBlocks(ctx, source, headers)
		})
		if err != nil {
			return fmt.Errorf("fetch block %d: %w", headers[0].Height, err)
		}
		for _, packed := range blocks {
			if err := block.Decode(packed); err != nil {
				return err
			}
			if err := visit(&block); err != nil {
				return err
			}
			headers = headers[1:]
		}
	}
	return nil
}

// fetchBlocks returns the packed, verified blocks of a prefix of headers: all of them, or at least minFetchedBytes. So a
// source that sends few blocks at a time exceeds the hedge delay as a slow one does.
func fetchBlocks(ctx context.Context, source client.Source, headers []ledger.Header) (blocks [][]byte, _ error) {
	var block ledger.Block
	for size := 0; len(headers) > 0 && size < minFetchedBytes; {
		from, through := headers[0].Height, headers[len(headers)-1].Height
		response, err := source.GetBlocks(ctx, &bcrv1.GetBlocksRequest{FromHeight: from, ThroughHeight: through})
		if err != nil {
			return nil, err
		}
		if count := len(response.GetBlocks()); count == 0 || count > len(headers) {
			return nil, fmt.Errorf("the source sent %d blocks for heights %d to %d", count, from, through)
		}
		for _, packed := range response.GetBlocks() {
			if block.Decode(packed) != nil || block.Header(headers[0].SourceID) != headers[0] {
				return nil, apierror.New(apierror.InvalidProof, "the source's block %d does not match its attested header", headers[0].Height)
			}
			blocks, headers, size = append(blocks, packed), headers[1:], size+len(packed)
		}
	}
	return blocks, nil
}

func (b *AttestedBlocks) fetchHeaders(ctx context.Context, source client.Source, from, through uint64) ([]ledger.Header, error) {
	response, err := source.GetHeaders(ctx, &bcrv1.GetHeadersRequest{FromHeight: from, ThroughHeight: through, CheckpointHeight: b.Checkpoint.Height})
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

// BuildIndex indexes the blocks that writer lacks. If they are many, and most of the source, it first checks the free disk.
func (b *AttestedBlocks) BuildIndex(ctx context.Context, writer *index.Writer, onProgress func(index.Progress)) error {
	if err := b.bindCheckpoint(ctx, writer, onProgress); err != nil {
		return err
	}
	if next := writer.NextHeight(); next <= (b.upstream.Source.FirstHeight+b.Checkpoint.Height)/2 && next+minEstimatedBlocks <= b.Checkpoint.Height {
		eventCount, err := b.estimateEventCount(ctx)
		if err := cmp.Or(err, writer.CheckFreeDisk(eventCount)); err != nil {
			return err
		}
	}
	return writer.ExtendIndex(ctx, b.Checkpoint.Height, b.ScanBlocks, onProgress)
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

// callWithRetries is client.CallSources with retries, which let a long build outlast overloaded or restarting sources.
func callWithRetries[Result any](
	ctx context.Context, blocks *AttestedBlocks, blockCount uint64, call func(context.Context, client.Source) (Result, error),
) (Result, client.Source, error) {
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for retryCount := blocks.retryCount; ; retryCount-- {
		callCtx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
		result, source, err := client.CallSources(callCtx, blocks.upstream.Sources, blockCount, call)
		cancel()
		if !apierror.IsRetryable(err) || retryCount == 0 || backoff.Sleep(ctx) != nil {
			return result, source, err
		}
	}
}
