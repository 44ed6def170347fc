package registry_test

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var scaleSeriesCount = flag.Uint64("scale-series", 31_000_000, "series claims in BenchmarkCurrentVerdicts")

const (
	thirdPartyClaimCount = 250_000
	// One in liquidationInterval wallets has an event.
	liquidationInterval = 20
	// These are the batches of bcr verdict.
	bookBatchSize, bookConcurrency = 2000, 8
)

// BenchmarkCurrentVerdicts reads verdicts with a tail from five replicas whose state was built without them: a long
// series, one claim on each wallet for the heights below it, and a third party's one-height claims on one wallet.
func BenchmarkCurrentVerdicts(b *testing.B) {
	config := devnet.Config{Directory: cmp.Or(*scaleDirectory, b.TempDir())}
	// Start would wait for the headers of an earlier run's state.
	for id := range uint64(5) {
		require.NoError(b, os.RemoveAll(provision.GetDataDirectory(provision.Layout(config.Directory).ReplicaDirectory(id+1))))
	}
	full := &fullRegistry{Cluster: devnettest.Start(b, config), b: b}
	checkpoint := full.waitForSource()
	full.Source.Stop()
	for _, replica := range full.ListReplicas() {
		replica.Kill()
	}
	master := filepath.Join(config.Directory, "master")
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, err)
	builtin.Filter, err = claim.NewFilter(append(slices.Clone(builtin.Filter.Terms()), registrytest.Liquidation))
	require.NoError(b, err)
	if _, err := os.Stat(master); err != nil {
		full.buildSeriesState(master, checkpoint, builtin.Filter)
	}
	full.installState(master)
	for _, replica := range full.ListReplicas() {
		require.NoError(b, replica.Start())
	}
	// WaitUntilReady would wait for headers, but the blocks of the series do not exist.
	for _, replica := range full.ListReplicas() {
		full.waitUntil(func() bool {
			_, err := replica.Client.GetRegistry(b.Context(), &bcrv1.GetRegistryRequest{})
			return err == nil
		})
	}

	head, err := full.GetReplica(1).Client.GetClaim(b.Context(), &bcrv1.GetClaimRequest{Sequence: *scaleSeriesCount + 1})
	require.NoError(b, err)
	required := builtin.ToProtoAtTime(time.Unix(int64(head.GetClaim().GetThroughTimestamp()), 0))
	wallets := make([]string, scaleWalletCount)
	for i := range wallets {
		wallets[i] = hexfield.FormatAddress(registrytest.DeriveWallet(i))
	}
	full.measureBook("book", required, wallets, scaleWalletCount/liquidationInterval)
	full.measureBookCommand(wallets)
	full.measureMemory("book")
	full.measureBook("third-party-verdict", required, wallets[1:2], 0)
	full.measureBook("third-party-1000-rows", required, slices.Repeat(wallets[1:2], 1000), 0)
	full.measureBook("third-party-40-batches", required, slices.Repeat(wallets[1:2], 40*bookBatchSize), 0)
	full.measureMemory("third-party")
	http.DefaultClient.CloseIdleConnections()
}

func (f *fullRegistry) buildSeriesState(directory string, checkpoint ledger.SignedCheckpoint, filter *claim.Filter) {
	state, template := f.beginState(directory, checkpoint)
	template.Filter = filter
	state.MustApply(registry.EncodeAddSeries(claim.SeriesDefinition{Name: "book", Filter: template.Filter, Bond: bond, WindowMs: windowMs}))
	f.sealClaims(state, template, 1, func(statement *claim.Claim) { statement.Subject, statement.FromHeight = nil, checkpoint.Height })
	state.AdvanceClock(windowMs)
	for range checkpoint.Height + 1 {
		state.Chain.AddBlock()
	}
	state.GrowSeries(*scaleSeriesCount)
	var index int
	for index < scaleWalletCount {
		f.sealClaims(state, template, 2000, func(statement *claim.Claim) {
			if statement.Subject = new(registrytest.DeriveWallet(index)); index%liquidationInterval == 0 {
				statement.MemberCount = 1
			}
			index++
		})
		state.AdvanceClock(windowMs)
	}
	template.Subject, template.Bond, index = new(registrytest.DeriveWallet(1)), 2, 0
	f.sealClaims(state, template, thirdPartyClaimCount, func(statement *claim.Claim) {
		statement.FromHeight, statement.ThroughHeight = uint64(index), uint64(index)
		index++
	})
	state.AdvanceClock(windowMs)
	f.closeState(state, directory)
}

// measureBookCommand times three runs of `bcr verdict --wallets`, from file to file. Its built-in policy matches no event.
func (f *fullRegistry) measureBookCommand(wallets []string) {
	directory := f.b.TempDir()
	require.NoError(f.b, os.WriteFile(filepath.Join(directory, "book.csv"), []byte(strings.Join(wallets, "\n")), 0o600))
	var latencies []time.Duration
	for range 3 {
		command := exec.CommandContext(f.b.Context(), devnettest.BuildBinary(f.b),
			"verdict", "--wallets", "book.csv", "--output", "verdicts.csv", "--force", "--max-age", "1000000h", "--max-head-age", "1000000h")
		command.Dir, command.Env = directory, devnettest.ListClientVariables(f.Cluster)
		start := time.Now()
		output, err := command.CombinedOutput()
		require.NoError(f.b, err, "%s", output)
		latencies = append(latencies, time.Since(start))
	}
	f.reportLatencies("book-command", latencies)
}

// measureBook times five readings of the verdicts on wallets, of which eventCount have an event and the others are clean.
// The first reading is usually the slowest, because it finds the caches empty.
func (f *fullRegistry) measureBook(name string, required *bcrv1.Policy, wallets []string, eventCount int) {
	var latencies []time.Duration
	for range 5 {
		var group errgroup.Group
		group.SetLimit(bookConcurrency)
		start, replicas := time.Now(), f.ListReplicas()
		for i, batch := range slices.Collect(slices.Chunk(wallets, bookBatchSize)) {
			group.Go(func() error {
				response, err := replicas[i%len(replicas)].Client.BatchGetVerdicts(f.b.Context(), &bcrv1.BatchGetVerdictsRequest{Wallets: batch, Policy: required})
				kindCounts := make(map[bcrv1.VerdictKind]int)
				for _, verdict := range response.GetVerdicts() {
					kindCounts[verdict.GetKind()]++
				}
				expectedCount := eventCount * len(batch) / len(wallets)
				if err == nil && (kindCounts[bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND] != expectedCount ||
					kindCounts[bcrv1.VerdictKind_VERDICT_KIND_CLEAN] != len(batch)-expectedCount) {
					return fmt.Errorf("batch %d has the verdicts %v", i, kindCounts)
				}
				return err
			})
		}
		require.NoError(f.b, group.Wait())
		latencies = append(latencies, time.Since(start))
	}
	f.reportLatencies(name, latencies)
}
