package load

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// A schedule has at most inFlightSpan of its requests in flight, within the two worker counts. That bounds the
// connections and the memory during an outage. Later requests wait, and that time counts toward their latency.
const (
	inFlightSpan   = 10 * time.Second
	minWorkerCount = 64
	maxWorkerCount = 4096
)

// idleSpan is the part of a schedule for which it keeps idle workers. Responses arrive in batches, and a worker that ended after one
// would be replaced at once, by one whose stack has to grow again.
const idleSpan = 100 * time.Millisecond

// One goroutine starts at most about 60,000 requests a second, because most wake a thread. A schedule above maxUndividedRate
// therefore runs in parts of partRate, each with its own bound on the requests in flight.
const maxUndividedRate, partRate = 50_000, 12_500

// Schedule is an open-loop schedule: request i is due i/Rate seconds after Start, or earlier by Surge, whatever happened to the others.
type Schedule struct {
	Start        time.Time
	Rate         float64
	RequestCount int
	Surge        workload.Surge
	// MaxInFlight replaces maxWorkerCount, unless it is 0.
	MaxInFlight int
}

// RunInParts is Run for any rate. Each worker has a context of its own, so concurrent requests share no lock.
func (s Schedule) RunInParts(ctx context.Context, send func(ctx context.Context, index int, scheduled time.Duration)) {
	partCount := 1
	if s.Rate > maxUndividedRate {
		partCount = int(s.Rate / partRate)
	}
	RunConcurrently(partCount, func(partIndex int) { s.runPart(ctx, partIndex, partCount, send) })
}

// Run calls send for each request at its scheduled time, which it passes relative to Start. It returns when all
// calls have returned, and starts no call after ctx ends.
func (s Schedule) Run(ctx context.Context, send func(index int, scheduled time.Duration)) {
	s.runPart(ctx, 0, 1, func(_ context.Context, index int, scheduled time.Duration) { send(index, scheduled) })
}

func (s Schedule) runPart(ctx context.Context, firstIndex, stride int, send func(ctx context.Context, index int, scheduled time.Duration)) {
	getScheduledTime := func(index int) time.Duration {
		return s.Surge.FromSteadyTime(time.Duration(float64(index) / s.Rate * float64(time.Second)))
	}
	workers := workerPool{
		send:         func(ctx context.Context, index int) { send(ctx, index, getScheduledTime(index)) },
		indexes:      make(chan int),
		maxIdleCount: int32(max(minWorkerCount, s.Rate/float64(stride)*idleSpan.Seconds())),
		slots:        make(chan struct{}, min(cmp.Or(s.MaxInFlight, maxWorkerCount), max(minWorkerCount, int(s.Rate*inFlightSpan.Seconds())))),
	}
	defer workers.stopWorkers()
	for index := firstIndex; index < s.RequestCount; index += stride {
		if wait.Sleep(ctx, getScheduledTime(index)-time.Since(s.Start)) != nil {
			return
		}
		workers.dispatchRequest(ctx, index)
	}
}

// workerPool sends requests on reused goroutines, whose stacks have already grown and are still in the CPU's cache.
// Its methods belong to one goroutine.
type workerPool struct {
	send func(ctx context.Context, index int)
	// indexes is unbuffered, so a send on it succeeds only if a worker is idle. slots has one element for each worker.
	indexes      chan int
	slots        chan struct{}
	idleCount    atomic.Int32
	maxIdleCount int32
	finished     sync.WaitGroup
}

// dispatchRequest passes index to an idle worker, or else to a new one, or else to the first that becomes idle.
func (p *workerPool) dispatchRequest(ctx context.Context, index int) {
	select {
	case p.indexes <- index:
		return
	default:
	}
	select {
	case p.indexes <- index:
	case p.slots <- struct{}{}:
		p.finished.Go(func() { p.runWorker(ctx, index) })
	case <-ctx.Done():
	}
}

func (p *workerPool) runWorker(ctx context.Context, index int) {
	defer func() { <-p.slots }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for hasRequest := true; hasRequest; p.idleCount.Add(-1) {
		p.send(ctx, index)
		if hasRequest = p.idleCount.Add(1) <= p.maxIdleCount; hasRequest {
			index, hasRequest = <-p.indexes
		}
	}
}

// stopWorkers waits for the requests in flight.
func (p *workerPool) stopWorkers() {
	close(p.indexes)
	p.finished.Wait()
}

// RunConcurrently calls run from count goroutines, and returns when all calls have returned.
func RunConcurrently(count int, run func(index int)) {
	var finished sync.WaitGroup
	for index := 1; index < count; index++ {
		finished.Go(func() { run(index) })
	}
	if count > 0 {
		run(0)
	}
	finished.Wait()
}
