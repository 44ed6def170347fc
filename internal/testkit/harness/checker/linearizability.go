package checker

import (
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// searchTimeout bounds Porcupine's search for one claim. A timeout counts as a violation.
const searchTimeout = 10 * time.Second

// claimState is the sequential model of one claim.
type claimState struct {
	status bcrv1.ClaimStatus
	payee  common.Address
}

// claimStep is an operation with its response. It reports whether the response is legal in state, and returns the
// next state.
type claimStep func(state claimState) (bool, claimState)

var claimModel = porcupine.Model{
	Init: func() any { return claimState{} },
	Step: func(state, step, _ any) (bool, any) { return step.(claimStep)(state.(claimState)) },
}

// applySeal is idempotent.
func applySeal(state claimState) (bool, claimState) {
	if state.status == statusAbsent {
		state.status = statusOpen
	}
	return true, state
}

// newSettleStep returns a settlement, which is idempotent.
func newSettleStep(settled claimState) claimStep {
	return func(state claimState) (bool, claimState) {
		return state.status == statusOpen || state == settled, settled
	}
}

func newReadStep(observed claimState) claimStep {
	return func(state claimState) (bool, claimState) { return state == observed, state }
}

func applyLostRefutation(state claimState) (bool, claimState) {
	return state.status != statusAbsent && state.status != statusOpen, state
}

// observations keeps two of each group of operations that observed the same thing and changed nothing: the first to
// end and the last to start. A claim never returns to a state, so the observation holds throughout one period. If that
// period overlaps both, it overlaps every operation of the group. Porcupine would try each subset of the others.
type observations[Key comparable] map[Key]struct{ firstEnded, lastStarted history.Interval }

func (o observations[Key]) addInterval(key Key, added history.Interval) {
	kept, isKnown := o[key]
	if !isKnown || added.End < kept.firstEnded.End {
		kept.firstEnded = added
	}
	if !isKnown || added.Start > kept.lastStarted.Start {
		kept.lastStarted = added
	}
	o[key] = kept
}

// yieldIntervals is an iterator over the kept intervals.
func (o observations[Key]) yieldIntervals(yield func(Key, history.Interval) bool) {
	for key, kept := range o {
		if !yield(key, kept.firstEnded) || !yield(key, kept.lastStarted) {
			return
		}
	}
}

// checkLinearizability searches for a sequential order of the operations on each claim that was read or refuted.
// Linearizability is compositional, so claims can be checked separately.
func (a *Analysis) checkLinearizability(result *Result) {
	for claimIndex, operations := range a.listClaimOperations() {
		outcome := porcupine.CheckOperationsTimeout(claimModel, operations, searchTimeout)
		result.CheckCondition(outcome == porcupine.Ok, "the %d operations on claim %v are not linearizable (Porcupine: %s)",
			len(operations), &a.Claims[claimIndex].ID, outcome)
		if outcome == porcupine.Unknown {
			return
		}
	}
}

func (a *Analysis) listClaimOperations() map[int][]porcupine.Operation {
	operations := map[int][]porcupine.Operation{}
	add := func(claimIndex int, start, end time.Duration, step claimStep) {
		operations[claimIndex] = append(operations[claimIndex], porcupine.Operation{Input: step, Call: int64(start), Return: int64(end)})
	}
	type readKey struct {
		claimIndex int
		observed   claimState
	}
	reads, losses := observations[readKey]{}, observations[int]{}
	for _, read := range a.ClaimReads {
		if !read.IsRetryable() {
			reads.addInterval(readKey{read.ClaimIndex, claimState{read.Status, read.Payee}}, read.Interval)
		}
	}
	for _, write := range a.RefutationWrites {
		if write.IsSuccess() {
			add(write.Target, write.Start, write.End, newSettleStep(claimState{statusRefuted, write.Payee}))
		} else if write.Reason == apierror.ClaimSettled {
			losses.addInterval(write.Target, write.Interval)
		}
	}
	for key, read := range reads.yieldIntervals {
		add(key.claimIndex, read.Start, read.End, newReadStep(key.observed))
	}
	for claimIndex, loss := range losses.yieldIntervals {
		add(claimIndex, loss.Start, loss.End, applyLostRefutation)
	}
	for _, write := range a.SealWrites {
		if write.IsSuccess() && operations[write.Target] != nil {
			add(write.Target, write.Start, write.End, applySeal)
		}
	}
	// A seal with an unknown outcome can take effect at any later time. So can a settlement by the clock, by a
	// watcher or by a refutation with an unknown outcome; the feed says which settlement it was.
	for claimIndex := range operations {
		start := a.sealAttempts[claimIndex].firstEffectiveStart
		if start == history.Never {
			continue
		}
		add(claimIndex, start, history.Never, applySeal)
		if settlement := a.Outcomes[claimIndex].Settlement; settlement != nil {
			add(claimIndex, start, history.Never, newSettleStep(claimState{settlement.Status, settlement.Counterparty}))
		}
	}
	return operations
}
