package admission

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

// slotTimeout is how long a request waits for a slot of its class. A wait costs less than a refusal and a resend, and it
// absorbs a burst or a short stall. See journal/admission.md.
const slotTimeout = 500 * time.Millisecond

var errQueueing = apierror.New(apierror.Overloaded, "the server receives requests of this kind faster than it completes them")

// acquireSlots takes slotCount of the slots that bound the requests of target in progress, until the request's first output.
// A designated account needs none, and a host within its guaranteed share of memory never waits.
func (e *exchange) acquireSlots(ctx context.Context, target *class, slotCount int) error {
	if target.slots == nil || e.principal.isDesignated {
		return nil
	}
	if e.skipsSlotQueue {
		target.slots.addIdle(-slotCount)
	} else if !target.slots.tryAcquire(slotCount) {
		ctx, cancel := context.WithTimeout(ctx, slotTimeout)
		defer cancel()
		if target.slots.acquireWorkers(ctx, e.principal, "", slotCount) != nil {
			return errQueueing
		}
	}
	e.slots, e.slotCount = target.slots, slotCount
	return nil
}

func (e *exchange) releaseSlots() {
	if e.slots != nil {
		e.slots.addIdle(e.slotCount)
		e.slots = nil
	}
}
