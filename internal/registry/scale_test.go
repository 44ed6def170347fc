package registry_test

import (
	"cmp"
	"flag"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

var (
	scaleDirectory     = flag.String("scale-directory", "", "where one cluster benchmark keeps its state for later runs")
	scaleRetainedCount = flag.Int("scale-retained", 18_000_000, "settled claims in BenchmarkFullRegistry")
	scaleOpenCount     = flag.Int("scale-open", 2_000_000, "open claims in BenchmarkFullRegistry")
)

const (
	scaleWalletCount = 2_000_000
	renewalCount     = 10_000
	expiringCount    = 100_000
	expiringWindowMs = 30_000
	falseClaimCount  = 1000
	scaleTimeout     = 5 * time.Minute
)

// fullRegistry is a cluster of five processes with the design's number of claims.
type fullRegistry struct {
	*devnet.Cluster
	b               *testing.B
	sourceDirectory string
}

// BenchmarkFullRegistry builds the state with the state machine alone, which skips signatures and replication,
// gives it to the replicas as a restore does, and measures the running cluster. The source is the data directory
// BCR_BENCH_SOURCE, which no process may be using, or else a small chain.
func BenchmarkFullRegistry(b *testing.B) {
	directory := cmp.Or(*scaleDirectory, b.TempDir())
	config := devnet.Config{Directory: directory, DesignatedCount: 1}
	config.SourceDirectory = cmp.Or(os.Getenv("BCR_BENCH_SOURCE"), filepath.Join(directory, "source"))
	full := &fullRegistry{Cluster: devnettest.Start(b, config), b: b, sourceDirectory: config.SourceDirectory}
	checkpoint := full.waitForSource()
	require.NoError(b, full.Close())
	master := filepath.Join(directory, "master")
	if _, err := os.Stat(master); err != nil {
		full.buildState(master, checkpoint)
	}
	stateBytes := full.installState(master)
	full.Cluster = devnettest.Start(b, config)
	b.ReportMetric(float64(stateBytes)/float64(full.getRegistry().GetClaimCount()), "disk-bytes/claim")

	full.measureMassExpiry()
	full.measureVerdict()
	full.measureMemory("serving")
	full.measureRestart()
	require.NoError(b, full.Close())
	require.NoError(b, os.RemoveAll(filepath.Join(directory, "watcher-1")))
	config.WatcherCount = 1
	full.Cluster = devnettest.Start(b, config)
	full.measureBacklog()
	full.measureMemory("backlog")
	http.DefaultClient.CloseIdleConnections()
}

// waitUntil polls condition on the calling goroutine, so that a failed assertion in it ends the benchmark at once.
func (f *fullRegistry) waitUntil(condition func() bool) {
	for start := time.Now(); !condition(); time.Sleep(100 * time.Millisecond) {
		require.Less(f.b, time.Since(start), scaleTimeout)
	}
}

func (f *fullRegistry) getSource() bcrv1connect.SourceServiceClient {
	return bcrv1connect.NewSourceServiceClient(http.DefaultClient, f.SourceURL)
}

// waitForSource returns the source's checkpoint once it has one.
func (f *fullRegistry) waitForSource() (checkpoint ledger.SignedCheckpoint) {
	f.waitUntil(func() bool {
		described, err := f.getSource().GetSource(f.b.Context(), &bcrv1.GetSourceRequest{})
		if err == nil {
			checkpoint, err = ledger.SignedCheckpointFromProto(described.GetCheckpoint())
		}
		return err == nil
	})
	return checkpoint
}

func (f *fullRegistry) getRegistry() *bcrv1.GetRegistryResponse {
	response, err := f.GetReplica(1).Client.GetRegistry(f.b.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(f.b, err)
	return response
}

// beginState returns a state with checkpoint, and an empty claim of the funded account on all of its heights.
func (f *fullRegistry) beginState(directory string, checkpoint ledger.SignedCheckpoint) (*registrytest.Registry, *claim.Claim) {
	account, accountErr := provision.EnsureAccountKey(f.Layout.FundedKeyPath())
	builtin, builtinErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(f.b, cmp.Or(accountErr, builtinErr))
	state := registrytest.New(f.b, func(config *registry.Config) {
		*config = registry.Config{FS: vfs.Default, Directory: directory + "-partial", Genesis: f.Genesis}
	})
	state.MustApply(registry.EncodeCheckpoint(checkpoint, nil))
	template := state.NewClaim(0, checkpoint.Height)
	template.SourceID, template.Account, template.Filter = checkpoint.SourceID, account, builtin.Filter
	return state, template
}

func (f *fullRegistry) sealClaims(state *registrytest.Registry, template *claim.Claim, count int, edit func(*claim.Claim)) {
	for ; count > 0; count -= 2000 {
		require.Nil(f.b, state.ReplayEntries(state.BuildSealEntries(template, min(count, 2000), edit))[0].Err)
	}
}

// closeState moves the complete state to directory.
func (f *fullRegistry) closeState(state *registrytest.Registry, directory string) {
	state.Restart(func() {
		require.NoError(f.b, os.Rename(state.Config.Directory, directory))
		state.Config.FS = vfs.NewMem()
	})
}

// buildState seals, in this order: the retained claims with one wallet's renewals spread among them, the claims
// that expire together (each of its own account), the open claims, and the false claims.
func (f *fullRegistry) buildState(directory string, checkpoint ledger.SignedCheckpoint) {
	chain, err := simulated.Load(f.sourceDirectory)
	require.NoError(f.b, err)
	state, template := f.beginState(directory, checkpoint)
	random := rand.New(rand.NewPCG(1, 2))
	wallets := f.listWalletsWithoutEvents(chain, template.Scope)
	drawWallet := func(statement *claim.Claim) { statement.Subject = &wallets[random.IntN(len(wallets))] }
	for height := range uint64(renewalCount) {
		f.sealClaims(state, template, *scaleRetainedCount/renewalCount-1, drawWallet)
		f.sealClaims(state, template, 1, func(statement *claim.Claim) { statement.FromHeight, statement.ThroughHeight = height, height })
		state.AdvanceClock(windowMs)
	}
	template.WindowMs = expiringWindowMs
	borrowers := wallets[:expiringCount]
	fundAccounts(state, template.Account, borrowers)
	f.sealClaims(state, template, expiringCount, func(statement *claim.Claim) {
		statement.Account, statement.Subject, borrowers = borrowers[0], &borrowers[0], borrowers[1:]
	})
	template.WindowMs = f.Genesis.Limits.MaxWindowMs
	f.sealClaims(state, template, *scaleOpenCount, drawWallet)
	template.Subject = new(chain.Wallet(0))
	template.Filter = state.NewFilter(claim.Term{Contract: chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1})
	f.sealClaims(state, template, falseClaimCount, func(*claim.Claim) {})
	require.NoError(f.b, state.Store.BeginEpoch(2, false))
	f.closeState(state, directory)
}

// listWalletsWithoutEvents returns the chain's wallets for which an empty claim over scope is true.
func (f *fullRegistry) listWalletsWithoutEvents(chain *simulated.Chain, scope claim.Scope) (wallets []common.Address) {
	reader, err := index.OpenReader(f.b.Context(), filepath.Join(f.sourceDirectory, "index"))
	require.NoError(f.b, err)
	defer reader.Close()
	results := make([]index.CountResult, 1)
	for rank := range scaleWalletCount {
		scope.Subject = new(chain.Wallet(rank))
		reader.CountEvents(f.b.Context(), []claim.Scope{scope}, results)
		require.NoError(f.b, results[0].Err)
		if results[0].Count == 0 {
			wallets = append(wallets, *scope.Subject)
		}
	}
	return wallets
}

// fundAccounts transfers one bond from sender to each recipient.
func fundAccounts(state *registrytest.Registry, sender common.Address, recipients []common.Address) {
	for _, recipient := range recipients {
		transfer := claim.Transfer{Authorization: state.NewAuthorization(), Recipient: recipient, Amount: bond}
		transfer.Account = sender
		state.MustApply(registry.EncodeTransfer(&transfer, claim.Signature{}))
	}
}

// installState replaces each replica's data with the state in master, and returns its size. Table files are
// immutable, so the replicas share them through hard links.
func (f *fullRegistry) installState(master string) (stateBytes int64) {
	for _, replica := range f.ListReplicas() {
		data := provision.GetDataDirectory(replica.Directory)
		require.NoError(f.b, os.RemoveAll(data))
		stateBytes = 0
		require.NoError(f.b, filepath.Walk(master, func(path string, info fs.FileInfo, err error) error {
			target := filepath.Join(data, provision.StateDirectory, path[len(master):])
			switch {
			case err != nil:
				return err
			case info.IsDir():
				return os.MkdirAll(target, 0o700)
			case filepath.Ext(path) == ".sst":
				stateBytes += info.Size()
				return os.Link(path, target)
			default:
				return vfs.Copy(vfs.Default, path, target)
			}
		}))
	}
	return stateBytes
}

func (f *fullRegistry) reportLatencies(name string, latencies []time.Duration) {
	require.NotEmpty(f.b, latencies, name)
	slices.Sort(latencies)
	f.b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
	f.b.ReportMetric(slices.Max(latencies).Seconds()*1000, name+"-max-ms")
}

// measureMassExpiry refutes false claims, one at a time, before and while the expiring claims become final.
func (f *fullRegistry) measureMassExpiry() {
	ctx, replica, claimCount := f.b.Context(), f.GetReplica(1).Client, f.getRegistry().GetClaimCount()
	getClaim := func(sequence uint64) *bcrv1.SealedClaim {
		response, err := replica.GetClaim(ctx, &bcrv1.GetClaimRequest{Sequence: sequence})
		require.NoError(f.b, err)
		return response.GetClaim()
	}
	var falseClaims []*bcrv1.SealedClaim
	for i := range uint64(falseClaimCount) {
		falseClaims = append(falseClaims, getClaim(claimCount-i))
	}
	f.waitForSource()
	omissions, err := f.getSource().FindOmissions(ctx, &bcrv1.FindOmissionsRequest{
		Scope: falseClaims[0].GetClaim().GetScope(), CheckpointHeight: falseClaims[0].GetCheckpoint().GetHeight(),
	})
	require.NoError(f.b, err)
	lastExpiring := claimCount - falseClaimCount - uint64(*scaleOpenCount)
	f.waitUntil(func() bool { return getClaim(lastExpiring).GetRemainingWindowMs() < 3000 })

	latenciesByIndex := make(map[uint64]time.Duration)
	for _, target := range falseClaims {
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		response, err := replica.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: target.GetClaimId(), Payee: watcher.Hex(), Proof: omissions.GetProofs()[0]})
		require.NoError(f.b, err)
		latenciesByIndex[response.GetCommitIndex()] = time.Since(start)
	}
	f.waitUntil(func() bool { return getClaim(lastExpiring).GetStatus() == statusFinal })
	first, last := getClaim(lastExpiring-expiringCount+1).GetSettlement(), getClaim(lastExpiring).GetSettlement()
	var idle, expiring []time.Duration
	for commitIndex, latency := range latenciesByIndex {
		if commitIndex < first.GetCommitIndex() {
			idle = append(idle, latency)
		} else if commitIndex <= last.GetCommitIndex()+1 {
			expiring = append(expiring, latency)
		}
	}
	f.reportLatencies("idle-refutation", idle)
	f.reportLatencies("expiry-refutation", expiring)
	f.b.ReportMetric(float64(last.GetClockMs()-first.GetClockMs()), "expiry-ms")
}

// measureVerdict asks each replica for the verdict that consists of all the renewals.
func (f *fullRegistry) measureVerdict() {
	request := &bcrv1.GetVerdictRequest{Wallet: borrower.Hex(), Policy: &bcrv1.Policy{
		Builtin: policy.NeverLiquidated, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: renewalCount - 1},
	}}
	var latencies []time.Duration
	for _, replica := range slices.Repeat(f.ListReplicas(), 4) {
		start := time.Now()
		response, err := replica.Client.GetVerdict(f.b.Context(), request)
		latencies = append(latencies, time.Since(start))
		require.NoError(f.b, err)
		require.EqualValues(f.b, renewalCount, response.GetVerdict().GetCoverage().GetClaimCount())
	}
	f.reportLatencies("verdict", latencies)
}

// measureRestart kills each replica in turn, and times it from its start to a linearizable read.
func (f *fullRegistry) measureRestart() {
	var latencies []time.Duration
	for _, replica := range f.ListReplicas() {
		replica.Kill()
		start := time.Now()
		require.NoError(f.b, replica.Start())
		require.NoError(f.b, f.WaitUntilReady(f.b.Context()))
		latencies = append(latencies, time.Since(start))
	}
	f.reportLatencies("restart", latencies)
}

// measureBacklog times the watcher that has just started until its watermark passes every claim.
func (f *fullRegistry) measureBacklog() {
	start := time.Now()
	last, err := f.GetReplica(1).Client.GetClaim(f.b.Context(), &bcrv1.GetClaimRequest{Sequence: f.getRegistry().GetClaimCount()})
	require.NoError(f.b, err)
	f.waitUntil(func() bool {
		return f.getRegistry().GetDesignatedWatchers()[0].GetCommitIndex() >= last.GetClaim().GetSealIndex()
	})
	f.b.ReportMetric(time.Since(start).Seconds(), "backlog-s")
}

// measureMemory reports the largest peak heap and resident size among the replicas.
func (f *fullRegistry) measureMemory(phase string) {
	for name, metric := range map[string]string{"heap": "go_memstats_heap_sys_bytes", "resident": "process_resident_memory_bytes"} {
		pattern := regexp.MustCompile(`(?m)^` + metric + ` (\S+)$`)
		var largestBytes float64
		for _, url := range f.ListClientURLs() {
			response, err := http.Get(url + "/metrics")
			require.NoError(f.b, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(f.b, cmp.Or(err, response.Body.Close()))
			value, err := strconv.ParseFloat(string(pattern.FindSubmatch(text)[1]), 64)
			require.NoError(f.b, err)
			largestBytes = max(largestBytes, value)
		}
		f.b.ReportMetric(largestBytes/(1<<20), phase+"-"+name+"-MiB")
	}
}
