package client

import (
	"context"
	"sync/atomic"
	"time"
)

// bookWindow limits the wallets that ClaimBook has in progress. It grows while they finish within maxDuration and shrinks
// otherwise, because the requests of a full window would time out together on a slow link.
type bookWindow struct {
	maxDuration time.Duration
	// freeSlots has one element for each slot that is not in use. slotCount also counts the others.
	freeSlots chan struct{}
	slotCount atomic.Int64
}

func newBookWindow(maxDuration time.Duration) *bookWindow {
	window := &bookWindow{maxDuration: maxDuration, freeSlots: make(chan struct{}, bookWorkerCount)}
	window.slotCount.Store(maxBookSourceCalls)
	for range maxBookSourceCalls {
		window.freeSlots <- struct{}{}
	}
	return window
}

// acquireSlot returns the function that releases the slot, or nil if ctx has ended.
func (w *bookWindow) acquireSlot(ctx context.Context) (release func()) {
	select {
	case <-w.freeSlots:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil
	}
	startTime := time.Now()
	return func() {
		change := int64(1)
		if time.Since(startTime) > w.maxDuration {
			change = -1
		}
		if count := w.slotCount.Load(); count+change < maxBookSourceCalls || count+change > bookWorkerCount || !w.slotCount.CompareAndSwap(count, count+change) {
			change = 0
		}
		for range 1 + change {
			w.freeSlots <- struct{}{}
		}
	}
}
