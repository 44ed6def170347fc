package load

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// CheckWindow returns an error if limits do not allow the window of config.
func CheckWindow(config *workload.Workload, limits *bcrv1.Limits) error {
	if windowMs := uint64(config.Window.Milliseconds()); windowMs < limits.GetMinWindowMs() || windowMs > limits.GetMaxWindowMs() {
		return fmt.Errorf("the window of %d ms is outside the registry's limits of %d to %d ms", windowMs, limits.GetMinWindowMs(), limits.GetMaxWindowMs())
	}
	return nil
}

// WaitForStartTime returns ctx.Err() at startTime, or at once if that is zero or past.
func WaitForStartTime(ctx context.Context, startTime time.Time, logger *slog.Logger) error {
	remaining := time.Until(startTime)
	if remaining > 0 {
		logger.Info("waiting for the start time", "remaining", remaining)
	} else if !startTime.IsZero() {
		logger.Warn("the preparation ended after the start time", "delay", -remaining)
	}
	return wait.Sleep(ctx, remaining)
}
