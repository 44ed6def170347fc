// Package admission bounds the memory and CPU that client requests use. A Gate admits requests by size
// before their bodies are read, and a Scheduler shares a fixed number of workers fairly between clients.
package admission

import (
	"container/list"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	// progressBytes is the amount that a client must send or receive to count as making progress.
	progressBytes = 16 << 10
	// largeBytes is the size above which a body or response takes long enough to transfer to be charged for it.
	largeBytes = 64 << 10
	// StallTimeout is the time without progress after which EvictStalled aborts a request.
	StallTimeout = 5 * time.Second
	// contendedStallTimeout replaces StallTimeout when another request needs the capacity. It must outlast TCP
	// retransmissions, or on a congested link each upload is evicted for one that is no faster.
	contendedStallTimeout = time.Second
	// fairShareRequests is the number of concurrent requests up to which a connection is within its fair share.
	fairShareRequests = 16
)

// Limits configures a Gate.
type Limits struct {
	// CapacityBytes bounds the total charge of the admitted requests. The last one admitted may exceed it, so
	// that a large request is as likely to be admitted as a small one.
	CapacityBytes int
	// OverheadBytes is charged for each request in addition to its body: goroutine, decoded form, small response.
	OverheadBytes int
	// MaxRequestBytes bounds one request body.
	MaxRequestBytes int
}

// Gate admits one class of requests against a memory budget. A request is admitted or refused at once, unless
// it waits in transferQueues for earlier bodies of its host.
//
// The budget is tiered so that no client can take all of it. Past one half, a connection that exceeds
// fairShareRequests is refused. Past three quarters, so is a host that holds more than one half. Large bodies
// that are still arriving hold at most one half together, and a request whose client makes no progress loses
// its share to the next request that needs it.
//
// If the caller reports latencies with RecordLatency, the gate also refuses requests while the admitted ones queue.
type Gate struct {
	limits             Limits
	uploads, downloads transferQueues

	mutex              sync.Mutex
	requestCount       int
	concurrency        concurrencyLimit
	usedBytes          int
	arrivingBytes      int
	hostBytes          map[string]int
	connectionRequests map[string]int
	// blocked holds the tickets that wait for their client, in order of ticket.blockedSince.
	blocked  list.List
	lastShed time.Time
}

// ticket is one admitted request. Gate.mutex guards its fields.
type ticket struct {
	address       string
	chargedBytes  int
	arrivingBytes int
	released      bool

	// These are set while the request waits for its client. abort makes the pending read or write fail.
	blockedElement *list.Element
	blockedSince   time.Time
	abort          func()
}

// NewGate returns a Gate without admitted requests.
func NewGate(limits Limits) *Gate {
	return &Gate{
		limits:             limits,
		uploads:            transferQueues{hosts: map[string]*transferQueue{}},
		downloads:          transferQueues{hosts: map[string]*transferQueue{}},
		concurrency:        newConcurrencyLimit(),
		hostBytes:          map[string]int{},
		connectionRequests: map[string]int{},
	}
}

// GetUsedBytes returns the total charge of the admitted requests.
func (g *Gate) GetUsedBytes() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.usedBytes
}

// GetLastShedTime returns when the gate last refused a connection that was within its fair share.
func (g *Gate) GetLastShedTime() time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lastShed
}

// RecordLatency reports how long an admitted request took after its body had arrived. Report only requests that
// pass through every stage, because a faster one hides the queue.
func (g *Gate) RecordLatency(latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.concurrency.addSample(latency, g.countActiveRequests())
}

// countActiveRequests returns the number of admitted requests that do not wait for their client.
func (g *Gate) countActiveRequests() int { return g.requestCount - g.blocked.Len() }

// EvictStalled aborts the requests that have made no progress for StallTimeout. Call it periodically.
func (g *Gate) EvictStalled() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.evictUntil(StallTimeout, func() bool { return false })
}

// admit charges a new request from address (host:port) whose body needs bufferBytes.
func (g *Gate) admit(address string, bufferBytes int) (*ticket, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isBelowConcurrencyLimit(address) {
		return nil, errQueueing
	}
	if err := g.reclaimCapacity(address, bufferBytes); err != nil {
		return nil, err
	}
	admitted := &ticket{address: address}
	g.requestCount++
	g.connectionRequests[address]++
	g.charge(admitted, g.limits.OverheadBytes, bufferBytes)
	return admitted, nil
}

// grow charges bufferBytes more, for a body of unknown length.
func (g *Gate) grow(admitted *ticket, bufferBytes int) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.reclaimCapacity(admitted.address, bufferBytes); err != nil {
		return err
	}
	if admitted.released {
		return errStalled
	}
	g.charge(admitted, 0, bufferBytes)
	return nil
}

// adjust changes the charge by byteCount, which may be negative. It reports whether the budget had capacity for an
// increase, after evicting stalled requests.
func (g *Gate) adjust(admitted *ticket, byteCount int) (hadCapacity bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hadCapacity = byteCount <= 0 || g.evictUntil(contendedStallTimeout, func() bool { return g.usedBytes < g.limits.CapacityBytes })
	if !admitted.released {
		g.charge(admitted, byteCount, 0)
	}
	return hadCapacity
}

var (
	errFull     = apierror.New(apierror.Overloaded, "the server is at its admission limit for this kind of request")
	errStalled  = apierror.New(apierror.Overloaded, "the request body arrived too slowly")
	errQueueing = apierror.New(apierror.Overloaded, "the registry receives requests of this kind faster than it completes them")
)

// isBelowConcurrencyLimit allows a quarter more to hosts that hold at most half of the charge, so that the host
// that causes an overload is refused first.
func (g *Gate) isBelowConcurrencyLimit(address string) bool {
	maxCount := g.concurrency.maxCount
	if g.hostBytes[GetHost(address)] <= g.usedBytes/2 {
		maxCount += maxCount / 4
	}
	return g.countActiveRequests() < maxCount
}

func (g *Gate) reclaimCapacity(address string, bufferBytes int) error {
	if g.evictUntil(contendedStallTimeout, func() bool { return g.hasCapacity(address, bufferBytes) }) {
		return nil
	}
	if g.connectionRequests[address] < fairShareRequests {
		g.lastShed = time.Now()
	}
	return errFull
}

func (g *Gate) hasCapacity(address string, bufferBytes int) bool {
	half := g.limits.CapacityBytes / 2
	switch {
	case bufferBytes > largeBytes && g.arrivingBytes >= half:
		return false
	case g.connectionRequests[address] >= fairShareRequests:
		return g.usedBytes < half
	case g.hostBytes[GetHost(address)] > half:
		return g.usedBytes < half+half/2
	default:
		return g.usedBytes < g.limits.CapacityBytes
	}
}

// evictUntil aborts requests that have been blocked for timeout, oldest first, until isDone returns true.
// It reports whether that happened.
func (g *Gate) evictUntil(timeout time.Duration, isDone func() bool) bool {
	for !isDone() {
		front := g.blocked.Front()
		if front == nil {
			return false
		}
		oldest := front.Value.(*ticket)
		if time.Since(oldest.blockedSince) < timeout {
			return false
		}
		oldest.abort()
		g.releaseLocked(oldest)
	}
	return true
}

func (g *Gate) charge(admitted *ticket, overheadBytes, bufferBytes int) {
	admitted.chargedBytes += overheadBytes + bufferBytes
	g.usedBytes += overheadBytes + bufferBytes
	g.hostBytes[GetHost(admitted.address)] += overheadBytes + bufferBytes
	if bufferBytes > largeBytes {
		admitted.arrivingBytes += bufferBytes
		g.arrivingBytes += bufferBytes
	}
}

// block records that the request waits for its client from now on. Calling it again records progress.
func (g *Gate) block(admitted *ticket, abort func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if admitted.released {
		return
	}
	admitted.blockedSince, admitted.abort = time.Now(), abort
	if admitted.blockedElement == nil {
		admitted.blockedElement = g.blocked.PushBack(admitted)
	} else {
		g.blocked.MoveToBack(admitted.blockedElement)
	}
}

// unblock ends the wait, after which abort is not called. It reports whether the request was evicted.
func (g *Gate) unblock(admitted *ticket) (evicted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.unblockLocked(admitted)
	return admitted.released
}

func (g *Gate) unblockLocked(admitted *ticket) {
	if admitted.blockedElement != nil {
		g.blocked.Remove(admitted.blockedElement)
		admitted.blockedElement = nil
	}
	g.arrivingBytes -= admitted.arrivingBytes
	admitted.arrivingBytes = 0
}

// release returns the request's charge, unless an eviction already did.
func (g *Gate) release(admitted *ticket) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !admitted.released {
		g.releaseLocked(admitted)
	}
}

func (g *Gate) releaseLocked(admitted *ticket) {
	g.unblockLocked(admitted)
	admitted.released = true
	g.requestCount--
	g.usedBytes -= admitted.chargedBytes
	subtractCount(g.hostBytes, GetHost(admitted.address), admitted.chargedBytes)
	subtractCount(g.connectionRequests, admitted.address, 1)
}

func subtractCount(counts map[string]int, key string, amount int) {
	if counts[key] -= amount; counts[key] == 0 {
		delete(counts, key)
	}
}
