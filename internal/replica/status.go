package replica

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/replica/core"
)

// publication is an immutable status that any goroutine may read.
type publication struct {
	status     Status
	superseded chan struct{}
}

// GetStatus returns the status after the last batch of events. It costs one atomic load.
func (r *Replica) GetStatus() Status { return r.published.Load().status }

// WaitApplied returns once the replica has applied the entry at index.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	if r.waitForStatus(ctx, func(status Status) bool { return status.AppliedIndex >= index }) != nil {
		return apierror.New(apierror.Unavailable, "replica %d has applied commit index %d, not yet %d",
			r.config.ID, r.GetStatus().AppliedIndex, index)
	}
	return nil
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

// publish runs on the event loop.
func (r *Replica) publish(status Status) {
	previous := r.published.Load()
	if summarizeStatus(status) != summarizeStatus(previous.status) {
		r.published.Store(&publication{status: status, superseded: make(chan struct{})})
		close(previous.superseded)
	}
}

// statusSummary is a comparable form of a Status. The membership changes only with the applied index.
type statusSummary struct {
	counters    [6]uint64
	isRecovered bool
	refusal     string
}

func summarizeStatus(status Status) statusSummary {
	summary := statusSummary{
		counters:    [...]uint64{status.LeaderID, status.Term, status.CommitIndex, status.AppliedIndex, status.LogBytes, uint64(status.Role)},
		isRecovered: status.Recovered,
	}
	if status.Refusal != nil {
		summary.refusal = status.Refusal.Error()
	}
	return summary
}
