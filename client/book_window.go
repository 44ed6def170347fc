package client

import (
	"context"
	"sync/atomic"
	"time"
)

// minBookSlotCount wallets need about 1 s for a call at the slowest upload rate.
const minBookSlotCount = 32

// bookWindow limits the wallets that ClaimBook has in progress. It grows while their GetGaps takes at most maxDuration and
// shrinks otherwise, because the requests of a full window would time out together on a slow link.
type bookWindow struct {
	maxDuration time.Duration
	// freeSlots has one element for each slot that is not in use. slotCount also counts the others.
	freeSlots chan struct{}
	slotCount atomic.Int64
}

func newBookWindow(maxDuration time.Duration) *bookWindow {
	window := &bookWindow{maxDuration: maxDuration, freeSlots: make(chan struct{}, bookWorkerCount)}
	window.slotCount.Store(minBookSlotCount)
	for range minBookSlotCount {
		window.freeSlots <- struct{}{}
	}
	return window
}

// acquireSlot returns false if ctx has ended.
func (w *bookWindow) acquireSlot(ctx context.Context) bool {
	select {
	case <-w.freeSlots:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// releaseSlot takes the duration of the wallet's GetGaps.
func (w *bookWindow) releaseSlot(gapsDuration time.Duration) {
	change := int64(1)
	if gapsDuration > w.maxDuration {
		change = -1
	}
	if count := w.slotCount.Load(); count+change < minBookSlotCount || count+change > bookWorkerCount || !w.slotCount.CompareAndSwap(count, count+change) {
		change = 0
	}
	for range 1 + change {
		w.freeSlots <- struct{}{}
	}
}
