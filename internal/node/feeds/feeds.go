// Package feeds serves a replica's two streams: the sweep feed, which watchers follow, and the decision feed. It
// also throttles seals to what watchers can sweep.
package feeds

import (
	"context"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// Config holds the components of the replica that the feeds use.
type Config struct {
	State *registry.Store
	// CheckReady returns the refusal of a replica that is recovering, shutting down or without a quorum.
	CheckReady func() error
	// GetVoterIndex returns the replica's index among the voters, or -1. Without it, the replica assigns every claim.
	GetVoterIndex func() (index, voterCount int)
	// RunRead calls read, which reads one page from the state, on a worker of the stream that ctx belongs to.
	RunRead func(ctx context.Context, read func() error) error
}

// Feeds is safe for concurrent use.
type Feeds struct {
	config Config
	// fullFeed has every seal, and seriesFeed those of series claims.
	fullFeed, seriesFeed *sweepFeed
	throttle             *sealThrottle
}

// New returns the feeds of a replica. Call Run.
func New(config Config) *Feeds {
	feeds := &Feeds{
		config: config, throttle: newSealThrottle(),
		fullFeed: newSweepFeed(config.State, false), seriesFeed: newSweepFeed(config.State, true),
	}
	feeds.fullFeed.assignsSequences = feeds.fullFeed.newVoterAssignment(config.GetVoterIndex)
	feeds.fullFeed.recordBatch = feeds.throttle.recordBatch
	return feeds
}

// Run publishes new seals to the subscribers of the sweep feed until ctx ends.
func (f *Feeds) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { f.seriesFeed.publishBatches(ctx) })
	f.fullFeed.publishBatches(ctx)
}

// IsBusy reports whether the registry seals hundreds of claims a second, through any replica.
func (f *Feeds) IsBusy() bool { return f.fullFeed.sealRate.isHigh.Load() }

// checkStream returns the error that ends a stream. A replica without a quorum ends its streams, so that
// subscribers move to one that learns of new claims.
func (f *Feeds) checkStream(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return apierror.New(apierror.Unavailable, "the stream ended: %v", err)
	}
	return f.config.CheckReady()
}

// readState calls read with the replica's current state, on a worker. Call checkStream first.
func readState[T any](ctx context.Context, f *Feeds, read func(*registry.View) (T, error)) (result T, err error) {
	err = f.config.RunRead(ctx, func() error {
		view, err := f.config.State.View()
		if err != nil {
			return err
		}
		defer view.Release()
		result, err = read(view)
		return err
	})
	return result, err
}

// waitForNextBatch waits for interval, and then until superseded is closed or timeout has passed.
func waitForNextBatch(ctx context.Context, interval, timeout time.Duration, superseded <-chan struct{}) {
	time.Sleep(interval)
	select {
	case <-superseded:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
