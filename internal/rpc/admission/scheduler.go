package admission

import (
	"context"
	"strconv"
	"sync"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
)

// scheduler runs CPU-bound tasks on a fixed number of workers. It serves waiting tasks round-robin: between hosts and
// designated accounts, then between parties, then between connections. So a client's backlog delays only that client.
// The queue needs no limit, because each task belongs to a request or connection that a pool admitted.
type scheduler struct {
	mutex sync.Mutex
	// idleCount is 0 whenever a task waits.
	idleCount int
	waiting   fairQueue
}

// waiter is a queued task. It receives its worker from started, unless canceled is closed first.
type waiter struct {
	started  chan struct{}
	canceled <-chan struct{}
}

func newScheduler(workerCount int) *scheduler { return &scheduler{idleCount: max(1, workerCount)} }

// runTask waits for a worker, and calls task on the caller's goroutine.
func runTask[T any](ctx context.Context, s *scheduler, owner party, address string, task func() (T, error)) (result T, err error) {
	if err := s.acquireWorker(ctx, owner, address); err != nil {
		return result, err
	}
	defer s.releaseWorker()
	return task()
}

// acquireWorker returns a refusal if ctx ends first. address identifies the connection.
func (s *scheduler) acquireWorker(ctx context.Context, owner party, address string) error {
	if ctx.Err() == nil {
		started := s.enqueueWaiter(ctx, owner, address)
		if started == nil {
			return nil
		}
		select {
		case <-started:
			return nil
		case <-ctx.Done():
		}
	}
	return apierror.New(apierror.Overloaded, "the request ended while it was queued: %v", ctx.Err())
}

// enqueueWaiter returns nil if it took an idle worker instead.
func (s *scheduler) enqueueWaiter(ctx context.Context, owner party, address string) (started <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleCount > 0 {
		s.idleCount--
		return nil
	}
	queued := waiter{started: make(chan struct{}), canceled: ctx.Done()}
	s.waiting.pushWaiter(queued, strconv.FormatBool(owner.isDesignated), owner.name, address)
	return queued.started
}

func (s *scheduler) releaseWorker() {
	for next, ok := s.dequeueWaiter(); ok; next, ok = s.dequeueWaiter() {
		select {
		case next.started <- struct{}{}:
			return
		case <-next.canceled:
		}
	}
}

// dequeueWaiter makes the caller's worker idle if no task waits.
func (s *scheduler) dequeueWaiter() (next waiter, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiting.isEmpty() {
		s.idleCount++
		return next, false
	}
	return s.waiting.popWaiter(), true
}

// pacer divides a rate between parties: the one worker of its queue waits for the next tokens.
type pacer struct {
	queue  *scheduler
	tokens *rate.Limiter
}

func newPacer(perSecond, burst int) pacer {
	return pacer{queue: newScheduler(1), tokens: rate.NewLimiter(rate.Limit(perSecond), burst)}
}

func (p pacer) waitForTokens(ctx context.Context, address string, tokenCount int) error {
	if err := p.queue.acquireWorker(ctx, getHost(address), address); err != nil {
		return err
	}
	defer p.queue.releaseWorker()
	return p.tokens.WaitN(ctx, min(tokenCount, p.tokens.Burst()))
}

// fairQueue is a tree of queues. A leaf is first in, first out; an inner node is round-robin between its children, none
// of which is empty.
type fairQueue struct {
	key        string
	waiters    []waiter
	children   map[string]*fairQueue
	childOrder []*fairQueue
}

func (q *fairQueue) isEmpty() bool { return len(q.waiters) == 0 && len(q.childOrder) == 0 }

// pushWaiter appends queued to the leaf at path, and returns that leaf's length.
func (q *fairQueue) pushWaiter(queued waiter, path ...string) int {
	if len(path) == 0 {
		q.waiters = append(q.waiters, queued)
		return len(q.waiters)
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

// popWaiter removes the next waiter. The queue must not be empty.
func (q *fairQueue) popWaiter() waiter {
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
