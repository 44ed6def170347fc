package packcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
)

const (
	// deferralPeriod is the time between the packs that an omitted voter gets all the same, so that it can report that it has caught up.
	deferralPeriod = 250 * time.Millisecond
	// hedgeDelay after its first stored copy, a pack that still lacks a majority goes to the omitted voters too.
	hedgeDelay = 300 * time.Millisecond
)

// Deferrals has each voter that is behind in the log, with the time of its next probe. One writer sends it only those, and the packs that
// would otherwise lack a majority. Packs are five sixths of a replica's traffic, and it fetches the omitted ones once it has caught up. See journal/catch-up.md.
//
// Durability does not depend on it, because Replication counts only stored copies. Neither it nor its deliveries are safe for concurrent use.
type Deferrals map[uint64]time.Duration

// Delivery decides when each Put of one pack is sent.
type Delivery struct {
	deferrals    Deferrals
	due, omitted []Put
	// pendingIDs are the responsive voters that are not deferred and have yet to answer. spareCount of them may fail.
	pendingIDs []uint64
	spareCount int
	// hedgeTime is 0 until the first copy is stored.
	hedgeTime time.Duration
}

// StartDelivery takes the result of Replication.ListPuts. It omits no voter from a series' pack, or unless the responsive others are a majority.
func (d Deferrals) StartDelivery(now time.Duration, puts []Put, isResponsive func(replicaID uint64) bool) *Delivery {
	started := &Delivery{deferrals: d}
	for _, put := range puts {
		probeTime, isDeferred := d[put.ReplicaID]
		if now < probeTime && put.Priority != packstore.PrioritySeries {
			started.omitted = append(started.omitted, put)
			continue
		}
		if started.due = append(started.due, put); isDeferred {
			d[put.ReplicaID] = now + deferralPeriod
		} else if isResponsive(put.ReplicaID) {
			started.pendingIDs = append(started.pendingIDs, put.ReplicaID)
		}
	}
	started.spareCount = len(started.pendingIDs) - (len(puts)/2 + 1)
	for i := range started.due {
		if started.spareCount <= 1 && len(started.omitted) > 0 { // As in ListPuts, the followers lack a majority and one to spare.
			started.due[i].Priority = min(started.due[i].Priority, packstore.PriorityClaim)
		}
	}
	return started
}

// TakeDuePuts returns the puts to send now. Call it at the start, after each response and once in each TimerInterval, until the pack is durable.
func (d *Delivery) TakeDuePuts(now time.Duration) (puts []Put) {
	puts, d.due = d.due, nil
	isOverdue := d.hedgeTime != 0 && now >= d.hedgeTime
	if len(d.omitted) == 0 || d.spareCount >= 0 && !isOverdue {
		return puts
	}
	if isOverdue { // The next packs must not wait for a stalled voter.
		for _, id := range d.pendingIDs {
			d.deferrals[id] = now + deferralPeriod
		}
	}
	puts, d.omitted = append(puts, d.omitted...), nil
	return puts
}

// RecordResponse takes the result of a Put, also after the pack has become durable.
func (d *Delivery) RecordResponse(now time.Duration, replicaID uint64, isCopyingLog bool, err error) {
	if i := slices.Index(d.pendingIDs, replicaID); i >= 0 {
		if d.pendingIDs = slices.Delete(d.pendingIDs, i, i+1); err != nil {
			d.spareCount--
		}
	}
	if err != nil { // A voter that is too slow to answer stays deferred.
		return
	}
	if d.hedgeTime = cmp.Or(d.hedgeTime, now+hedgeDelay); isCopyingLog {
		d.deferrals[replicaID] = now + deferralPeriod
	} else {
		delete(d.deferrals, replicaID)
	}
}
