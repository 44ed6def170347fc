package remote

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// The first source is polled every pollInterval. The others are polled too, because nothing else shows that the
	// first is behind.
	pollInterval         = 20 * time.Millisecond
	fallbackPollInterval = 200 * time.Millisecond
	registryPollInterval = 250 * time.Millisecond
	failureRetryDelay    = time.Second
	warningInterval      = 10 * time.Second
	// progressTimeout is the time for which an index may lag, or hear from no source, and still be ready.
	progressTimeout = 10 * time.Second
)

// Follower extends an index with each newly attested block. It is safe for concurrent use.
type Follower struct {
	Upstream   *Upstream
	Writer     *index.Writer
	Logger     *slog.Logger
	OnProgress func(index.Progress)

	// mutex guards the changes of Writer, and attestedHeight, which is that of the highest verified checkpoint of the current epoch.
	mutex          sync.Mutex
	attestedHeight uint64
	// currentAt is the last time at which a source answered and the index covered attestedHeight.
	currentAt atomic.Pointer[time.Time]
}

// RunFollowers follows the sources until ctx ends. It logs failures and retries. followers have one Upstream and Logger, and share
// the polls of each source.
func RunFollowers(ctx context.Context, followers []*Follower) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	for _, follower := range followers {
		pollers.Go(func() { follower.pollRegistry(ctx) })
	}
	for i, source := range followers[0].Upstream.Sources.ListSources() {
		interval := fallbackPollInterval
		if i == 0 {
			interval = pollInterval
		}
		pollers.Go(func() { pollSource(ctx, followers, source, interval) })
	}
}

func (f *Follower) pollRegistry(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = registryPollInterval {
		if err := f.Upstream.CompareWithRegistry(ctx, f.Writer); err != nil && ctx.Err() == nil {
			warnings.Do(func() { f.Logger.Warn("the index cannot be compared with the registry", "error", err) })
		}
	}
}

func pollSource(ctx context.Context, followers []*Follower, source client.Source, interval time.Duration) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = interval
		if err := extendIndexes(ctx, source, followers...); err != nil && ctx.Err() == nil {
			warnings.Do(func() {
				followers[0].Logger.Warn("the index cannot advance with a source", "source", source.Name, "next_height", followers[0].Writer.NextHeight(), "error", err)
			})
			delay = failureRetryDelay
		}
	}
}

// extendIndexes extends the index of each follower to the checkpoint of source, with the blocks of any source.
func extendIndexes(ctx context.Context, source client.Source, followers ...*Follower) error {
	signed, err := fetchUnverifiedCheckpoint(ctx, source)
	if err != nil {
		return err
	}
	var updates errgroup.Group
	updates.SetLimit(countConcurrentUpdates(followers, signed.Height))
	for _, follower := range followers {
		updates.Go(func() error { return follower.extendIndex(ctx, signed) })
	}
	return updates.Wait()
}

// countConcurrentUpdates returns 1 if a follower may need a build or a verification to reach height, because that takes all cores and gigabytes of memory.
func countConcurrentUpdates(followers []*Follower, height uint64) int {
	mayBuild := func(follower *Follower) bool {
		return follower.Writer.GetCheckpoint() == nil || follower.Writer.NextHeight()+minEstimatedBlocks <= height
	}
	if slices.ContainsFunc(followers, mayBuild) {
		return 1
	}
	return len(followers)
}

// extendIndex verifies signed if it is needed.
func (f *Follower) extendIndex(ctx context.Context, signed ledger.SignedCheckpoint) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The attestors of another epoch may reject blocks that the index already has.
	bound := f.Writer.GetCheckpoint()
	isOtherEpoch := bound != nil && signed.AttestorEpoch != bound.AttestorEpoch
	if signed.Height >= f.Writer.NextHeight() || isOtherEpoch || bound == nil && signed.Height+1 == f.Writer.NextHeight() {
		blocks, err := f.Upstream.verifyCheckpoint(ctx, signed)
		if err != nil {
			return err
		}
		if isOtherEpoch || signed.Height > f.attestedHeight {
			f.attestedHeight = signed.Height
		}
		if err := blocks.BuildIndex(ctx, f.Writer, f.OnProgress); err != nil {
			return err
		}
	}
	if f.Writer.NextHeight() > f.attestedHeight {
		f.currentAt.Store(new(time.Now()))
	}
	return nil
}

// CheckProgress returns an error unless the index has recently been level with its sources, and is not suspended.
func (f *Follower) CheckProgress() error {
	if currentAt := f.currentAt.Load(); currentAt == nil || time.Since(*currentAt) > progressTimeout {
		return fmt.Errorf("the index is behind its sources, or none answers; its next height is %d", f.Writer.NextHeight())
	}
	return f.Writer.CheckNotSuspended(f.Writer.NextHeight() - 1)
}
