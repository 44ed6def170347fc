package source

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// stallRetryInterval is the least delay after a failed step.
const stallRetryInterval = 500 * time.Millisecond

// GetStallReason returns the error of the last attempt to follow the chain, or "" if it succeeded.
func (d *signingDirectory) GetStallReason() string {
	reason, _ := d.stallReason.Load().(string)
	return reason
}

// pollChain calls step until ctx ends: at once while it reports being behind, and otherwise after interval.
// A failed step is retried indefinitely, so that no block is skipped.
func (d *signingDirectory) pollChain(ctx context.Context, interval time.Duration, step func() (isBehind bool, err error)) {
	for {
		isBehind, err := step()
		if ctx.Err() != nil {
			return
		}
		d.recordStall(err)
		delay := interval
		if err != nil {
			delay = max(interval, stallRetryInterval)
		} else if isBehind {
			continue
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (d *signingDirectory) recordStall(err error) {
	switch previous := d.GetStallReason(); {
	case err == nil && previous != "":
		d.stallReason.Store("")
		d.logger.Info("progress resumed", "next_height", d.Headers.NextHeight())
	case err != nil && previous != err.Error():
		d.stallReason.Store(err.Error())
		d.logger.Error("progress stalled", "error", err)
	}
}
