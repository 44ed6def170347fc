// Package keeper extends and repairs the series of a registry with all-wallet claims.
//
// A keeper stores nothing and does not coordinate with other keepers: each one attempts every unclaimed range, and the
// registry seals the first claim. A claim is complete if it has as many members as its scope has events, and the
// registry verifies the members. So the keeper verifies only the count, and an untrusted source supplies the proofs.
package keeper

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/heartbeat"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// AttemptTimeout is the client.Config.AttemptTimeout of a keeper. It exceeds the long poll of ListSeries.
const AttemptTimeout = 1500 * time.Millisecond

// Config configures a keeper.
type Config struct {
	Genesis  *genesis.Genesis
	Key      *ecdsa.PrivateKey
	Registry bcrv1connect.RegistryServiceClient
	Sources  []bcrv1connect.SourceServiceClient
	// Index is trusted, so the keeper's operator must have built or verified it. If it is nil, the keeper reads every
	// block that it claims.
	Index index.Index
	// Heartbeats names the replicas that get the keeper's readiness. It may be zero.
	Heartbeats client.Config
	// Monitoring serves metrics and probes, unless its address is empty.
	Monitoring httpserver.Config
	Logger     *slog.Logger
}

// keeper is what the workers of all series share. followSeries gives each of them the same immutable snapshot. Nothing here
// records which ranges are claimed, because only the registry knows that.
type keeper struct {
	Config
	account       common.Address
	sources       *client.SourceSet
	metrics       *metrics
	health        health
	indexWarnings rate.Sometimes
	// counts holds the recently scanned blocks, so that the attempt after a refusal or a timeout does not download them again.
	counts *cache.Cache[countKey, blockCount]
	// availableBalance is the latest balance read, or nil before the first.
	availableBalance atomic.Pointer[uint64]
}

func newKeeper(config Config, registerer prometheus.Registerer) *keeper {
	sources := client.NewSourceSet(config.Sources...)
	metrics := newMetrics(registerer, sources)
	return &keeper{
		Config:        config,
		account:       crypto.PubkeyToAddress(config.Key.PublicKey),
		sources:       sources,
		metrics:       metrics,
		health:        health{logger: config.Logger, ready: metrics.ready, failures: map[string]error{registryComponent: errNotConnected, fundsComponent: errNotConnected}},
		indexWarnings: rate.Sometimes{Interval: warningInterval},
		counts:        cache.New[countKey, blockCount](maxCachedEvents),
	}
}

// Run keeps the registry's series current until ctx ends or the monitoring listener fails.
func Run(ctx context.Context, config Config) error {
	ctx = credential.WithSourceKey(ctx, config.Key, config.Genesis.Source.ID)
	registerer := httpserver.NewMetrics()
	monitor := &index.Monitor{Index: config.Index}
	if config.Index != nil {
		config.Index = monitor
	}
	k := newKeeper(config, registerer)
	reporter := &heartbeat.Reporter{
		Role: bcrv1.DaemonRole_DAEMON_ROLE_KEEPER, Client: config.Heartbeats,
		Check: func(ctx context.Context, _ uint64) (error, error) {
			return k.health.checkReady(), monitor.CheckIntact(ctx)
		},
	}
	group, ctx := errgroup.WithContext(ctx)
	checkReady := func() error { return reporter.CheckReady(ctx) }
	if config.Monitoring.Address != "" {
		listener, err := httpserver.Listen(config.Monitoring)
		if err != nil {
			return err
		}
		group.Go(func() error {
			return httpserver.Serve(ctx, listener, httpserver.NewMux(registerer, checkReady))
		})
	}
	config.Logger.Info("started", "registry_id", config.Genesis.RegistryID, "account", k.account)
	group.Go(func() error { return reporter.Run(ctx) })
	k.followSeries(ctx)
	return group.Wait()
}

// snapshot is the registry's series at one commit index. It is immutable.
type snapshot struct {
	*bcrv1.ListSeriesResponse
	checkpoint ledger.Checkpoint
}

// fetchSnapshot fails unless the registry accepts claims. If afterHeight is set, it waits for a checkpoint above it.
func (k *keeper) fetchSnapshot(ctx context.Context, afterHeight *uint64) (state *snapshot, err error) {
	state = new(snapshot)
	state.ListSeriesResponse, err = k.Registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{AfterCheckpointHeight: afterHeight})
	switch {
	case err != nil:
		return nil, err
	case state.GetFrozen():
		return nil, apierror.New(apierror.Frozen, "the registry is frozen")
	case state.GetCheckpoint() == nil:
		return nil, apierror.New(apierror.RangeNotAttested, "the registry has no checkpoint yet")
	}
	state.checkpoint, err = ledger.CheckpointFromProto(state.GetCheckpoint())
	return state, err
}

func newBackoff() wait.Backoff {
	return wait.Backoff{Min: 10 * time.Millisecond, Max: 500 * time.Millisecond}
}

// followSeries passes a snapshot to the workers after each checkpoint, and at least once a second. It owns the map of
// workers.
func (k *keeper) followSeries(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	workers := map[uint64][]*worker{}
	var afterHeight *uint64
	for backoff := newBackoff(); ctx.Err() == nil; {
		state, err := k.fetchSnapshot(ctx, afterHeight)
		if k.health.recordResult(ctx, registryComponent, err); err != nil {
			_ = backoff.Sleep(ctx) // The loop condition checks ctx.
			continue
		}
		backoff.Reset()
		afterHeight = &state.checkpoint.Height
		for _, series := range state.GetSeries() {
			if id := series.GetSeriesId(); workers[id] == nil && acceptsClaims(series) {
				workers[id] = k.newWorkers(series)
				for _, started := range workers[id] {
					running.Go(func() { started.handleSnapshots(ctx) })
				}
			}
			for _, notified := range workers[series.GetSeriesId()] {
				notified.offerSnapshot(state)
			}
		}
		k.metrics.recordSeries(state)
		k.health.recordResult(ctx, seriesComponent, checkActiveSeries(state))
		k.health.recordResult(ctx, fundsComponent, k.checkFunds(ctx, state))
	}
}

func checkActiveSeries(state *snapshot) error {
	if !slices.ContainsFunc(state.GetSeries(), func(series *bcrv1.Series) bool { return !series.GetRetired() }) {
		return errors.New("the registry has no active series: see bcr series add")
	}
	return nil
}

// checkFunds returns an error unless the account can bond a claim of each active series.
func (k *keeper) checkFunds(ctx context.Context, state *snapshot) error {
	balance, err := k.Registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{
		Account:     hexfield.FormatAddress(k.account),
		Consistency: &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}},
	})
	if err != nil {
		return err
	}
	k.availableBalance.Store(new(balance.GetAvailable()))
	k.metrics.availableBalance.Set(float64(balance.GetAvailable()))
	k.metrics.escrowedBalance.Set(float64(balance.GetEscrowed()))
	for _, series := range state.GetSeries() {
		if definition := series.GetDefinition(); !series.GetRetired() && definition.GetBond() > balance.GetAvailable() {
			return fmt.Errorf("account %s has %d available, but series %s needs a bond of %d",
				k.account, balance.GetAvailable(), definition.GetName(), definition.GetBond())
		}
	}
	return nil
}
