package evm

import "sync"

const initialConcurrency, maxConcurrency = 4, 32

// adaptiveLimiter bounds the requests in flight as TCP bounds its window: the limit doubles in each round trip until the
// endpoint is first overloaded, is halved by each overload, and then grows by one in each round trip.
type adaptiveLimiter struct {
	released      *sync.Cond
	limit         float64
	inFlightCount int
	// decreaseCount lets the requests that were in flight together halve the limit only once.
	decreaseCount int
}

func newAdaptiveLimiter() *adaptiveLimiter {
	return &adaptiveLimiter{released: sync.NewCond(new(sync.Mutex)), limit: initialConcurrency}
}

// acquireSlot waits until a request may start. Every request has a timeout, so it needs no context.
func (l *adaptiveLimiter) acquireSlot() (release func(isOverloaded bool)) {
	l.released.L.Lock()
	defer l.released.L.Unlock()
	for l.inFlightCount >= int(l.limit) {
		l.released.Wait()
	}
	l.inFlightCount++
	decreaseCount := l.decreaseCount
	return func(isOverloaded bool) {
		l.released.L.Lock()
		defer l.released.L.Unlock()
		l.inFlightCount--
		switch {
		case decreaseCount != l.decreaseCount:
		case isOverloaded:
			l.limit = max(l.limit/2, 1)
			l.decreaseCount++
		case decreaseCount == 0:
			l.limit = min(l.limit+1, maxConcurrency)
		default:
			l.limit = min(l.limit+1/l.limit, maxConcurrency)
		}
		l.released.Broadcast()
	}
}

func (l *adaptiveLimiter) getLimit() int {
	l.released.L.Lock()
	defer l.released.L.Unlock()
	return int(l.limit)
}
