package watcher

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/heartbeat"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// attemptTimeout is short so that a silent replica costs a refutation little of its window.
	attemptTimeout = 750 * time.Millisecond
	// retryTimeout outlasts an election. In a longer outage, the coordinator paces the refutations.
	retryTimeout = 2 * time.Second
)

// Identity is one watcher's account. Key is nil for a watcher that only refutes.
type Identity struct {
	Payee common.Address
	Key   *ecdsa.PrivateKey
}

// HostConfig configures a process of watchers, each with its own account, connection and cursor.
type HostConfig struct {
	Genesis    *genesis.Genesis
	Identities []Identity
	Client     client.Config
	Sources    []bcrv1connect.SourceServiceClient
	// IndexLocations has one location per index, in the form of remote.Open.
	IndexLocations []string
	// DataDirectory holds the cursors. It may be empty.
	DataDirectory string
	// Monitoring serves metrics and probes, unless its address is empty.
	Monitoring httpserver.Config
	Logger     *slog.Logger
}

// RunHost runs the watchers until ctx ends or one of them fails. It may lower GOMAXPROCS.
func RunHost(ctx context.Context, host HostConfig) error {
	limitProcessors(host.Identities)
	httpClient, err := client.NewHTTPClient(host.Client.CACertificate)
	if err != nil {
		return err
	}
	indexes := &IndexSet{}
	for _, location := range listDistinctLocations(host.IndexLocations) {
		opened, closeIndex, err := remote.Open(ctx, httpClient, location)
		if err != nil {
			return fmt.Errorf("open index %s: %w", location, err)
		}
		defer closeIndex() //nolint:errcheck // The index is read-only.
		indexes.Add(location, opened)
	}
	if host.DataDirectory != "" {
		if err := filesystem.CreateDirectory(host.DataDirectory, 0o700); err != nil {
			return err
		}
	}
	metrics := httpserver.NewMetrics()
	shared := Config{Genesis: host.Genesis, Sources: host.Sources, Indexes: indexes, Metrics: NewMetrics(metrics)}
	watchers := make([]*Watcher, len(host.Identities))
	for i, identity := range host.Identities {
		registry, err := host.newClient(identity)
		if err != nil {
			return err
		}
		defer registry.Close()
		watchers[i] = host.newWatcher(shared, identity, registry)
	}
	group, ctx := errgroup.WithContext(ctx)
	reporters := host.newReporters(watchers)
	checkReady := func() (err error) {
		for _, reporter := range reporters {
			err = cmp.Or(err, reporter.CheckReady(ctx))
		}
		return err
	}
	if host.Monitoring.Address != "" {
		listener, err := httpserver.Listen(host.Monitoring)
		if err != nil {
			return err
		}
		mux := httpserver.NewMux(metrics, checkReady)
		group.Go(func() error { return httpserver.Serve(ctx, listener, mux) })
	}
	for _, reporter := range reporters {
		group.Go(func() error { return reporter.Run(ctx) })
	}
	group.Go(func() error { warnUntilReady(ctx, checkReady, host.Logger); return nil })
	group.Go(func() error { watchers[0].preloadIndexes(ctx); return nil })
	host.Logger.Info("watching", "registry_id", host.Genesis.RegistryID, "watcher_count", len(host.Identities))
	for _, hosted := range watchers {
		group.Go(func() error { return hosted.Run(ctx) })
	}
	return group.Wait()
}

// listDistinctLocations keeps the first of equal locations, because a repetition would only count every claim again.
func listDistinctLocations(locations []string) (distinct []string) {
	for _, location := range locations {
		if !slices.Contains(distinct, location) {
			distinct = append(distinct, location)
		}
	}
	return distinct
}

// newReporters returns a Reporter for each key, or a single one if no watcher has a key.
func (h HostConfig) newReporters(watchers []*Watcher) (reporters []*heartbeat.Reporter) {
	check := func(ctx context.Context, dueHeight uint64) (error, error) {
		return CheckReady(ctx, dueHeight, watchers...)
	}
	for i, identity := range h.Identities {
		if identity.Key != nil || reporters == nil && i == len(h.Identities)-1 {
			h.Client.Key, h.Client.RegistryID = identity.Key, h.Genesis.RegistryID
			reporters = append(reporters, &heartbeat.Reporter{Role: bcrv1.DaemonRole_DAEMON_ROLE_WATCHER, Client: h.Client, Check: check})
		}
	}
	return reporters
}

// limitProcessors lowers GOMAXPROCS to one for each watcher and one for each series watermark, unless the environment
// sets it. Each idle processor adds thread wakeups to every message of the feed.
func limitProcessors(identities []Identity) {
	processorCount := len(identities)
	for _, identity := range identities {
		if identity.Key != nil {
			processorCount++
		}
	}
	if os.Getenv("GOMAXPROCS") == "" && processorCount < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(processorCount)
	}
}

func (h HostConfig) newClient(identity Identity) (*client.Client, error) {
	h.Client.AttemptTimeout, h.Client.RetryTimeout = attemptTimeout, retryTimeout
	h.Client.Key, h.Client.RegistryID = identity.Key, h.Genesis.RegistryID
	return client.New(h.Client)
}

func (h HostConfig) newWatcher(config Config, identity Identity, registry Registry) *Watcher {
	name := hexfield.FormatAddress(identity.Payee)
	config.Registry, config.Payee, config.Key = registry, identity.Payee, identity.Key
	config.Logger = h.Logger.With("watcher", name)
	if h.DataDirectory != "" {
		config.CursorPath = filepath.Join(h.DataDirectory, name+".cursor")
	}
	return New(config)
}
