package admission

import (
	"container/list"
	"sync"
	"time"
)

// lateThreshold is the time in the queue after which a task counts as late.
const lateThreshold = 250 * time.Millisecond

// Scheduler runs CPU-bound tasks on a fixed number of workers. Waiting tasks are served round-robin between
// hosts, and between the connections of a host, so a client's backlog delays only that client. The queue has
// no limit of its own, because every task belongs to a request that a Gate admitted.
type Scheduler struct {
	mutex sync.Mutex
	// idleCount is 0 whenever a task waits.
	idleCount int
	waiting   fairQueue
	// fairArrivals holds the arrival times of the waiting tasks that are within their connection's fair share.
	fairArrivals list.List
	lastLate     time.Time
}

// waiter is a queued task.
type waiter struct {
	started chan struct{}
	// arrival is the task's element of Scheduler.fairArrivals, or nil.
	arrival *list.Element
}

// NewScheduler returns a Scheduler that runs at most workerCount tasks at once.
func NewScheduler(workerCount int) *Scheduler {
	return &Scheduler{idleCount: workerCount}
}

// Run waits for the turn of the client at address (host:port), and calls task on the caller's goroutine.
// task must not wait for the network.
func (s *Scheduler) Run(address string, task func() error) error {
	s.acquireWorker(address)
	defer s.releaseWorker()
	return task()
}

// GetLastLateTime returns the last time at which a task within its connection's fair share was late.
func (s *Scheduler) GetLastLateTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLastLate()
	return s.lastLate
}

func (s *Scheduler) acquireWorker(address string) {
	if queued := s.enqueueWaiter(address); queued != nil {
		<-queued.started
	}
}

// enqueueWaiter returns nil if it took an idle worker instead.
func (s *Scheduler) enqueueWaiter(address string) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleCount > 0 {
		s.idleCount--
		return nil
	}
	queued := &waiter{started: make(chan struct{})}
	if backlog := s.waiting.push(queued, GetHost(address), address); backlog <= fairShareRequests {
		queued.arrival = s.fairArrivals.PushBack(time.Now())
	}
	return queued
}

func (s *Scheduler) releaseWorker() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiting.isEmpty() {
		s.idleCount++
		return
	}
	next := s.waiting.pop()
	if next.arrival != nil {
		s.updateLastLate()
		s.fairArrivals.Remove(next.arrival)
	}
	close(next.started)
}

func (s *Scheduler) updateLastLate() {
	if oldest := s.fairArrivals.Front(); oldest != nil && time.Since(oldest.Value.(time.Time)) > lateThreshold {
		s.lastLate = time.Now()
	}
}

// fairQueue is a tree of queues. A leaf is first in, first out; an inner node takes turns between its children,
// none of which is empty.
type fairQueue struct {
	key      string
	waiters  []*waiter
	children map[string]*fairQueue
	turns    []*fairQueue
}

func (q *fairQueue) isEmpty() bool { return len(q.waiters) == 0 && len(q.turns) == 0 }

// push appends queued to the leaf at path, and returns that leaf's length.
func (q *fairQueue) push(queued *waiter, path ...string) int {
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
		q.turns = append(q.turns, child)
	}
	return child.push(queued, path[1:]...)
}

// pop removes the next waiter. The queue must not be empty.
func (q *fairQueue) pop() *waiter {
	if len(q.waiters) > 0 {
		next := q.waiters[0]
		q.waiters = q.waiters[1:]
		return next
	}
	child := q.turns[0]
	q.turns = q.turns[1:]
	next := child.pop()
	if child.isEmpty() {
		delete(q.children, child.key)
	} else {
		q.turns = append(q.turns, child)
	}
	return next
}
