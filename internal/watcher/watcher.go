// Package watcher sweeps every claim of a registry, refutes the false ones and, if it is designated, signs the
// watermark that lets the others become final.
package watcher

import (
	"context"
	"crypto/ecdsa"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	minRetryDelay   = 25 * time.Millisecond
	maxRetryDelay   = time.Second
	warningInterval = 10 * time.Second
)

// Registry is the part of *client.Client that a watcher uses.
type Registry interface {
	FollowSweep(context.Context, *bcrv1.StreamSweepRequest, func(*bcrv1.StreamSweepResponse) error) error
	GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)
	GetClaim(context.Context, *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error)
	Refute(context.Context, *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error)
	SubmitEvidence(context.Context, *bcrv1.SubmitEvidenceRequest) (*bcrv1.SubmitEvidenceResponse, error)
	ReportSweep(context.Context, *bcrv1.ReportSweepRequest) (*bcrv1.ReportSweepResponse, error)
}

// Config configures one watcher. The watchers of a process share Sources, Indexes and Metrics.
type Config struct {
	Genesis  *genesis.Genesis
	Registry Registry
	// Sources prove omissions. The watcher stays with one until it fails.
	Sources []bcrv1connect.SourceServiceClient
	Indexes *IndexSet
	// Payee receives the refuter's share of each bond that this watcher wins.
	Payee common.Address
	// Key is the key of Payee, or nil. It signs watermarks while Payee is a designated watcher.
	Key *ecdsa.PrivateKey
	// CursorPath is the file in which progress is kept. If empty, each start is at the oldest open claim.
	CursorPath string
	Metrics    *Metrics
	Logger     *slog.Logger
}

// watcher is the state of one watcher within one registry epoch. Four kinds of goroutines share it through
// backlog: followFeed adds tasks, sweepBacklog counts them, one dispute per false claim refutes it, and
// the progress loops publish how far the others are.
type watcher struct {
	Config
	backlog       *backlog
	stagger       *stagger
	metrics       watcherMetrics
	group         *errgroup.Group
	assignedSlots slotPool
	retrySlots    slotPool
	evidenceSlot  slotPool
	warnings      rate.Sometimes
	// preferredSourceIndex is the source that gave the latest proof.
	preferredSourceIndex atomic.Int64
}

// Run watches the registry until ctx ends, and then returns nil. It waits through every outage.
func Run(ctx context.Context, config Config) error {
	start, err := loadCursor(config.CursorPath, config.Genesis.RegistryID)
	if err != nil {
		config.Logger.Warn("cursor file is unusable; starting at the oldest open claim", "error", err)
	}
	for {
		err := runEpoch(ctx, config, start)
		if ctx.Err() != nil {
			return nil
		}
		if apierror.ReasonOf(err) != apierror.WrongEpoch {
			return err
		}
		config.Logger.Info("registry epoch changed; starting at the oldest open claim")
		start = cursor{}
	}
}

func runEpoch(ctx context.Context, config Config, start cursor) error {
	group, ctx := errgroup.WithContext(ctx)
	w := &watcher{
		Config:        config,
		backlog:       newBacklog(start),
		stagger:       newStagger(config.Payee),
		metrics:       config.Metrics.bindWatcher(config.Payee),
		group:         group,
		assignedSlots: newFixedSlotPool(maxAssignedRefutations),
		retrySlots:    newFixedSlotPool(maxConcurrentRetries),
		evidenceSlot:  newFixedSlotPool(1),
		warnings:      rate.Sometimes{Interval: warningInterval},
	}
	group.Go(func() error { return w.followFeed(ctx) })
	group.Go(func() error { return w.sweepBacklog(ctx, w.backlog.assigned) })
	group.Go(func() error { return w.sweepBacklog(ctx, w.backlog.unassigned) })
	group.Go(func() error { return w.publishProgress(ctx, start) })
	if config.Key != nil {
		group.Go(func() error { return w.reportWatermarks(ctx) })
	}
	return group.Wait()
}

func (c Config) readRegistry(ctx context.Context) (*bcrv1.GetRegistryResponse, error) {
	stale := &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}
	return c.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{Consistency: stale})
}

// warn logs at most one failure per warningInterval, since an outage fails every claim alike.
func (w *watcher) warn(message string, err error) {
	w.warnings.Do(func() { w.Logger.Warn(message, "error", err) })
}

func getRetryDelay(failureCount int) time.Duration {
	return min(minRetryDelay*time.Duration(failureCount), maxRetryDelay)
}
