package parallel

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Hedge is a rule for calling several endpoints until one succeeds. Each call starts once an earlier one has failed or Delay has passed.
type Hedge struct {
	Delay time.Duration
	// If MayOverlap is set and false for an index, that call starts only when no other is running.
	MayOverlap func(index int) bool
	// If MayRepeat is set and true for a failure, that call is repeated after each Delay for which a slow one is awaited. So a silent
	// endpoint cannot hide that another one has recovered.
	MayRepeat func(failure error) bool
}

// CallHedged returns the first result of call for the indexes below count, as Hedge.Call starts them, or else every failure.
func CallHedged[Result any](ctx context.Context, count int, hedgeDelay time.Duration, call func(ctx context.Context, index int) (Result, error)) (result Result, err error) {
	results := make([]Result, count)
	winnerIndex, failures := Hedge{Delay: hedgeDelay}.Call(ctx, count, func(ctx context.Context, index int) (err error) {
		results[index], err = call(ctx, index)
		return err
	})
	if winnerIndex < 0 {
		return result, errors.Join(failures...)
	}
	return results[winnerIndex], nil
}

// Call returns the first index below count, which must be positive, for which call succeeds, or -1, and the failure of each. It
// cancels the other calls, and waits for them.
//
// The first call runs on the caller's goroutine, so one that succeeds in time needs no other, nor the growth of its stack.
func (rule Hedge) Call(ctx context.Context, count int, call func(ctx context.Context, index int) error) (winnerIndex int, failures []error) {
	if count == 1 {
		if err := call(ctx, 0); err != nil {
			return -1, []error{err}
		}
		return 0, []error{nil}
	}
	h := &hedgedCalls{Hedge: rule, call: call, failures: make([]error, count), finished: make(chan int, count), runningCount: 1}
	h.ctx, h.cancel = context.WithCancel(ctx)
	defer h.cancel()
	winners := make(chan int, 1)
	timer := time.AfterFunc(rule.Delay, func() { winners <- h.runLaterCalls() })
	if h.failures[0] = call(h.ctx, 0); !timer.Stop() {
		h.finished <- 0
		return <-winners, h.failures
	}
	if h.recordResult(0) {
		return 0, h.failures
	}
	return h.runLaterCalls(), h.failures
}

// hedgedCalls is the state of Hedge.Call. The goroutine of runLaterCalls owns it, except that each running call owns its failure.
type hedgedCalls struct {
	Hedge
	ctx    context.Context
	cancel context.CancelFunc
	call   func(ctx context.Context, index int) error

	failures []error
	// finished receives the index of each call that has ended.
	finished     chan int
	runningCount int
	retryIndexes []int
}

// recordResult reports whether the call at index, which has ended, has succeeded.
func (h *hedgedCalls) recordResult(index int) bool {
	if h.runningCount--; h.failures[index] != nil && h.MayRepeat != nil && h.MayRepeat(h.failures[index]) {
		h.retryIndexes = append(h.retryIndexes, index)
	}
	return h.failures[index] == nil
}

// runLaterCalls follows the failure or the delay of the first call. It returns the winner once the calls that it started have ended.
func (h *hedgedCalls) runLaterCalls() (winnerIndex int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer h.cancel()
	startCall := func(index int) {
		h.runningCount++
		calls.Go(func() { h.failures[index] = h.call(h.ctx, index); h.finished <- index })
	}
	for startedCount := 1; startedCount < len(h.failures) || h.runningCount > 0; {
		if startedCount < len(h.failures) && (h.runningCount == 0 || h.MayOverlap == nil || h.MayOverlap(startedCount)) {
			startCall(startedCount)
			startedCount++
		}
		select {
		case index := <-h.finished:
			if h.recordResult(index) {
				return index
			}
		case <-time.After(h.Delay):
			for _, index := range h.retryIndexes {
				startCall(index)
			}
			h.retryIndexes = nil
		}
	}
	return -1
}
