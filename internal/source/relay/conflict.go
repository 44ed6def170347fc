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
	// The attestors cannot sign the committed height while the true chain is shorter than a false one.
	if own := origin.GetCheckpoint(); own != nil && own.Height < committed.Height {
		earlier, err := registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{AttestorEpoch: committed.AttestorEpoch, Height: own.Height, AllowsEarlier: true})
		if err != nil && apierror.ReasonOf(err) != apierror.NotFound {
			return err
		}
		if checkpoint, err := ledger.CheckpointFromProto(earlier.GetCheckpoint().GetCheckpoint()); err == nil && !earlier.GetRevoked() {
			if isReported, err := submitConflict(ctx, origin, registry, checkpoint); isReported {
				return err
			}
		}
	}
	_, err = submitConflict(ctx, origin, registry, committed)
	return err
}

// submitConflict submits the attestors' checkpoint at the height of committed if it differs, and reports whether it does.
func submitConflict(ctx context.Context, origin *source.Source, registry Registry, committed ledger.Checkpoint) (isConflict bool, err error) {
	if conflicting := origin.FindConflict(ctx, committed); conflicting != nil {
		_, err = registry.SubmitCheckpoint(ctx, &bcrv1.SubmitCheckpointRequest{Checkpoint: conflicting.ToProto()})
		return true, err
	}
	return false, nil
}
