package replica

import (
	"context"
	"github.com/wuyan-lending/bcr/internal/base/xp"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Priority selects the queue and the peer connection of a command.
type Priority = core.Priority

const (
	// PriorityNormal commands wait while the log is overloaded.
	PriorityNormal = core.PriorityNormal
	// PriorityRefutation commands enter the log ahead of normal ones and of ticks.
	PriorityRefutation = core.PriorityRefutation
	// PriorityOperator commands are never followed by a membership change whose Precondition was checked before them.
	PriorityOperator = core.PriorityOperator
	// PrioritySeries is for what every current verdict needs. A bounded amount of such commands passes the normal ones.
	PrioritySeries = core.PrioritySeries
)

// readBatch is the linearizable reads that share one request to the leader.
type readBatch struct {
	readerCount  atomic.Int32
	done         chan struct{} // closed once the fields below are set
	appliedIndex statemachine.CommitIndex
	err          error
}

// Propose replicates command and returns the result of this replica's own Apply. The command takes effect at most
// once, also across leader changes. Every error is an *apierror.Error, and a definite refusal unless its reason is
// OutcomeUnknown.
func (r *Replica) Propose(ctx context.Context, priority Priority, command []byte) (any, error) {
	if err := checkCommandSize(command); err != nil {
		return nil, err
	}
	defer xp.Since("s.propose", 1, time.Now())
	return r.callCore(ctx, func(done func(any, error)) { r.core.ProposeCommand(priority, command, done) })
}

func checkCommandSize(command []byte) error {
	if len(command) == 0 || len(command) > MaxCommandBytes {
		return apierror.New(apierror.LimitExceeded, "the command has %d bytes, expected 1 to %d", len(command), MaxCommandBytes)
	}
	return nil
}

// WaitLinearizable returns once the state reflects every write that completed on any replica before the call.
func (r *Replica) WaitLinearizable(ctx context.Context) (appliedIndex statemachine.CommitIndex, err error) {
	defer xp.Since("r.barrier", 1, time.Now())
	batch := r.joinReadBatch()
	batch.readerCount.Add(1)
	select {
	case <-batch.done:
		return batch.appliedIndex, batch.err
	case <-r.stopped:
		return 0, core.ErrStopped
	case <-ctx.Done():
		return 0, apierror.New(apierror.Unavailable, "the read was abandoned: %v", ctx.Err())
	}
}

// ReadCommitted returns a batch of the committed entries after afterIndex.
func (r *Replica) ReadCommitted(ctx context.Context, afterIndex uint64) (*pb.LogChunk, error) {
	result, err := r.callCore(ctx, func(done func(any, error)) { done(r.core.ReadCommitted(afterIndex), nil) })
	chunk, _ := result.(*pb.LogChunk)
	return chunk, err
}

// RetainLog postpones the compaction of the entries after afterIndex. See core.Core.RetainLog.
func (r *Replica) RetainLog(afterIndex uint64) { r.postEvent(func() { r.core.RetainLog(afterIndex) }) }

// Vouch gives the recovery of this replica the operator's word on subject. See core.Core.Vouch.
func (r *Replica) Vouch(ctx context.Context, subject bcrv1.VouchSubject) error {
	_, err := r.callCore(ctx, func(done func(any, error)) { done(nil, r.core.Vouch(subject, time.Now())) })
	return err
}

// joinReadBatch returns a batch whose request is sent after the call began.
func (r *Replica) joinReadBatch() *readBatch {
	for {
		if batch := r.nextRead.Load(); batch != nil {
			return batch
		}
		batch := &readBatch{done: make(chan struct{})}
		if !r.nextRead.CompareAndSwap(nil, batch) {
			continue
		}
		r.postEvent(func() {
			detachBatch := func() (readerCount int) {
				r.nextRead.CompareAndSwap(batch, nil)
				return int(batch.readerCount.Load())
			}
			r.core.Read(detachBatch, func(appliedIndex uint64, err error) {
				detachBatch()
				batch.appliedIndex, batch.err = statemachine.CommitIndex(appliedIndex), err
				close(batch.done)
			})
		})
		return batch
	}
}

// callCore runs start on the event loop and waits until it or a later event calls done.
func (r *Replica) callCore(ctx context.Context, start func(done func(any, error))) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	select {
	case <-r.stopped:
		return nil, core.ErrStopped
	default:
	}
	outcomes := make(chan outcome, 1)
	r.postEvent(func() { start(func(result any, err error) { outcomes <- outcome{result, err} }) })
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-r.stopped:
		return nil, apierror.New(apierror.OutcomeUnknown, "the write may still commit: %v", core.ErrStopped)
	case <-ctx.Done():
		return nil, apierror.New(apierror.OutcomeUnknown, "the write may still commit: %v", ctx.Err())
	}
}
