package remote

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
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

// Run follows the sources until ctx ends. It logs failures and retries.
func (f *Follower) Run(ctx context.Context) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	pollers.Go(func() { f.pollRegistry(ctx) })
	for i, source := range f.Upstream.Sources.ListSources() {
		interval := fallbackPollInterval
		if i == 0 {
			interval = pollInterval
		}
		pollers.Go(func() { f.pollSource(ctx, source, interval) })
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

func (f *Follower) pollSource(ctx context.Context, source client.Source, interval time.Duration) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = interval
		if err := f.catchUp(ctx, source); err != nil && ctx.Err() == nil {
			warnings.Do(func() {
				f.Logger.Warn("the index cannot advance with a source", "source", source.Name, "next_height", f.Writer.NextHeight(), "error", err)
			})
			delay = failureRetryDelay
		}
	}
}

// catchUp extends the index to the checkpoint of source, with the blocks of any source.
func (f *Follower) catchUp(ctx context.Context, source client.Source) error {
	signed, err := fetchUnverifiedCheckpoint(ctx, source)
	if err != nil {
		return err
	}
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
