package remote

import (
	"context"
	"fmt"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// bindCheckpoint returns nil once the blocks of writer are of the chain of b.Checkpoint.
//
// An empty index takes the checkpoint's attestor epoch. One with blocks keeps its epoch, because it may have been
// downloaded, and then nothing shows that its first blocks are of the same chain.
func (b *AttestedBlocks) bindCheckpoint(ctx context.Context, writer *index.Writer) error {
	coverage, err := writer.GetCoverage(ctx)
	if err != nil {
		return err
	}
	if len(coverage.Segments) == 0 {
		return b.bindEmptyIndex(writer)
	}
	bound, epoch := writer.GetCheckpoint(), b.Checkpoint.AttestorEpoch
	switch err := index.CheckAttestorEpoch(coverage.AttestorEpoch, epoch); {
	case err != nil:
		return err
	case bound == nil || *bound == b.Checkpoint:
		return writer.SetCheckpoint(b.Checkpoint)
	case epoch < bound.AttestorEpoch:
		return index.CheckAttestorEpoch(bound.AttestorEpoch, epoch)
	case epoch == bound.AttestorEpoch && b.Checkpoint.Height < writer.NextHeight():
		return nil // The checkpoint adds no block.
	}
	switch isSameChain, err := b.compareCheckpoint(ctx, *bound); {
	case err != nil:
		return fmt.Errorf("compare checkpoint %d with the index's checkpoint %d: %w", b.Checkpoint.Height, bound.Height, err)
	case isSameChain && b.Checkpoint.Height < bound.Height:
		return nil
	case isSameChain:
		return writer.SetCheckpoint(b.Checkpoint)
	case epoch == bound.AttestorEpoch:
		return apierror.New(apierror.CheckpointMismatch, "checkpoint %d is of another chain than the index's checkpoint %d, and the attestors of epoch %d signed both",
			b.Checkpoint.Height, bound.Height, epoch)
	}
	if err := writer.DiscardBlocks(fmt.Sprintf("the attestors of epoch %d sign another chain", epoch)); err != nil {
		return err
	}
	return b.bindEmptyIndex(writer)
}

func (b *AttestedBlocks) bindEmptyIndex(writer *index.Writer) error {
	if err := writer.SetAttestorEpoch(b.Checkpoint.AttestorEpoch); err != nil {
		return err
	}
	return writer.SetCheckpoint(b.Checkpoint)
}

// compareCheckpoint reports whether the lower one of b.Checkpoint and other is a prefix of the higher one.
func (b *AttestedBlocks) compareCheckpoint(ctx context.Context, other ledger.Checkpoint) (isSameChain bool, err error) {
	lower, higher := other, b
	if other.Height > b.Checkpoint.Height { // Perhaps no source has that height, so the call gets no retries.
		lower, higher = b.Checkpoint, &AttestedBlocks{upstream: b.upstream, Checkpoint: other}
	}
	isSameChain, _, err = callWithRetries(ctx, higher, 0, func(ctx context.Context, source client.Source) (bool, error) {
		request := &bcrv1.GetHeadersRequest{FromHeight: lower.Height, ThroughHeight: lower.Height, CheckpointHeight: higher.Checkpoint.Height}
		response, err := source.GetHeaders(ctx, request)
		if err != nil {
			return false, err
		}
		return b.upstream.Source.IsPrefix(lower, higher.Checkpoint, response.GetChunk())
	})
	return isSameChain, err
}
