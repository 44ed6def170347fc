// Package watcher sweeps every claim of a registry, refutes the false ones and, if it is designated, signs the
// watermark that lets the others become final.
package watcher

import (
	"context"
	"crypto/ecdsa"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	warningInterval = 10 * time.Second
	cursorInterval  = 10 * time.Second
)

// Registry is the part of *client.Client that a watcher uses.
type Registry interface {
	FollowSweep(context.Context, *bcrv1.StreamSweepRequest, func(*bcrv1.StreamSweepResponse) error) error
	GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)
	GetClaim(context.Context, *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error)
	GetCheckpoint(context.Context, *bcrv1.GetCheckpointRequest) (*bcrv1.GetCheckpointResponse, error)
	Refute(context.Context, *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error)
	SubmitEvidence(context.Context, *bcrv1.SubmitEvidenceRequest) (*bcrv1.SubmitEvidenceResponse, error)
	ReportSweep(context.Context, *bcrv1.ReportSweepRequest) (*bcrv1.ReportSweepResponse, error)
}

// Config configures one watcher. The watchers of a process share Sources, Indexes and Metrics.
type Config struct {
	Genesis  *genesis.Genesis
	Registry Registry
	// Sources prove omissions, in order of preference.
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

// Watcher is one account's sweep of a registry. It holds what outlives a registry epoch. The claims and watermarks belong to the
// two sweepers of runEpoch, which a new epoch replaces, because its sequences and commit indexes may name other claims.
type Watcher struct {
	Config
	metrics              watcherMetrics
	warnings             rate.Sometimes
	undesignatedWarning  sync.Once
	sourceSet            *client.SourceSet
	fullFeed, seriesFeed feedStatus
	// comparisonSources is separate from sourceSet, because a forked index makes an honest source's proof look invalid.
	comparisonSources *client.SourceSet
}

// New returns a watcher. Call Run once.
func New(config Config) *Watcher {
	return &Watcher{
		Config: config, sourceSet: client.NewSourceSet(config.Sources...), comparisonSources: client.NewSourceSet(config.Sources...),
		metrics: config.Metrics.bindWatcher(config.Payee), warnings: rate.Sometimes{Interval: warningInterval},
	}
}

// Run watches the registry until ctx ends, and then returns nil. It waits through every outage.
func (w *Watcher) Run(ctx context.Context) error {
	ctx = credential.WithSourceKey(ctx, w.Key, w.Genesis.Source.ID)
	start, err := w.loadCursor()
	if err != nil {
		w.Logger.Warn("cursor file is unusable; checking every claim again", "error", err)
	}
	for {
		err := w.runEpoch(ctx, start)
		if ctx.Err() != nil {
			return nil
		}
		if apierror.ReasonOf(err) != apierror.WrongEpoch {
			return err
		}
		w.Logger.Info("registry epoch changed; restarting the sweep")
		if start = (cursor{}); w.CursorPath != "" {
			start = firstClaimCursor
		}
	}
}

// runEpoch runs the sweepers until one fails, and keeps the gauges and the cursor file current. The series sweeper
// needs no cursor: open series claims are few, and the full sweeper reads the settled ones.
func (w *Watcher) runEpoch(ctx context.Context, saved cursor) error {
	group, ctx := errgroup.WithContext(ctx)
	full, series := &sweeper{Watcher: w, feedStatus: &w.fullFeed}, &sweeper{Watcher: w, feedStatus: &w.seriesFeed, isSeries: true}
	full.startGoroutines(ctx, group, saved)
	series.startGoroutines(ctx, group, cursor{})
	saveCursor := func() {
		if current := full.summary.Load().cursor; current != saved && w.saveCursor(current) {
			saved = current
		}
	}
	defer saveCursor()
	for saveTime := time.Now(); wait.Sleep(ctx, summaryInterval) == nil; {
		summary := full.summary.Load()
		w.metrics.lag.Set(float64(summary.unresolvedCount))
		w.metrics.remainingWindow.Set(min(summary.remainingMs, series.summary.Load().remainingMs) / 1000)
		if time.Since(saveTime) >= cursorInterval {
			saveCursor()
			saveTime = time.Now()
		}
	}
	return group.Wait()
}

func (w *Watcher) readRegistry(ctx context.Context) (*bcrv1.GetRegistryResponse, error) {
	stale := &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}
	return w.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{Consistency: stale})
}

// logWarning logs at most one failure per warningInterval, since an outage fails every claim alike.
func (w *Watcher) logWarning(message string, err error) {
	w.warnings.Do(func() { w.Logger.Warn(message, "error", err) })
}
