package watcher

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// The bounds of the mean delay before a task is repeated.
const (
	minRetryDelay        = 10 * time.Millisecond
	maxSeriesCountDelay  = 50 * time.Millisecond
	maxOpenRetryDelay    = 500 * time.Millisecond
	maxSettledRetryDelay = 5 * time.Second
)

// sweeper resolves the claims of one subscription to the sweep feed, within one registry epoch. A watcher has one for
// all claims and one for series claims, which share no stream, queue, worker or watermark.
//
// The goroutine in followFeed sends claims to the coordinator, which owns the backlog and publishes summary and
// watermark for the other goroutines.
type sweeper struct {
	*Watcher
	isSeries   bool
	feedStatus *feedStatus

	summary          atomic.Pointer[backlogSummary]
	watermark        atomic.Pointer[pendingWatermark]
	watermarkChanges chan struct{}
	// designation is nil unless the registry named the watcher's key when reportWatermarks last asked.
	designation atomic.Pointer[designation]
	// statusReads limits the reads of claims that no index can count yet.
	statusReads *rate.Limiter
}

// startGoroutines runs the sweeper in group, from start.
func (s *sweeper) startGoroutines(ctx context.Context, group *errgroup.Group, start cursor) {
	s.summary.Store(&backlogSummary{cursor: start, remainingMs: math.Inf(1)})
	s.watermark.Store(new(pendingWatermark))
	s.watermarkChanges = make(chan struct{}, 1)
	s.statusReads = rate.NewLimiter(rate.Every(s.getStatusReadDelay()), 1)
	messages := make(chan feedMessage)
	group.Go(func() error { return s.followFeed(ctx, start, messages) })
	group.Go(func() error { return newCoordinator(s, start).runTasks(ctx, messages) })
	if s.Key != nil {
		group.Go(func() error { return s.reportWatermarks(ctx) })
	}
}

func (s *sweeper) newTask(kind taskKind, run func(*sweeper, context.Context, *task) outcome, claims []sealedClaim) *task {
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxOpenRetryDelay}
	if kind == settledWork {
		backoff.Max = maxSettledRetryDelay
	} else if s.isSeries && !kind.isRefutation() { // An index often gets a block just after its series claim is sealed.
		backoff.Max = maxSeriesCountDelay
	}
	created := &task{kind: kind, run: run, claims: claims, creationTime: time.Now(), backoff: backoff}
	for i := range claims {
		created.includeRecord(&claims[i].SweepRecord, claims[i].filter)
	}
	return created
}
