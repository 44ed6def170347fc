package remote

import (
	"context"
	"log/slog"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
)

const (
	pollInterval      = 20 * time.Millisecond
	failureRetryDelay = time.Second
)

// FollowSource extends writer with each newly attested block until ctx ends. It logs failures and retries.
func (u *Upstream) FollowSource(ctx context.Context, writer *index.Writer, logger *slog.Logger, onProgress func(index.Progress)) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = pollInterval
		if err := u.catchUp(ctx, writer, onProgress); err != nil && ctx.Err() == nil {
			logger.Warn("the index cannot advance", "next_height", writer.NextHeight(), "error", err)
			delay = failureRetryDelay
		}
	}
}

func (u *Upstream) catchUp(ctx context.Context, writer *index.Writer, onProgress func(index.Progress)) error {
	signed, err := u.fetchUnverifiedCheckpoint(ctx)
	if err != nil || signed.Height < writer.NextHeight() {
		return err
	}
	blocks, err := u.verifyCheckpoint(ctx, signed)
	if err != nil {
		return err
	}
	return blocks.BuildIndex(ctx, writer, onProgress)
}
