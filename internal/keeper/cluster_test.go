package keeper_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/keeper"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	bond         = 1000
	// lastHeight is the head of a chain with staticInterval.
	lastHeight     = 999
	staticInterval = "1h"
	shortInterval  = "100ms"
)

var (
	firstTerm  = claim.Term{Contract: common.Address{0xc0}, Topic0: common.Hash{0x70}, Slot: claim.Topic1}
	secondTerm = claim.Term{Contract: firstTerm.Contract, Topic0: firstTerm.Topic0, Slot: claim.Topic2}
)

// newEvents returns count events at height, each with distinct wallets in the slots of firstTerm and secondTerm.
func newEvents(height uint64, count int) (events []simulated.ExtraEvent) {
	for i := range count {
		topics := []common.Hash{firstTerm.Topic0}
		for slot := range 2 {
			topics = append(topics, common.BytesToHash(registrytest.DeriveWallet(2*i+slot).Bytes()))
		}
		events = append(events, simulated.ExtraEvent{Height: height, Contract: firstTerm.Contract, Topics: topics})
	}
	return events
}

// testCluster is a source, a replica and a watcher, without a keeper or a series.
type testCluster struct {
	*devnet.Cluster
	t               *testing.T
	sourceDirectory string
	registry        *client.Client
	admin           bcrv1connect.AdminServiceClient
	source          bcrv1connect.SourceServiceClient
}

func startCluster(t *testing.T, blockInterval string, events ...simulated.ExtraEvent) *testCluster {
	t.Parallel()
	var lines bytes.Buffer
	for _, event := range events {
		require.NoError(t, json.NewEncoder(&lines).Encode(event))
	}
	eventsPath := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(eventsPath, lines.Bytes(), 0o600))
	c := &testCluster{t: t, sourceDirectory: t.TempDir()}
	c.Cluster = devnettest.Start(t, devnet.Config{
		ReplicaCount: 1, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, SourceDirectory: c.sourceDirectory,
		SourceArgs: []string{"--blocks=1000", "--events-per-block=5", "--block-interval", blockInterval, "--extra-events", eventsPath},
	})
	token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(t, err)
	sources, err := client.NewSources([]string{c.SourceURL}, "")
	require.NoError(t, err)
	c.registry = devnettest.NewClient(t, c.Cluster)
	c.admin, c.source = c.registry.NewAdmin(token), sources[0]
	return c
}

func (c *testCluster) addSeries(name string, firstHeight *uint64, terms ...claim.Term) claim.SeriesDefinition {
	filter, err := claim.NewFilter(terms)
	require.NoError(c.t, err)
	definition := claim.SeriesDefinition{Name: name, Filter: filter, Bond: bond, WindowMs: 3_600_000, FirstHeight: firstHeight}
	_, err = c.admin.AddSeries(c.t.Context(), &bcrv1.AddSeriesRequest{Definition: definition.ToProto()})
	require.NoError(c.t, err)
	return definition
}

// useIndex is an argument of startKeeper.
func (c *testCluster) useIndex(config *keeper.Config) {
	reader, err := index.OpenReader(c.t.Context(), filepath.Join(c.sourceDirectory, "index"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { reader.Close() })
	config.Index = reader
}

type testKeeper struct {
	t    *testing.T
	url  string
	stop func()
}

// startKeeper runs a keeper in this process, by default with the funded key and without an index.
func (c *testCluster) startKeeper(edits ...func(*keeper.Config)) testKeeper {
	config := keeper.Config{
		Genesis: c.Genesis, Key: devnettest.LoadFundedKey(c.t, c.Cluster), Registry: c.registry,
		Sources:    []bcrv1connect.SourceServiceClient{c.source},
		Monitoring: httpserver.Config{Address: devnettest.FindFreeAddress(c.t)},
		Logger:     slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	}
	for _, edit := range edits {
		edit(&config)
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, keeper.Run(ctx, config)) })
	started := testKeeper{t: c.t, url: "http://" + config.Monitoring.Address, stop: func() { cancel(); running.Wait() }}
	c.t.Cleanup(started.stop)
	return started
}

func (k testKeeper) getPage(t require.TestingT, path string) (statusCode int, content string) {
	response, err := http.Get(k.url + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func (k testKeeper) waitForReadiness(expectedCode int, expectedText string) {
	require.EventuallyWithT(k.t, func(t *assert.CollectT) {
		statusCode, content := k.getPage(t, "/readyz")
		require.Equal(t, expectedCode, statusCode, content)
		require.Contains(t, content, expectedText)
	}, waitTimeout, pollInterval)
}

func (k testKeeper) waitForMetric(series string, minValue float64) {
	require.EventuallyWithT(k.t, func(t *assert.CollectT) {
		_, page := k.getPage(t, "/metrics")
		match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(page)
		require.NotNil(t, match, "no series %s", series)
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, value, minValue)
	}, waitTimeout, pollInterval)
}

func (c *testCluster) getRegistry() *bcrv1.GetRegistryResponse {
	state, err := c.registry.GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(c.t, err)
	return state
}

// waitUntilSwept waits until the latest series is swept through height without a gap.
func (c *testCluster) waitUntilSwept(height uint64) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		listed, err := c.registry.ListSeries(c.t.Context(), &bcrv1.ListSeriesRequest{})
		require.NoError(t, err)
		series := listed.GetSeries()[len(listed.GetSeries())-1]
		require.GreaterOrEqual(t, series.GetSweptHeight(), height)
		require.Empty(t, series.GetGaps())
	}, waitTimeout, pollInterval)
}

func (c *testCluster) waitForNewBlocks(blockCount uint64) {
	c.waitUntilSwept(c.getRegistry().GetCheckpoint().GetHeight() + blockCount)
}

type claimSummary struct {
	fromHeight, throughHeight uint64
	memberCount               uint32
}

// listClaims also checks that no claim is refuted.
func (c *testCluster) listClaims() (summaries []claimSummary) {
	listed, err := c.registry.ListClaims(c.t.Context(), &bcrv1.ListClaimsRequest{PageSize: 1000})
	require.NoError(c.t, err)
	for _, sealed := range listed.GetClaims() {
		require.Equal(c.t, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN, sealed.GetStatus())
		scope := sealed.GetClaim().GetScope()
		summaries = append(summaries, claimSummary{scope.GetFromHeight(), scope.GetThroughHeight(), sealed.GetClaim().GetMemberCount()})
	}
	return summaries
}
