package admission

import (
	"container/list"
	"sync"
	"time"
)

const (
	// Each principal is guaranteed 1/shareCount of a pool.
	shareCount = 256
	// Designated accounts have a pool of their own, of 1/reservedDivisor of the public capacity.
	reservedDivisor = 4
)

// resource is a capacity for hosts, and a further one for designated accounts.
type resource struct{ public, reserved *pool }

func newResource(capacity int) resource {
	return resource{public: newPool(capacity), reserved: newPool(capacity / reservedDivisor)}
}

// isShedding reports whether a principal within its guaranteed share was refused within shedDuration.
func (r resource) isShedding() bool {
	_, publicTime := r.public.getUsage()
	_, reservedTime := r.reserved.getUsage()
	return min(time.Since(publicTime), time.Since(reservedTime)) < shedDuration
}

// openLease returns an empty lease, which the caller must close.
func (r resource) openLease(owner principal) *lease {
	p := r.public
	if owner.isDesignated {
		p = r.reserved
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	holder := p.holders[owner]
	if holder == nil {
		holder = &holding{principal: owner}
		p.holders[owner] = holder
	}
	holder.leaseCount++
	return &lease{pool: p, holder: holder}
}

// pool divides a capacity between principals. Any principal is admitted while less than 6/8 of it is used, one that holds less
// than an equal part of those 6/8 until 7/8, and one within its guaranteed share until the pool is full. The last lease
// admitted may exceed the limit, so that a large one does not starve.
//
// At its limit, a principal revokes leases that wait for their client: stalled ones, and those of a principal that holds more.
// Other leases end by themselves, and their principal then gets no new one. A guaranteed share protects only leases whose
// client makes progress: a principal within its own share also revokes those of any other that has stopped sending.
type pool struct {
	mutex          sync.Mutex
	capacity, used int
	holders        map[principal]*holding
	// borrowers are the holders that exceed their guaranteed share, so there are about shareCount at most.
	borrowers map[*holding]struct{}
	// waiting holds a clientWait for each revocable lease that waits for its client to send, oldest first.
	waiting list.List
	// lastShedTime is when a principal within its guaranteed share was last refused.
	lastShedTime time.Time
}

// holding is one principal's use of a pool. pool.mutex guards it.
type holding struct {
	principal
	used, leaseCount int
	// revocable holds leases, in the order of their client's last progress.
	revocable list.List
	link      *link
}

// lease is the part of a pool that one request or connection holds. pool.mutex guards it.
type lease struct {
	pool      *pool
	holder    *holding
	amount    int
	isRevoked bool

	// These are set while the lease is revocable. waitStart is zero unless it waits for its client.
	element    *list.Element
	abort      func()
	waitStart  time.Time
	stallTimer *time.Timer
	// isWriting means that the wait is for the client to read.
	isWriting bool
	// waitElement is the lease's element of pool.waiting, or nil.
	waitElement *list.Element
}

// clientWait records that the client of lease has made no progress since startTime.
type clientWait struct {
	lease     *lease
	startTime time.Time
}

func newPool(capacity int) *pool {
	return &pool{capacity: capacity, holders: map[principal]*holding{}, borrowers: map[*holding]struct{}{}}
}

func (p *pool) getUsage() (used int, lastShedTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.used, p.lastShedTime
}

func (p *pool) exceedsShare(amount int) bool { return amount > p.capacity/shareCount }

// exceedsShare reports whether the lease's principal holds more than its guaranteed share.
func (l *lease) exceedsShare() bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.pool.exceedsShare(l.holder.used)
}

// acquireAmount adds amount to a new lease, and reports whether the pool admitted it.
func (l *lease) acquireAmount(amount int) bool {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isWithinShare, eighths := !p.exceedsShare(l.holder.used), 6
	if amount > 8*largeBytes { // A principal's large requests leave an eighth for its small ones.
		eighths--
	}
	if isWithinShare {
		eighths += 2
	} else if l.holder.used*len(p.holders) < p.capacity*eighths/8 {
		eighths++
	}
	return l.addWithinLimit(amount, eighths, isWithinShare)
}

// acquireStream is acquireAmount for an HTTP/2 stream. A principal within its guaranteed share may use a further eighth, so a pool
// that admits its connection also admits its request. The probe of the challenge clock opens only a connection.
func (l *lease) acquireStream() bool {
	if l.exceedsShare() {
		return l.acquireAmount(1)
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.addWithinLimit(1, 9, true)
}

// extendAmount is acquireAmount for a lease that was admitted, whose work would be wasted by a refusal.
func (l *lease) extendAmount(amount int) bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if !l.pool.exceedsShare(l.holder.used + amount) {
		return l.addWithinLimit(amount, 8, true)
	}
	return l.addWithinLimit(amount, 7, !l.pool.exceedsShare(l.holder.used))
}

// chargeAmount adds an amount that is in use already, or subtracts it if it is negative.
func (l *lease) chargeAmount(amount int) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.addLocked(amount)
}

// replaceOldest moves the amount of a borrower's oldest revocable lease to l, and reports whether there was one.
func (l *lease) replaceOldest() bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	oldest := l.holder.getOldestRevocable()
	if oldest == nil || !l.pool.exceedsShare(l.holder.used) {
		return false
	}
	l.addLocked(oldest.amount)
	oldest.revokeLocked()
	return true
}

func (l *lease) addWithinLimit(amount, eighths int, isWithinShare bool) bool {
	// The only lease of a pool is never refused, since a retry would find no more capacity.
	for l.pool.used >= l.pool.capacity*eighths/8 && (l.amount == 0 || l.pool.used > l.amount) {
		victim := l.pool.findVictim(l.holder.used + amount)
		if victim == nil && isWithinShare {
			if victim = l.pool.findStalledLease(); victim == nil {
				l.pool.lastShedTime = time.Now()
			}
		}
		if victim == nil {
			return false
		}
		victim.revokeLocked()
	}
	l.addLocked(amount)
	return !l.isRevoked
}

// findVictim returns a stalled lease, or else one whose principal would keep the most, and at least minRemaining.
func (p *pool) findVictim(minRemaining int) (victim *lease) {
	for borrower := range p.borrowers {
		switch oldest := borrower.getOldestRevocable(); {
		case oldest == nil:
		case oldest.isWriting && oldest.hasWaited(contendedWriteTimeout), !oldest.isWriting && oldest.hasWaited(contendedStallTimeout):
			return oldest
		case borrower.used-oldest.amount >= minRemaining:
			victim, minRemaining = oldest, borrower.used-oldest.amount
		}
	}
	return victim
}

// findStalledLease returns the lease of any principal that has waited longest for its client, if that is contendedStallTimeout or more.
func (p *pool) findStalledLease() *lease {
	if oldest := p.waiting.Front(); oldest != nil && time.Since(oldest.Value.(clientWait).startTime) >= contendedStallTimeout {
		return oldest.Value.(clientWait).lease
	}
	return nil
}

func (h *holding) getOldestRevocable() *lease {
	if h.revocable.Len() == 0 {
		return nil
	}
	return h.revocable.Front().Value.(*lease)
}

func (l *lease) hasWaited(timeout time.Duration) bool {
	return !l.waitStart.IsZero() && time.Since(l.waitStart) >= timeout
}

func (l *lease) addLocked(amount int) {
	if l.isRevoked {
		return
	}
	l.amount += amount
	l.holder.used += amount
	l.pool.used += amount
	if l.pool.exceedsShare(l.holder.used) {
		l.pool.borrowers[l.holder] = struct{}{}
	} else {
		delete(l.pool.borrowers, l.holder)
	}
}

// setAbort makes the lease revocable by a call of abort, or irrevocable if abort is nil. If isWaiting, the lease waits for
// its client from now on, for at most stallTimeout. It reports whether the lease is still valid.
func (l *lease) setAbort(abort func(), isWaiting bool) bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.setAbortLocked(abort, isWaiting)
}

// startWrite is setAbort for a wait until the client reads. Only a borrower loses such a lease before stallTimeout.
func (l *lease) startWrite(abort func()) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.isWriting = l.setAbortLocked(abort, true)
	l.setWaitingLocked(false)
}

func (l *lease) setAbortLocked(abort func(), isWaiting bool) bool {
	l.clearAbort()
	if abort == nil || l.isRevoked {
		return !l.isRevoked
	}
	l.element, l.abort = l.holder.revocable.PushBack(l), abort
	if isWaiting {
		l.waitStart, l.stallTimer = time.Now(), time.AfterFunc(stallTimeout, l.revokeIfStalled)
		l.setWaitingLocked(true)
	}
	return true
}

// setWaiting starts, restarts or ends a revocable lease's wait for its client. Unlike that of setAbort, the wait has no
// timeout, and only a principal within its guaranteed share ends it.
func (l *lease) setWaiting(isWaiting bool) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.setWaitingLocked(isWaiting)
}

// startFinalWait is setWaiting for an irrevocable lease. Only a stall of contendedStallTimeout leads to a call of abort.
func (l *lease) startFinalWait(abort func()) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if !l.isRevoked {
		l.abort = abort
		l.setWaitingLocked(true)
	}
}

func (l *lease) setWaitingLocked(isWaiting bool) {
	if l.waitElement != nil {
		l.pool.waiting.Remove(l.waitElement)
		l.waitElement = nil
	}
	if isWaiting && l.abort != nil {
		l.waitElement = l.pool.waiting.PushBack(clientWait{l, time.Now()})
	}
}

func (l *lease) clearAbort() {
	l.setWaitingLocked(false)
	if l.element != nil {
		l.holder.revocable.Remove(l.element)
	}
	if l.stallTimer != nil {
		l.stallTimer.Stop()
	}
	l.element, l.abort, l.waitStart, l.stallTimer, l.isWriting = nil, nil, time.Time{}, nil, false
}

func (l *lease) revokeIfStalled() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.hasWaited(stallTimeout) {
		l.revokeLocked()
	}
}

func (l *lease) revokeLocked() {
	l.abort()
	l.releaseLocked()
}

func (l *lease) releaseLocked() {
	l.clearAbort()
	l.addLocked(-l.amount)
	l.isRevoked = true
}

// close releases the lease, after which abort is not called. Call it once.
func (l *lease) close() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.releaseLocked()
	if l.holder.leaseCount--; l.holder.leaseCount == 0 {
		delete(l.pool.holders, l.holder.principal)
	}
}
