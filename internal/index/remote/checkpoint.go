package remote

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// bindCheckpoint returns nil once the blocks of writer are of the chain of b.Checkpoint.
//
// An empty index takes the checkpoint's attestor epoch. One with blocks never gets a later epoch, because it may have been
// downloaded, and then nothing shows that its first blocks are of the same chain.
func (b *AttestedBlocks) bindCheckpoint(ctx context.Context, writer *index.Writer, onProgress func(index.Progress)) error {
	coverage, err := writer.GetCoverage(ctx)
	if err != nil {
		return err
	}
	bound, epoch, latestEpoch := writer.GetCheckpoint(), b.Checkpoint.AttestorEpoch, coverage.AttestorEpoch
	// A segment that a read error hides from coverage may be of another chain. Only bound can rule that out.
	if openErr := writer.CheckSegmentsOpen(); openErr != nil && bound == nil {
		return openErr
	} else if openErr == nil && len(coverage.Segments) == 0 {
		return b.bindEmptyIndex(writer)
	}
	if bound != nil {
		latestEpoch = max(latestEpoch, bound.AttestorEpoch)
	}
	if err := cmp.Or(index.CheckAttestorEpoch(coverage.AttestorEpoch, epoch), index.CheckAttestorEpoch(latestEpoch, epoch)); err != nil && !b.upstream.HasRegistry {
		return err
	}
	isSameChain := epoch >= latestEpoch
	if bound != nil {
		if *bound == b.Checkpoint || epoch == bound.AttestorEpoch && b.Checkpoint.Height < writer.NextHeight() {
			return nil
		}
		if isSameChain, err = b.compareCheckpoint(ctx, *bound); err != nil && !b.isObsoleteAfterUnfreeze(ctx, *bound) {
			return fmt.Errorf("compare checkpoint %d with the index's checkpoint %d: %w", b.Checkpoint.Height, bound.Height, err)
		}
	}
	if !isSameChain {
		return b.replaceChain(writer)
	}
	if bound == nil {
		return b.bindFirstCheckpoint(ctx, writer, coverage, onProgress)
	}
	// After a restore, an unfreeze can reuse the index's epoch, and must not take the index for a rebuilt one.
	if err := writer.SetAttestorEpoch(min(coverage.AttestorEpoch, epoch)); err != nil || b.Checkpoint.Height < bound.Height {
		return err
	}
	return writer.SetCheckpoint(b.Checkpoint, b.attestors)
}

// isObsoleteAfterUnfreeze reports whether bound is above b.Checkpoint, and an unfreeze lies between their epochs. Perhaps no
// source ever proves such an index false, and it would need a rebuild to pass claims even if it were true.
func (b *AttestedBlocks) isObsoleteAfterUnfreeze(ctx context.Context, bound ledger.Checkpoint) bool {
	if bound.Height <= b.Checkpoint.Height {
		return false
	}
	registry, err := b.upstream.readRegistry(ctx)
	return err == nil && bound.AttestorEpoch < registry.GetUnfreezeEpoch() && registry.GetUnfreezeEpoch() <= b.Checkpoint.AttestorEpoch
}

// bindFirstCheckpoint binds an index that has blocks but no checkpoint. Its segments are verified, unless the registry shows
// that no other attestors can have signed any of its blocks.
func (b *AttestedBlocks) bindFirstCheckpoint(ctx context.Context, writer *index.Writer, coverage index.Coverage, onProgress func(index.Progress)) error {
	registry, err := b.upstream.readRegistry(ctx)
	if err != nil {
		return err
	}
	needsVerification := !isStartedInEpoch(coverage, registry)
	if needsVerification {
		if err := writer.SuspendUnconfirmedBlocks(nil, nil); err != nil {
			return err
		}
	}
	if lastHeight := coverage.Segments[len(coverage.Segments)-1].Through; b.Checkpoint.Height < lastHeight {
		if needsVerification {
			return apierror.New(apierror.RangeNotCovered, "checkpoint %d cannot verify the index through height %d", b.Checkpoint.Height, lastHeight)
		}
		return nil
	}
	if needsVerification {
		if err := writer.RemoveDifferingSegments(ctx, b.ScanBlocks, onProgress); err != nil {
			return err
		}
	}
	// The checkpoint is stored last, because without a registry nothing else would end the suspension after a crash.
	if err := writer.ResumeBlocks(); err != nil {
		return err
	}
	return writer.SetCheckpoint(b.Checkpoint, b.attestors)
}

// replaceChain empties an index of another chain, unless the same attestors signed both chains.
func (b *AttestedBlocks) replaceChain(writer *index.Writer) error {
	epoch := b.Checkpoint.AttestorEpoch
	if bound := writer.GetCheckpoint(); bound != nil && bound.AttestorEpoch == epoch {
		return apierror.New(apierror.CheckpointMismatch, "checkpoint %d is of another chain than the index's checkpoint %d, and the attestors of epoch %d signed both",
			b.Checkpoint.Height, bound.Height, epoch)
	}
	if err := writer.DiscardBlocks(fmt.Sprintf("the attestors of epoch %d do not attest its blocks", epoch)); err != nil {
		return err
	}
	return b.bindEmptyIndex(writer)
}

func (b *AttestedBlocks) bindEmptyIndex(writer *index.Writer) error {
	if err := writer.SetAttestorEpoch(b.Checkpoint.AttestorEpoch); err != nil {
		return err
	}
	return writer.SetCheckpoint(b.Checkpoint, b.attestors)
}

// ErrNoCheckpoint is the error for a count whose blocks cannot be compared with a registry's.
var ErrNoCheckpoint = apierror.New(apierror.RangeNotCovered, "the index names no checkpoint; run its writer")

// FindCommonHeight returns the height through which the blocks of indexed are proven to be those of b.Checkpoint. indexed
// is the checkpoint of an index.CountResult. The reason is CheckpointMismatch if the two are of different chains.
func (b *AttestedBlocks) FindCommonHeight(ctx context.Context, indexed *ledger.Checkpoint) (uint64, error) {
	if indexed == nil {
		return 0, ErrNoCheckpoint
	}
	isSameChain, err := b.compareCheckpoint(ctx, *indexed)
	if err != nil {
		return 0, fmt.Errorf("no source links the index's checkpoint %d to the registry's checkpoint %d: %w", indexed.Height, b.Checkpoint.Height, err)
	}
	if !isSameChain {
		return 0, apierror.New(apierror.CheckpointMismatch, "the index's checkpoint %d is of another chain than the registry's checkpoint %d; rebuild the index",
			indexed.Height, b.Checkpoint.Height)
	}
	return min(indexed.Height, b.Checkpoint.Height), nil
}

// compareCheckpoint reports whether the lower one of b.Checkpoint and other is a prefix of the higher one.
func (b *AttestedBlocks) compareCheckpoint(ctx context.Context, other ledger.Checkpoint) (isSameChain bool, err error) {
	if other.Height == b.Checkpoint.Height {
		other.AttestorEpoch = b.Checkpoint.AttestorEpoch
		return other == b.Checkpoint, nil
	}
	lower, higher := other, b
	if other.Height > b.Checkpoint.Height { // Perhaps no source has that height, so the call gets no retries.
		lower, higher = b.Checkpoint, &AttestedBlocks{upstream: b.upstream, Checkpoint: other}
	}
	unlinked := new(UnlinkedError)
	isSameChain, _, unlinked.error = callWithRetries(ctx, higher, 0, func(ctx context.Context, source client.Source) (bool, error) {
		request := &bcrv1.GetHeadersRequest{FromHeight: lower.Height, ThroughHeight: lower.Height, CheckpointHeight: higher.Checkpoint.Height}
		response, err := source.GetHeaders(ctx, request)
		if err != nil {
			return false, err
		}
		isPrefix, err := b.upstream.Source.IsPrefix(lower, higher.Checkpoint, response.GetChunk())
		if err != nil {
			unlinked.invalidProofs.Store(newSourceKey(source), true)
		}
		return isPrefix, err
	})
	if unlinked.error != nil {
		return false, unlinked
	}
	return isSameChain, nil
}

// UnlinkedError means that no source has proven whether two checkpoints are of one chain. It wraps the sources' failures.
type UnlinkedError struct {
	error
	// invalidProofs is a set of sourceKey.
	invalidProofs sync.Map
}

func (e *UnlinkedError) Unwrap() error { return e.error }

// HasInvalidProof reports whether source sent an invalid proof, as it does if its chain is not that of the higher checkpoint.
func (e *UnlinkedError) HasInvalidProof(source client.Source) bool {
	_, isInvalid := e.invalidProofs.Load(newSourceKey(source))
	return isInvalid
}

// sourceKey identifies a source in every client.SourceSet of the same clients.
type sourceKey struct{ name, url string }

func newSourceKey(source client.Source) sourceKey { return sourceKey{source.Name, source.URL} }
