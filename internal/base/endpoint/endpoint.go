// Package endpoint decides which of several servers gets a call: a client's replica or source, a gateway's replica, the peer that
// has a pack, or a certificate's signer. It reads no clock, so a simulation can use it too.
//
// Package outlier tells which endpoints are slow, and parallel.Hedge overlaps calls in the order that Sort gives.
package endpoint

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Rank orders endpoints by its fields in turn. The lowest is called first, and a caller leaves the fields that it does not track 0.
type Rank struct {
	// FailureCost is positive after a recent failure: the remaining demotion, the number of failed attempts, or 1 to rank all failures equally.
	FailureCost int64
	// Penalty is for an endpoint that works but should be spared, such as a slow one.
	Penalty int
	// Load is the number of calls or items in flight.
	Load int64
	// LastCallTime makes equal endpoints take turns.
	LastCallTime time.Duration
}

// Compare is negative if r is called before other.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.FailureCost, other.FailureCost), cmp.Compare(r.Penalty, other.Penalty),
		cmp.Compare(r.Load, other.Load), cmp.Compare(r.LastCallTime, other.LastCallTime))
}

// Select returns the first of the endpoints with the lowest rank. endpoints must not be empty.
func Select[Endpoint any](endpoints []Endpoint, getRank func(Endpoint) Rank) Endpoint {
	return slices.MinFunc(endpoints, func(left, right Endpoint) int { return getRank(left).Compare(getRank(right)) })
}

// Sort orders endpoints by rank, and keeps the order of equal ones.
func Sort[Endpoint any](endpoints []Endpoint, getRank func(Endpoint) Rank) {
	slices.SortStableFunc(endpoints, func(left, right Endpoint) int { return getRank(left).Compare(getRank(right)) })
}

// Demotion is the period after a failure in which an endpoint is called last. It never excludes the endpoint, which may be the only one left.
//
// The zero value has no failure. A failure stays recorded after its period has ended, until Clear. It is safe for concurrent use, and has no lock.
type Demotion struct{ endTime atomic.Pointer[time.Time] }

// Start records a failure at now, and replaces any earlier period.
func (d *Demotion) Start(now time.Time, duration time.Duration) {
	d.endTime.Store(new(now.Add(duration)))
}

// Clear removes the recorded failure.
func (d *Demotion) Clear() { d.endTime.Store(nil) }

// HasFailure reports whether Start was called after the last Clear.
func (d *Demotion) HasFailure() bool { return d.endTime.Load() != nil }

// GetRemaining returns the rest of the period, or 0.
func (d *Demotion) GetRemaining(now time.Time) time.Duration {
	if endTime := d.endTime.Load(); endTime != nil {
		return max(endTime.Sub(now), 0)
	}
	return 0
}

// Renew starts another period if a failure is recorded. A caller that renews it with each call sends one call in each period, until one succeeds.
func (d *Demotion) Renew(now time.Time, duration time.Duration) {
	if endTime := d.endTime.Load(); endTime != nil {
		d.endTime.CompareAndSwap(endTime, new(now.Add(duration)))
	}
}
