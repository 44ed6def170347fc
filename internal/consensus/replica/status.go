package replica

import (
	"cmp"
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// publication is an immutable status that any goroutine may read.
type publication struct {
	status     Status
	superseded chan struct{}
	// readiness is shared by consecutive publications without a refusal, and is cancelled by the next refusal.
	readiness    context.Context
	endReadiness context.CancelCauseFunc
}

// GetStatus returns the status after the last batch of events. It costs one atomic load.
func (r *Replica) GetStatus() Status { return r.published.Load().status }

// WaitApplied returns once the replica has applied the entry at index.
func (r *Replica) WaitApplied(ctx context.Context, index statemachine.CommitIndex) error {
	if r.waitForStatus(ctx, func(status Status) bool { return status.AppliedIndex >= index }) != nil {
		return apierror.New(apierror.Unavailable, "replica %d has applied commit index %d, not yet %d",
			r.config.ID, r.GetStatus().AppliedIndex, index)
	}
	return nil
}

// WaitForLog returns once the replica is not catching up on the log. Bulk downloads call it before each request: their
// connections would otherwise take so much of a slow link that the replica needs another snapshot. It returns the error of
// Status.CheckLog instead of waiting for a log that is blocked.
func (r *Replica) WaitForLog(ctx context.Context) error {
	var logErr error
	waitErr := r.waitForStatus(ctx, func(status Status) bool {
		if !status.CopyingLog {
			return true
		}
		logErr = status.CheckLog()
		return logErr != nil
	})
	return cmp.Or(waitErr, logErr)
}

// CancelOnRefusal returns a copy of ctx that ends once the replica refuses requests, with that refusal as its cause.
// Work that precedes a proposal uses it to fail as promptly as Propose would.
func (r *Replica) CancelOnRefusal(ctx context.Context) (context.Context, context.CancelFunc) {
	readiness := r.published.Load().readiness
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(readiness, func() { cancel(context.Cause(readiness)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

func (r *Replica) waitForStatus(ctx context.Context, isExpected func(Status) bool) error {
	for {
		current := r.published.Load()
		if isExpected(current.status) {
			return nil
		}
		select {
		case <-current.superseded:
		case <-r.stopped:
			return core.ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// publishStatus runs on the event loop.
func (r *Replica) publishStatus(status Status) {
	r.publishMutex.Lock()
	defer r.publishMutex.Unlock()
	r.storeStatus(status)
}

// expireStatus ends the readiness of a replica whose event loop does not run, until that loop publishes again.
func (r *Replica) expireStatus() {
	r.publishMutex.Lock()
	defer r.publishMutex.Unlock()
	if status := r.GetStatus(); status.Refusal == nil {
		status.Refusal = apierror.New(apierror.NoQuorum, "replica %d has processed no peer message for %v", r.config.ID, statusTimeout)
		r.storeStatus(status)
	}
}

// storeStatus requires publishMutex.
func (r *Replica) storeStatus(status Status) {
	previous := r.published.Load()
	if summarizeStatus(status) == summarizeStatus(previous.status) {
		return
	}
	next := *previous
	next.status, next.superseded = status, make(chan struct{})
	if next.readiness == nil || next.readiness.Err() != nil {
		next.readiness, next.endReadiness = context.WithCancelCause(context.Background())
	}
	if status.Refusal != nil {
		next.endReadiness(status.Refusal)
	}
	r.published.Store(&next)
	close(previous.superseded)
}

// statusSummary is a comparable form of a Status. The membership changes only with the applied index.
type statusSummary struct {
	counters                  [6]uint64
	isRecovered, isCopyingLog bool
	isLogBlocked              bool
	refusal                   string
}

func summarizeStatus(status Status) statusSummary {
	summary := statusSummary{
		counters:     [...]uint64{status.LeaderID, status.Term, uint64(status.CommitIndex), uint64(status.AppliedIndex), status.LogBytes, uint64(status.Role)},
		isRecovered:  status.Recovered,
		isCopyingLog: status.CopyingLog,
		isLogBlocked: status.CopyingLog && status.CheckLog() != nil,
	}
	if status.Refusal != nil {
		summary.refusal = status.Refusal.Error()
	}
	return summary
}
