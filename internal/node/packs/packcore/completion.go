package packcore

import (
	"fmt"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// BlockedReason is that of a failed Completion which has met the same obstacle as the caller's previous one. Repeating it is useless until
// a replica or a disk recovers. Any other failure has apierror.Recovering.
const BlockedReason = apierror.StorageFailure

// Completion asks a replica to hold every pack that was sealed through CommitIndex and is not in the archive. Its encoding is that
// of encoding/binary, big-endian.
//
// It fails for a pack that a disconnected replica, or one with a read error, may hold, because its success lets the operator wipe or
// remove that replica. It skips a pack that every replica was found to lack. Such a pack stays in Status.MissingCount, and the replica
// keeps asking for it.
type Completion struct {
	CommitIndex statemachine.CommitIndex
	// VerifyIndex, unless it is 0, makes the replica first read its packs, and replace the damaged ones. It reads each pack once
	// for each VerifyIndex, so that a repeated request continues.
	VerifyIndex statemachine.CommitIndex
	// UsesReserve lets the copies use a part of the disk reserve.
	UsesReserve bool
}

type pendingCompletion struct {
	Completion
	// packCount is that of the state when the request arrived. A load may outrun the reads, so a verification ends there.
	packCount registry.PackNumber
	// isInventory is set by RequestInventory.
	isInventory bool
	// finish is nil once it has been called, or the request was cancelled.
	finish func(error)
}

// roundKind is what the completions of one round have in common.
type roundKind struct{ isVerification, usesReserve, isInventory bool }

func (p *pendingCompletion) getRoundKind() roundKind {
	return roundKind{isVerification: p.VerifyIndex != 0, usesReserve: p.UsesReserve, isInventory: p.isInventory}
}

func finishCompletions(completions []*pendingCompletion, err error) {
	for _, pending := range completions {
		if finish := pending.finish; finish != nil {
			pending.finish = nil
			finish(err)
		}
	}
}

// obstacle is how far a replica had got when a completion failed. Newly sealed packs do not change it.
type obstacle struct {
	// lagIndex is the applied index if that was too low.
	lagIndex      statemachine.CommitIndex
	oldestMissing registry.PackNumber
	slowJobCount  uint64
}

// RequestCompletion calls done with nil once request is met, or with the first failure. The caller then repeats it. callerID is 0 for
// this replica's start. After cancel, done is not called, and the missing packs are copied at the pace of the background.
func (c *Core) RequestCompletion(callerID uint64, request Completion, done func(error)) (cancel func()) {
	progress, err := c.config.State.GetProgress()
	lagIndex := progress.AppliedIndex
	if lagIndex >= request.CommitIndex {
		lagIndex = 0
	}
	pending := &pendingCompletion{Completion: request, packCount: progress.PackCount, finish: func(err error) {
		done(c.describeOutcome(callerID, lagIndex, err))
	}}
	return c.startCompletion(pending, progress, err)
}

// startCompletion takes the results of State.GetProgress.
func (c *Core) startCompletion(pending *pendingCompletion, progress Progress, err error) (cancel func()) {
	switch {
	case c.environment.IsRecovering(): // Its applied index says nothing about the caller's log.
		err = c.describeLag(fmt.Errorf("replica %d is recovering its log", c.config.ID))
	case err != nil:
		err = c.describeLag(err)
	case progress.AppliedIndex < pending.CommitIndex:
		err = c.describeLag(fmt.Errorf("applied index %d is below %d", progress.AppliedIndex, pending.CommitIndex))
	}
	switch {
	case err != nil:
		pending.finish(err)
	case pending.VerifyIndex != 0:
		c.verifier.addCompletion(pending)
	default:
		c.copier.addCompletion(pending)
	}
	return func() { pending.finish = nil }
}

func (c *Core) describeLag(cause error) error {
	if err := c.environment.CheckLog(); err != nil {
		return blockingError{fmt.Errorf("%w: %w", cause, err)}
	}
	return cause
}

func (c *Core) describeOutcome(callerID uint64, lagIndex statemachine.CommitIndex, failure error) error {
	previous, hadObstacle := c.obstacles[callerID]
	if delete(c.obstacles, callerID); failure == nil {
		c.jobs.timeout = c.config.Timeout
		return nil
	}
	reason := apierror.Recovering
	if isBlocking(failure) {
		c.obstacles[callerID] = obstacle{lagIndex, c.copier.findOldestMissing(), c.jobs.slowCount}
		if hadObstacle && previous == c.obstacles[callerID] {
			reason = BlockedReason
		}
	}
	return completionError{apierror.New(reason, "%v", failure), failure}
}

// completionError keeps the cause for a local caller.
type completionError struct {
	refusal *apierror.Error
	cause   error
}

func (e completionError) Error() string   { return e.refusal.Error() }
func (e completionError) Unwrap() []error { return []error{e.refusal, e.cause} }
