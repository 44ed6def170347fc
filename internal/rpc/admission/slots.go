package admission

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

// slotTimeout is how long a request waits for a slot of its class. A wait costs less than a refusal and a resend, and it
// absorbs a burst or a short stall. See journal/admission.md.
const slotTimeout = 500 * time.Millisecond

const minRetryAfter, maxRetryAfter = 50 * time.Millisecond, 2 * time.Second

var errQueueing = apierror.New(apierror.Overloaded, "the server receives requests of this kind faster than it completes them")

// newQueueRefusal refuses a request that is younger by ageDifference than the next one to start, which is about how long its turn
// will take.
func newQueueRefusal(ageDifference time.Duration) error {
	refusal := *errQueueing
	refusal.RetryAfter = min(max(ageDifference, minRetryAfter), maxRetryAfter)
	return &refusal
}

// acquireSlots takes slotCount of the slots that bound the requests of target in progress, until the request's first output.
// A designated account needs none, and a host within its guaranteed share of memory never waits. The others take turns, and
// each host's oldest request goes first, so a false age displaces no other host.
func (e *exchange) acquireSlots(ctx context.Context, target *class, slotCount int) error {
	if target.slots == nil || e.principal.isDesignated {
		return nil
	}
	if e.skipsSlotQueue {
		target.slots.addIdle(-slotCount)
	} else if !target.slots.tryAcquire(slotCount) {
		ctx, cancel := context.WithTimeout(ctx, slotTimeout)
		defer cancel()
		if err := target.slots.acquireByAge(ctx, slotCount, e.startTime, e.principal.name); errors.Is(err, errCallerLeft) {
			return newQueueRefusal(0)
		} else if err != nil {
			return err
		}
	}
	e.slotsMutex.Lock()
	defer e.slotsMutex.Unlock()
	e.slots, e.slotCount = target.slots, slotCount
	return nil
}

// StartCommitWait releases three quarters, rounded down, of the slots of claimCount verified claims, which need no processor until
// their commit. The other quarter still bounds the claims that wait for a stalled log, so the slots fill before the memory does.
func StartCommitWait(ctx context.Context, claimCount int) {
	getExchange(ctx).releaseSlotsUpTo(claimCount * 3 / 4)
}

func (e *exchange) releaseSlots() { e.releaseSlotsUpTo(math.MaxInt) }

func (e *exchange) releaseSlotsUpTo(maxCount int) {
	e.slotsMutex.Lock()
	defer e.slotsMutex.Unlock()
	if releasedCount := min(maxCount, e.slotCount); releasedCount > 0 {
		e.slots.addIdle(releasedCount)
		e.slotCount -= releasedCount
	}
}
