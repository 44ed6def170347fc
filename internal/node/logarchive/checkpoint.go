package logarchive

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	maxConcurrentParts = 8
	// replayCostFactor is about the time that a restore needs for a byte of the log, over that for a byte of a checkpoint.
	replayCostFactor = 4
)

// startCheckpointIfDue requires that the head's log ends at view.
func (u *upload) startCheckpointIfDue(ctx context.Context, view *registry.View, unixMs int64) {
	current := u.getHead()
	// The replay thus takes at most as long as the checkpoint.
	isDue := !current.isLogRestorable() || current.ReplayBytes > max(current.CheckpointBytes/replayCostFactor, u.config.MinReplayBytes)
	if isDue && u.isInCheckpoint.CompareAndSwap(false, true) {
		view.Retain()
		u.tasks.Go(func() error {
			defer u.isInCheckpoint.Store(false)
			defer view.Release()
			return u.uploadCheckpoint(ctx, view, checkpointName{current.LogEnd, unixMs, current.WriterID}, current.ReplayBytes)
		})
	}
}

// uploadCheckpoint takes the ReplayBytes of the head at view.
func (u *upload) uploadCheckpoint(ctx context.Context, view *registry.View, name checkpointName, replayBytes uint64) error {
	startTime, parts := time.Now(), &partWriter{store: u.store, name: name}
	if current := u.getHead(); current.isLogRestorable() {
		parts.waitForTurn = u.newBackgroundPacer()
	} else {
		parts.reportProgress = progress.NewLoggerTo(u.config.Logger, "filling the archive")
	}
	parts.writes, parts.ctx = errgroup.WithContext(ctx)
	parts.writes.SetLimit(maxConcurrentParts)
	err := u.config.WriteCheckpoint(parts, view)
	if err == nil {
		parts.flushPart()
	}
	if writeErr := parts.writes.Wait(); writeErr != nil {
		return writeErr
	}
	if err == nil {
		err = u.store.putJSON(ctx, checkpointsDirectory+name.String(), checkpointManifest{parts.partCount})
	}
	if err != nil {
		return err
	}
	u.config.Logger.Info("archived a checkpoint", "commit_index", name.last.Index, "bytes", parts.totalBytes, "duration", time.Since(startTime))
	u.editHead(func(h *head) {
		h.Checkpoint, h.CheckpointBytes, h.ReplayBytes = name.last, parts.totalBytes, h.ReplayBytes-replayBytes
		h.RestorableMs = max(h.RestorableMs, name.unixMs)
	})
	return nil
}

// partWriter stores a stream as the parts of a checkpoint.
type partWriter struct {
	ctx    context.Context
	store  epochStore
	name   checkpointName
	writes *errgroup.Group
	// waitForTurn is nil if a restore needs the checkpoint.
	waitForTurn func(ctx context.Context, byteCount int) error
	// reportProgress is nil unless a restore needs it.
	reportProgress progress.Func

	buffer     []byte
	partCount  int
	totalBytes uint64
}

func (w *partWriter) Write(content []byte) (int, error) {
	for remaining := content; len(remaining) > 0; {
		size := min(len(remaining), targetObjectBytes-len(w.buffer))
		if w.buffer, remaining = append(w.buffer, remaining[:size]...), remaining[size:]; len(w.buffer) == targetObjectBytes {
			w.flushPart()
			w.buffer = make([]byte, 0, targetObjectBytes)
		}
	}
	return len(content), w.ctx.Err()
}

func (w *partWriter) flushPart() {
	if key, content := w.name.getPartKey(w.partCount), w.buffer; len(content) > 0 {
		w.buffer, w.partCount, w.totalBytes = nil, w.partCount+1, w.totalBytes+uint64(len(content))
		w.reportProgress.Report("checkpoint_bytes", w.totalBytes, 0)
		w.writes.Go(func() error {
			if w.waitForTurn != nil {
				if err := w.waitForTurn(w.ctx, len(content)); err != nil {
					return err
				}
			}
			return w.store.putObject(w.ctx, key, content)
		})
	}
}
