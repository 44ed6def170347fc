package admission

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
)

var errCallerLeft = apierror.New(apierror.Overloaded, "the request ended while it was queued")

// scheduler divides a fixed number of workers, or of a class's slots. It serves waiters round-robin between principals, and
// then between connections. So a client's backlog delays only that client. The queue needs no limit, because each waiter
// belongs to a request or connection that a pool admitted.
type scheduler struct {
	mutex sync.Mutex
	// idleCount is at most 0 whenever a task waits. It is negative after a waiter has taken more workers than were idle.
	idleCount int
	waiting   fairQueue
}

// waiter is a queued task. scheduler.mutex guards it.
type waiter struct {
	// workerCount is 0 once the waiter has its workers or has left.
	workerCount int
	started     chan struct{}
}

func newScheduler(workerCount int) *scheduler { return &scheduler{idleCount: max(1, workerCount)} }

// runTask waits for a worker, and calls task on the caller's goroutine.
func runTask[T any](ctx context.Context, s *scheduler, owner principal, address string, task func() (T, error)) (result T, err error) {
	if err := s.acquireWorkers(ctx, owner, address, 1); err != nil {
		return result, err
	}
	defer s.addIdle(1)
	return task()
}

// acquireWorkers takes workerCount workers as soon as one is idle. It returns a refusal if ctx ends first. address identifies
// the connection.
func (s *scheduler) acquireWorkers(ctx context.Context, owner principal, address string, workerCount int) error {
	return s.acquireInQueue(ctx, workerCount, owner.name, address)
}

// acquireInQueue is acquireWorkers for a waiter at path in the fairQueue. It precedes the waiters at every longer path with that prefix.
func (s *scheduler) acquireInQueue(ctx context.Context, workerCount int, path ...string) error {
	if ctx.Err() != nil {
		return errCallerLeft
	}
	if s.tryAcquire(workerCount) {
		return nil
	}
	queued := &waiter{workerCount: workerCount, started: make(chan struct{})}
	s.mutex.Lock()
	s.waiting.pushWaiter(queued, path...)
	s.startWaiters()
	s.mutex.Unlock()
	select {
	case <-queued.started:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleCount += workerCount - queued.workerCount
	queued.workerCount = 0
	s.startWaiters()
	return errCallerLeft
}

func (s *scheduler) tryAcquire(workerCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleCount <= 0 {
		return false
	}
	s.idleCount -= workerCount
	return true
}

// addIdle releases workerCount workers, or takes them without waiting if it is negative.
func (s *scheduler) addIdle(workerCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleCount += workerCount
	s.startWaiters()
}

// startWaiters requires s.mutex.
func (s *scheduler) startWaiters() {
	for s.idleCount > 0 && !s.waiting.isEmpty() {
		next := s.waiting.popWaiter()
		s.idleCount -= next.workerCount
		next.workerCount = 0
		close(next.started)
	}
}

// pacer divides a rate between principals: the one worker of its queue waits for the next tokens.
type pacer struct {
	queue  *scheduler
	tokens *rate.Limiter
}

func newPacer(perSecond, burst int) pacer {
	return pacer{queue: newScheduler(1), tokens: rate.NewLimiter(rate.Limit(perSecond), burst)}
}

// waitForTokens divides the turns of a host between its procedures before its connections, so that hundreds of watchers do not
// starve a decision feed on their address.
func (p pacer) waitForTokens(ctx context.Context, address, procedure string, tokenCount int) error {
	if err := p.queue.acquireInQueue(ctx, 1, getHost(address).name, procedure, address); err != nil {
		return err
	}
	defer p.queue.addIdle(1)
	return p.tokens.WaitN(ctx, min(tokenCount, p.tokens.Burst()))
}

// fairQueue is a tree of queues. A node serves its own waiters first in, first out, and then its children round-robin, none
// of which is empty.
type fairQueue struct {
	key        string
	waiters    []*waiter
	children   map[string]*fairQueue
	childOrder []*fairQueue
}

func (q *fairQueue) isEmpty() bool { return len(q.waiters) == 0 && len(q.childOrder) == 0 }

// pushWaiter appends queued to the node at path.
func (q *fairQueue) pushWaiter(queued *waiter, path ...string) {
	if len(path) == 0 {
		q.waiters = append(q.waiters, queued)
		return
	}
	child := q.children[path[0]]
	if child == nil {
		if q.children == nil {
			q.children = map[string]*fairQueue{}
		}
		child = &fairQueue{key: path[0]}
		q.children[child.key] = child
		q.childOrder = append(q.childOrder, child)
	}
	child.pushWaiter(queued, path[1:]...)
}

// popWaiter removes the next waiter. The queue must not be empty.
func (q *fairQueue) popWaiter() *waiter {
	if len(q.waiters) > 0 {
		next := q.waiters[0]
		q.waiters = q.waiters[1:]
		return next
	}
	child := q.childOrder[0]
	q.childOrder = q.childOrder[1:]
	next := child.popWaiter()
	if child.isEmpty() {
		delete(q.children, child.key)
	} else {
		q.childOrder = append(q.childOrder, child)
	}
	return next
}
