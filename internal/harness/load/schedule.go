package load

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/wait"
)

// A schedule has at most inFlightSpan of its requests in flight, within the two worker counts. That bounds the
// connections and the memory during an outage. Later requests wait, and that time counts toward their latency.
const (
	inFlightSpan   = 10 * time.Second
	minWorkerCount = 64
	maxWorkerCount = 4096
)

// Schedule is an open-loop schedule: request i is due i/Rate seconds after Start, whatever happened to the others.
type Schedule struct {
	Start        time.Time
	Rate         float64
	RequestCount int
	// MaxInFlight replaces maxWorkerCount, unless it is 0.
	MaxInFlight int
}

// Run calls send for each request at its scheduled time, which it passes relative to Start. It returns when all
// calls have returned, and starts no call after ctx ends.
func (s Schedule) Run(ctx context.Context, send func(index int, scheduled time.Duration)) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(s.RequestCount, cmp.Or(s.MaxInFlight, maxWorkerCount), max(minWorkerCount, int(s.Rate*inFlightSpan.Seconds()))) {
		workers.Go(func() {
			for {
				index := int(startedCount.Add(1)) - 1
				scheduled := time.Duration(float64(index) / s.Rate * float64(time.Second))
				if index >= s.RequestCount || wait.Sleep(ctx, scheduled-time.Since(s.Start)) != nil || ctx.Err() != nil {
					return
				}
				send(index, scheduled)
			}
		})
	}
	workers.Wait()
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
