package source

import (
	"context"
	"fmt"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
)

// CheckAttested returns a RangeNotCovered error unless the attestors have signed the source's chain through height. The
// result does not depend on their being reachable after a restart.
func (s *Source) CheckAttested(height uint64) error {
	if attested := s.Index.GetCheckpoint(); attested == nil || height > attested.Height {
		return apierror.New(apierror.RangeNotCovered, "this source's block %d is not attested yet", height)
	}
	return s.Index.CheckNotSuspended(height)
}

// FindConflict is attestor.Collector.FindConflict with the current attestors.
func (s *Source) FindConflict(ctx context.Context, checkpoint ledger.Checkpoint) (_ *ledger.SignedCheckpoint, lowerHeights []uint64) {
	return s.collector.FindConflict(ctx, s.GetAttestors(), checkpoint)
}

// indexAttestedBlocks indexes the blocks through attested, which is a checkpoint of the header log.
func (s *Source) indexAttestedBlocks(ctx context.Context, attested ledger.Checkpoint, attestors ledger.AttestorSet, onProgress func(index.Progress)) error {
	// Release v0.4.0 and earlier ones store no checkpoint, and the header log may have been replaced since they indexed a block.
	if err := s.Index.DiscardUnlinkedBlocks(); err != nil {
		return err
	}
	if bound := s.Index.GetCheckpoint(); bound == nil || attested.Height >= bound.Height {
		if err := s.Index.SetCheckpoint(attested, attestors); err != nil {
			return err
		}
	}
	if s.Index.NextHeight() <= attested.Height+1 {
		if err := s.Index.SetAttestorEpoch(attested.AttestorEpoch); err != nil {
			return err
		}
	}
	if err := s.suspendUnconfirmedBlocks(); err != nil {
		return err
	}
	return s.extendIndex(ctx, onProgress)
}

// extendIndex adds the blocks that the index lacks below its checkpoint.
func (s *Source) extendIndex(ctx context.Context, onProgress func(index.Progress)) error {
	if attested := s.Index.GetCheckpoint(); attested != nil && s.Index.NextHeight() <= attested.Height {
		if err := s.indexStripes(ctx, attested.Height, onProgress); err != nil || s.Index.NextHeight() > attested.Height {
			return err
		}
		return s.Index.ExtendIndex(ctx, attested.Height, s.scanBlocks, onProgress)
	}
	return nil
}

// discardIndexOfOtherHeaders empties an index whose blocks are not those of the header log, as after the log was replaced.
func (s *Source) discardIndexOfOtherHeaders(ctx context.Context) error {
	coverage, err := s.Index.GetCoverage(ctx)
	if err != nil {
		return err
	}
	bound, segments, nextHeight := s.Index.GetCheckpoint(), coverage.Segments, s.Headers.NextHeight()
	if len(segments) > 0 && segments[len(segments)-1].Through >= nextHeight || bound != nil && bound.Height >= nextHeight {
		return s.Index.DiscardBlocks(fmt.Sprintf("block %d has no header", nextHeight))
	}
	if bound == nil {
		return nil
	}
	if reproduced, err := s.Headers.BuildCheckpoint(bound.AttestorEpoch, bound.Height); err != nil || reproduced == *bound {
		return err
	}
	return s.Index.DiscardBlocks(fmt.Sprintf("the header log differs from the index's checkpoint %d", bound.Height))
}

// discardRejectedIndex empties an index that the current attestors have not attested, if they sign another chain.
func (s *Source) discardRejectedIndex(ctx context.Context) error {
	bound, nextHeight, epoch := s.Index.GetCheckpoint(), s.Index.NextHeight(), s.GetAttestors().Epoch
	if nextHeight == s.Headers.Source().FirstHeight || bound != nil && bound.AttestorEpoch == epoch && nextHeight <= bound.Height+1 {
		return nil
	}
	indexed, err := s.Headers.BuildCheckpoint(epoch, nextHeight-1)
	if err != nil {
		return err
	}
	if conflicting, _ := s.FindConflict(ctx, indexed); conflicting == nil {
		return nil
	}
	s.checkpoint.Store(nil)
	return s.Index.DiscardBlocks(fmt.Sprintf("the attestors of epoch %d sign another chain at height %d", epoch, indexed.Height))
}
