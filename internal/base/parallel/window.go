package parallel

import (
	"context"
	"sync/atomic"
)

// Window limits concurrent calls. It starts at its minimum, grows with each quick call and shrinks with each slow one, because
// the requests of a full window would time out together on a slow link.
type Window struct {
	minSlotCount int64
	// freeSlots has one element for each slot that is not in use. slotCount also counts the others.
	freeSlots chan struct{}
	slotCount atomic.Int64
}

// NewWindow returns a window of minSlotCount slots, which can grow to maxSlotCount.
func NewWindow(minSlotCount, maxSlotCount int64) *Window {
	window := &Window{minSlotCount: minSlotCount, freeSlots: make(chan struct{}, maxSlotCount)}
	window.slotCount.Store(minSlotCount)
	for range minSlotCount {
		window.freeSlots <- struct{}{}
	}
	return window
}

// AcquireSlot returns false if ctx has ended.
func (w *Window) AcquireSlot(ctx context.Context) bool {
	select {
	case <-w.freeSlots:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// ReleaseSlot ends a call.
func (w *Window) ReleaseSlot(wasSlow bool) {
	change := int64(1)
	if wasSlow {
		change = -1
	}
	if count := w.slotCount.Load(); count+change < w.minSlotCount || count+change > int64(cap(w.freeSlots)) || !w.slotCount.CompareAndSwap(count, count+change) {
		change = 0
	}
	for range 1 + change {
		w.freeSlots <- struct{}{}
	}
}
