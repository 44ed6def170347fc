package admission

import (
	"context"
	"slices"
	"sync"
	"time"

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
	// maxQueueLength, unless 0, bounds the waiters at one path. The youngest is refused.
	maxQueueLength int
	// parent is nil, or a scheduler of which each worker of this one needs a worker too.
	parent *scheduler
	// capacity is the sum of idleCount and the workers in use.
	capacity int
	isBulk   bool
}

// waiter is a queued task. scheduler.mutex guards it.
type waiter struct {
	// workerCount is 0 once the waiter has its workers or has left.
	workerCount int
	// startTime orders the waiters at one path. Zero values keep their order of arrival.
	startTime time.Time
	// done is closed once the waiter has its workers, or a refusal.
	done    chan struct{}
	refusal error
}

func newScheduler(workerCount int) *scheduler {
	return &scheduler{idleCount: max(1, workerCount), capacity: max(1, workerCount)}
}

// setCapacity changes the number of workers. Running tasks keep theirs.
func (s *scheduler) setCapacity(workerCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleCount, s.capacity = s.idleCount+workerCount-s.capacity, workerCount
	s.startWaiters()
}

// runTask waits for a worker, and calls task on the caller's goroutine.
func runTask[T any](ctx context.Context, s *scheduler, owner principal, address string, task func() (T, error)) (result T, err error) {
	if err := s.acquireWorker(ctx, owner, address); err != nil {
		return result, err
	}
	defer s.addIdle(1)
	return task()
}

// acquireWorker takes a worker as soon as one is idle. It returns a refusal if ctx ends first. address identifies
// the connection.
func (s *scheduler) acquireWorker(ctx context.Context, owner principal, address string) error {
	return s.acquireInQueue(ctx, 1, owner.name, address)
}

// acquireInQueue is acquireWorker for workerCount workers and a waiter at path in the fairQueue. It precedes the waiters at every longer path with that prefix.
func (s *scheduler) acquireInQueue(ctx context.Context, workerCount int, path ...string) error {
	err := s.acquireByAge(ctx, workerCount, time.Time{}, path...)
	if err == nil && s.parent != nil {
		if err = s.parent.acquireInQueue(ctx, workerCount, path...); err != nil {
			s.addOwnIdle(workerCount)
		}
	}
	return err
}

// acquireByAge is acquireInQueue for a request whose first attempt was at startTime. It ignores s.parent.
func (s *scheduler) acquireByAge(ctx context.Context, workerCount int, startTime time.Time, path ...string) error {
	if ctx.Err() != nil {
		return errCallerLeft
	}
	if s.tryAcquire(workerCount) {
		return nil
	}
	queued := &waiter{workerCount: workerCount, startTime: startTime, done: make(chan struct{})}
	s.mutex.Lock()
	if queue := s.waiting.pushWaiter(queued, path...); s.maxQueueLength > 0 {
		queue.limitLength(s.maxQueueLength)
	}
	s.startWaiters()
	s.mutex.Unlock()
	select {
	case <-queued.done:
		return queued.refusal
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued.refusal == nil {
		s.idleCount += workerCount - queued.workerCount
	}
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
	if s.parent != nil {
		s.parent.addIdle(workerCount)
	}
	s.addOwnIdle(workerCount)
}

func (s *scheduler) addOwnIdle(workerCount int) {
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
		close(next.done)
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

// fairQueue is a tree of queues. A node serves its own waiters oldest first, and then its children round-robin, none
// of which is empty.
type fairQueue struct {
	key        string
	waiters    []*waiter
	children   map[string]*fairQueue
	childOrder []*fairQueue
}

func (q *fairQueue) isEmpty() bool { return len(q.waiters) == 0 && len(q.childOrder) == 0 }

// pushWaiter inserts queued into the node at path, and returns that node.
func (q *fairQueue) pushWaiter(queued *waiter, path ...string) *fairQueue {
	if len(path) == 0 {
		index := len(q.waiters)
		for index > 0 && q.waiters[index-1].startTime.After(queued.startTime) {
			index--
		}
		q.waiters = slices.Insert(q.waiters, index, queued)
		return q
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
	return child.pushWaiter(queued, path[1:]...)
}

// limitLength refuses the youngest of the node's own waiters, if they have just come to exceed maxLength.
func (q *fairQueue) limitLength(maxLength int) {
	if len(q.waiters) > maxLength {
		q.waiters = slices.DeleteFunc(q.waiters, func(queued *waiter) bool { return queued.workerCount == 0 })
	}
	if len(q.waiters) > maxLength {
		youngest := q.waiters[maxLength]
		youngest.refusal, q.waiters = newQueueRefusal(youngest.startTime.Sub(q.waiters[0].startTime)), q.waiters[:maxLength]
		close(youngest.done)
	}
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
