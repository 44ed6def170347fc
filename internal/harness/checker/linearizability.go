package checker

import (
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/harness/history"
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

// checkLinearizability searches for a sequential order of the operations on each claim that was read or refuted.
// Linearizability is compositional, so claims can be checked separately.
func (a *Analysis) checkLinearizability(result *Result) {
	for claimIndex, operations := range a.listClaimOperations() {
		outcome := porcupine.CheckOperationsTimeout(claimModel, operations, searchTimeout)
		result.require(outcome == porcupine.Ok, "the %d operations on claim %v are not linearizable (Porcupine: %s)",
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
	for _, read := range a.ClaimReads {
		if !read.IsRetryable() {
			add(read.ClaimIndex, read.Start, read.End, newReadStep(claimState{read.Status, read.Payee}))
		}
	}
	// A settled claim stays settled, so if the lost refutation that ended first has a linearization point, every
	// other one has one at its own end. Leaving those out spares Porcupine the subsets of 300 equal operations.
	firstLosses := map[int]history.Interval{}
	for _, write := range a.RefutationWrites {
		if write.IsSuccess() {
			add(write.Target, write.Start, write.End, newSettleStep(claimState{statusRefuted, write.Payee}))
		}
		if first, hasLoss := firstLosses[write.Target]; write.Reason == apierror.ClaimSettled && (!hasLoss || write.End < first.End) {
			firstLosses[write.Target] = write.Interval
		}
	}
	for claimIndex, loss := range firstLosses {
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
