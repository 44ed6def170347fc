package source

import (
	"cmp"
	"context"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	// stallRetryInterval is the least delay after a failed step.
	stallRetryInterval = 500 * time.Millisecond
	// progressTimeout is the time without a successful step after which a process is not ready.
	progressTimeout = 10 * time.Second
)

// GetStallReason returns the error of the last attempt to follow the chain, or "" if it succeeded.
func (d *signingDirectory) GetStallReason() string {
	reason, _ := d.stallReason.Load().(string)
	return reason
}

// checkProgress returns an error if pollChain runs, but no step has succeeded for progressTimeout.
func (d *signingDirectory) checkProgress() error {
	if progressedAt := d.progressedAt.Load(); progressedAt != nil && time.Since(*progressedAt) > progressTimeout {
		return apierror.New(apierror.Unavailable, "no progress for %s: %s",
			time.Since(*progressedAt).Round(time.Second), cmp.Or(d.GetStallReason(), "the endpoint is silent, or a backlog of blocks is being added"))
	}
	return nil
}

// readHead calls extendLog, which adds the chain's finalized blocks to the header log. If that reaches the finalized
// head, the signer may confirm it.
func (d *signingDirectory) readHead(extendLog func() (isBehind bool, err error)) (isBehind bool, err error) {
	beganAt := time.Now()
	if isBehind, err = extendLog(); err == nil && !isBehind {
		d.signer.RecordHeadReading(beganAt)
	}
	return isBehind, err
}

// pollChain calls step until ctx ends: at once while it reports being behind, and otherwise after interval.
// A failed step is retried indefinitely, so that no block is skipped.
func (d *signingDirectory) pollChain(ctx context.Context, interval time.Duration, step func() (isBehind bool, err error)) {
	d.progressedAt.Store(new(time.Now()))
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
	if err == nil {
		d.progressedAt.Store(new(time.Now()))
	}
	switch previous := d.GetStallReason(); {
	case err == nil && previous != "":
		d.stallReason.Store("")
		d.logger.Info("progress resumed", "next_height", d.Headers.NextHeight())
	case err != nil && previous != err.Error():
		d.stallReason.Store(err.Error())
		d.logger.Error("progress stalled", "error", err)
	}
}
