package client

import (
	"context"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

// hedgeCalls returns the first index below count for which call succeeds, or -1, and the failure of each. It starts each
// call once an earlier one has failed or hedgeDelay has passed. While it waits for a slow call, it repeats those that
// failed for a transient reason, so a silent source cannot hide that another one has caught up. Unless mayOverlap
// allows it, a call starts only when no other is running.
//
// The first call runs on the caller's goroutine, so one that succeeds in time needs no other, nor the growth of its stack.
func hedgeCalls(
	ctx context.Context, count int, hedgeDelay time.Duration, mayOverlap func(index int) bool, call func(ctx context.Context, index int) error,
) (winnerIndex int, failures []error) {
	if count == 1 {
		if err := call(ctx, 0); err != nil {
			return -1, []error{err}
		}
		return 0, []error{nil}
	}
	h := &hedge{delay: hedgeDelay, mayOverlap: mayOverlap, call: call, failures: make([]error, count), finished: make(chan int, count), runningCount: 1}
	h.ctx, h.cancel = context.WithCancel(ctx)
	defer h.cancel()
	winners := make(chan int, 1)
	timer := time.AfterFunc(hedgeDelay, func() { winners <- h.runLaterCalls() })
	if h.failures[0] = call(h.ctx, 0); !timer.Stop() {
		h.finished <- 0
		return <-winners, h.failures
	}
	if h.recordResult(0) {
		return 0, h.failures
	}
	return h.runLaterCalls(), h.failures
}

// hedge is the state of hedgeCalls. The goroutine of runLaterCalls owns it, except that each running call owns its failure.
type hedge struct {
	ctx        context.Context
	cancel     context.CancelFunc
	delay      time.Duration
	mayOverlap func(index int) bool
	call       func(ctx context.Context, index int) error

	failures []error
	// finished receives the index of each call that has ended.
	finished     chan int
	runningCount int
	retryIndexes []int
}

// recordResult reports whether the call at index, which has ended, has succeeded.
func (h *hedge) recordResult(index int) bool {
	if h.runningCount--; apierror.IsRetryable(h.failures[index]) {
		h.retryIndexes = append(h.retryIndexes, index)
	}
	return h.failures[index] == nil
}

// runLaterCalls follows the failure or the delay of the first call. It returns the winner once the calls that it started have ended.
func (h *hedge) runLaterCalls() (winnerIndex int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer h.cancel()
	startCall := func(index int) {
		h.runningCount++
		calls.Go(func() { h.failures[index] = h.call(h.ctx, index); h.finished <- index })
	}
	for startedCount := 1; startedCount < len(h.failures) || h.runningCount > 0; {
		if startedCount < len(h.failures) && (h.runningCount == 0 || h.mayOverlap(startedCount)) {
			startCall(startedCount)
			startedCount++
		}
		select {
		case index := <-h.finished:
			if h.recordResult(index) {
				return index
			}
		case <-time.After(h.delay):
			for _, index := range h.retryIndexes {
				startCall(index)
			}
			h.retryIndexes = nil
		}
	}
	return -1
}
