package client

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

// The measurements are in journal/overload.md.
const (
	minClaimWindow = 256
	// sealsPerWindowStep seals widen the window by one claim, and a refusal narrows it by one. So that share of the attempts is refused.
	sealsPerWindowStep = 8
)

// claimWindow bounds the claims that one client has in flight to what overloaded servers complete. It is unlimited until the first
// refusal. The other claims wait in the client, where they cost no server anything, and start oldest first.
type claimWindow struct {
	mutex sync.Mutex
	// limit is at most runningCount whenever a claim waits.
	limit        float64
	runningCount int
	// waiting is ordered by startTime.
	waiting []*waitingClaim
}

type waitingClaim struct {
	startTime time.Time
	// started is closed once the claim counts as running.
	started chan struct{}
}

func newClaimWindow() *claimWindow { return &claimWindow{limit: math.Inf(1)} }

// startClaim counts a claim as running until finishClaim. It first waits for its turn, but not past deadline or the end of ctx.
func (w *claimWindow) startClaim(ctx context.Context, startTime, deadline time.Time) (hasTurn bool) {
	w.mutex.Lock()
	return w.waitForTurn(ctx, startTime, deadline)
}

func (w *claimWindow) canNarrow() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(w.limit, float64(w.runningCount)) >= minClaimWindow+1
}

// requeueClaim narrows the window after the refusal of a running claim, and is then like startClaim.
func (w *claimWindow) requeueClaim(ctx context.Context, startTime, deadline time.Time) {
	w.mutex.Lock()
	w.limit = max(min(w.limit, float64(w.runningCount))-1, minClaimWindow)
	w.runningCount--
	w.waitForTurn(ctx, startTime, deadline)
}

// waitForTurn requires w.mutex, and releases it.
func (w *claimWindow) waitForTurn(ctx context.Context, startTime, deadline time.Time) (hasTurn bool) {
	if len(w.waiting) == 0 && float64(w.runningCount) < w.limit {
		w.runningCount++
		w.mutex.Unlock()
		return true
	}
	queued := &waitingClaim{startTime, make(chan struct{})}
	index := sort.Search(len(w.waiting), func(i int) bool { return w.waiting[i].startTime.After(startTime) })
	w.waiting = slices.Insert(w.waiting, index, queued)
	w.startWaitingClaims()
	w.mutex.Unlock()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-queued.started:
		return true
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index = slices.Index(w.waiting, queued); index < 0 {
		return true
	}
	copy(w.waiting[1:], w.waiting[:index]) // The oldest claims time out first, so this moves few.
	w.waiting, w.runningCount = w.waiting[1:], w.runningCount+1
	return false
}

func (w *claimWindow) finishClaim(isSealed bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningCount--; isSealed {
		w.limit += 1.0 / sealsPerWindowStep
	}
	w.startWaitingClaims()
}

// startWaitingClaims requires w.mutex.
func (w *claimWindow) startWaitingClaims() {
	for ; len(w.waiting) > 0 && float64(w.runningCount) < w.limit; w.waiting = w.waiting[1:] {
		w.runningCount++
		close(w.waiting[0].started)
	}
}
