package relay

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const conflictCheckInterval = 2 * time.Second

// reportConflicts calls reportConflict until ctx ends. It has a goroutine of its own, because it waits for silent attestors.
func reportConflicts(ctx context.Context, origin *source.Source, registry Registry, logger *slog.Logger) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for wait.Sleep(ctx, conflictCheckInterval) == nil {
		if err := reportConflict(ctx, origin, registry); err != nil && ctx.Err() == nil {
			warnings.Do(func() { logger.Warn("conflict check failed", "error", err) })
		}
	}
}

// reportConflict freezes the registry if its attestors sign another chain than the committed one. The source's own
// checkpoints cannot show that while it has the committed chain itself.
func reportConflict(ctx context.Context, origin *source.Source, registry Registry) error {
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil || state.GetFrozen() || state.GetCheckpoint() == nil {
		return err
	}
	committed, err := ledger.CheckpointFromProto(state.GetCheckpoint())
	if err := cmp.Or(err, origin.Headers.Source().CheckID(committed.SourceID)); err != nil {
		return err
	}
	conflicting, lowerHeights := origin.FindConflict(ctx, committed)
	var chunk []byte
	// The attestors cannot sign the committed height while the true chain is shorter than a false one.
	for i := 0; i < len(lowerHeights) && conflicting == nil && err == nil; i++ {
		if conflicting, err = findEarlierConflict(ctx, origin, registry, committed.AttestorEpoch, lowerHeights[i]); conflicting == nil && err == nil {
			conflicting, chunk, err = findUncommittedConflict(ctx, origin, committed, lowerHeights[i])
		}
	}
	if conflicting != nil && err == nil {
		_, err = registry.SubmitCheckpoint(ctx, &bcrv1.SubmitCheckpointRequest{Checkpoint: conflicting.ToProto(), CommittedHeaderChunk: chunk})
	}
	return err
}

// findUncommittedConflict compares the attestors with the chain of committed at a lower height, where the registry may have no
// checkpoint. chunk proves that chain's header. It finds nothing unless the source's header log leads to committed.
func findUncommittedConflict(ctx context.Context, origin *source.Source, committed ledger.Checkpoint, height uint64) (_ *ledger.SignedCheckpoint, chunk []byte, _ error) {
	if origin.Headers.NextHeight() <= committed.Height {
		return nil, nil, nil
	}
	if reproduced, err := origin.Headers.BuildCheckpoint(committed.AttestorEpoch, committed.Height); err != nil || reproduced != committed {
		return nil, nil, err
	}
	lower, checkpointErr := origin.Headers.BuildCheckpoint(committed.AttestorEpoch, height)
	headers, headersErr := origin.Headers.ReadHeaders(height, height)
	if err := cmp.Or(checkpointErr, headersErr); err != nil {
		return nil, nil, err
	}
	conflicting, _ := origin.FindConflict(ctx, lower)
	chunk, err := origin.Headers.Source().BuildHeaderChunk(origin.Headers, headers, committed.Height)
	return conflicting, chunk, err
}

// findEarlierConflict compares the attestors with the latest committed checkpoint through attestorEpoch and height.
func findEarlierConflict(ctx context.Context, origin *source.Source, registry Registry, attestorEpoch, height uint64) (*ledger.SignedCheckpoint, error) {
	earlier, err := registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{AttestorEpoch: attestorEpoch, Height: height, AllowsEarlier: true})
	if apierror.ReasonOf(err) == apierror.NotFound || earlier.GetRevoked() {
		return nil, nil
	}
	committed, parseErr := ledger.CheckpointFromProto(earlier.GetCheckpoint().GetCheckpoint())
	if err := cmp.Or(err, parseErr); err != nil {
		return nil, err
	}
	conflicting, _ := origin.FindConflict(ctx, committed)
	return conflicting, nil
}
