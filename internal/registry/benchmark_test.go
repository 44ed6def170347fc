package registry_test

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

var retainedCount = flag.Int("retained", 0, "claims that BenchmarkSealAndFinalize applies before it measures")

// BenchmarkSealAndFinalize measures the CPU time that one of five replicas spends on its state for a claim of the standard
// mix, on disk, with 150,000 claims open. ns/op is the sum of the other times.
func BenchmarkSealAndFinalize(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	load := newStandardLoad(b)
	for load.claimCount < *retainedCount {
		load.applyBatch()
	}
	*load = standardLoad{b: b, state: load.state, random: load.random}
	initialBackgroundTime := getBackgroundTime(b)
	for i := 0; b.Loop(); i++ {
		if i == load.claimCount {
			load.readState(load.applyBatch())
		}
	}
	backgroundTime := getBackgroundTime(b) - initialBackgroundTime
	for unit, duration := range map[string]time.Duration{
		"seal-ns/op": load.sealTime, "tick-ns/op": load.tickTime, "background-ns/op": backgroundTime, "check-ns/op": load.checkTime, "verdict-ns/op": load.verdictTime,
		"ns/op": load.sealTime + load.tickTime + backgroundTime + load.checkTime + load.verdictTime,
	} {
		b.ReportMetric(float64(duration)/float64(load.claimCount), unit)
	}
	b.ReportMetric(load.longestTick.Seconds()*1000, "ms/longest-tick")
	b.ReportMetric(float64(load.state.Store.GetSizeBytes())/float64(load.state.View().LastSequence()), "disk-bytes/claim")
}

// BenchmarkUpgradeAndRestart migrates the spans of -retained claims of rules version 2, restarts the store, and times the
// first verdicts, which have the distribution of the claims.
func BenchmarkUpgradeAndRestart(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	load := newStandardLoad(b)
	for load.state.RulesVersion = 2; load.claimCount < max(*retainedCount, 100_000); {
		load.applyBatch()
	}
	load.state.AdvanceClock(ticksPerWindow * 100)
	load.measureUpgradeAndRestart()
}

func (l *standardLoad) measureUpgradeAndRestart() {
	const migratedPerTick, verdictCount = 2048, 10_000
	b, state := l.b, l.state
	var tickTime, longestTick time.Duration
	state.RulesVersion = statemachine.RulesVersion
	for range state.View().LastSequence()/migratedPerTick + 1 {
		duration := l.measureCall(func() { state.Tick(0) })
		tickTime, longestTick = tickTime+duration, max(longestTick, duration)
	}
	b.ReportMetric(float64(tickTime)/float64(state.View().LastSequence()), "migration-ns/claim")
	b.ReportMetric(longestTick.Seconds()*1000, "ms/longest-tick")

	require.NoError(b, state.Store.Sync())
	state.Restart(func() {})
	evaluator := verdict.NewEvaluator(nil) // No event is revoked.
	required := &verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 9}
	durations := make([]time.Duration, verdictCount)
	for i := range durations {
		start := time.Now()
		_, err := evaluator.Evaluate(b.Context(), state.View(), required, start, l.drawWallet())
		durations[i] = time.Since(start)
		require.NoError(b, err)
	}
	slices.Sort(durations)
	for unit, index := range map[string]int{"p50": verdictCount / 2, "p99": verdictCount * 99 / 100, "max": verdictCount - 1} {
		b.ReportMetric(durations[index].Seconds()*1000, "ms/verdict-"+unit)
	}
}

// drawWallet has a Zipf exponent of 0.8, which the fifth power gives.
func (l *standardLoad) drawWallet() common.Address {
	return registrytest.DeriveWallet(int(scaleWalletCount * math.Pow(l.random.Float64(), 5)))
}

// drawStandardMemberCount follows the mix of workloads/standard.json.
func drawStandardMemberCount(random *rand.Rand) uint32 {
	switch quantile := random.Float64(); {
	case quantile < 0.7:
		return 0
	case quantile < 0.95:
		return uint32(math.Pow(100, random.Float64()))
	case quantile < 0.995:
		return uint32(math.Pow(100, 1+random.Float64()))
	default:
		return claim.MaxMembers
	}
}

const (
	loadAccountCount, loadReplicaCount = 256, 5
	claimsPerBatch, claimsPerTick      = 20, 500
	ticksPerWindow                     = 300
	// syncIntervalBytes is that of package replica.
	syncIntervalBytes = 32 << 20
)

// standardLoad drives a state, and sums the CPU time of its own thread.
type standardLoad struct {
	b                         *testing.B
	state                     *registrytest.Registry
	random                    *rand.Rand
	claimCount, unsyncedBytes int

	sealTime, tickTime, checkTime, verdictTime, longestTick time.Duration
}

func newStandardLoad(b *testing.B) *standardLoad {
	return &standardLoad{b: b, random: rand.New(rand.NewPCG(1, 2)), state: newRegistry(b, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
		for i := range loadAccountCount {
			config.Genesis.Balances[registrytest.DeriveWallet(^i)] = supply
		}
	})}
}

// applyBatch seals a batch of claims, ticks if that is due, and returns the claims.
func (l *standardLoad) applyBatch() (claims []*claim.Claim) {
	entries := l.state.BuildSealEntries(l.state.NewClaim(0, 9), claimsPerBatch, func(statement *claim.Claim) {
		statement.Account = registrytest.DeriveWallet(^l.random.IntN(loadAccountCount))
		statement.Subject = new(l.drawWallet())
		statement.MemberCount, statement.WindowMs = drawStandardMemberCount(l.random), ticksPerWindow*100
		claims = append(claims, statement)
	})
	l.sealTime += l.measureCall(func() { require.Nil(l.b, l.state.ReplayEntries(entries)[0].Err) })
	l.claimCount += claimsPerBatch
	for _, entry := range entries {
		if l.unsyncedBytes += len(entry.Command); l.unsyncedBytes >= syncIntervalBytes {
			require.NoError(l.b, l.state.Store.Sync())
			l.unsyncedBytes = 0
		}
	}
	for creditMs := uint64(100); l.claimCount%claimsPerTick == 0 && (creditMs > 0 || l.state.Store.HasBacklog()); creditMs = 0 {
		duration := l.measureCall(func() { l.state.Tick(creditMs) })
		l.tickTime, l.longestTick = l.tickTime+duration, max(l.longestTick, duration)
	}
	return claims
}

// readState makes one replica's share of the reads for claims: those before a seal is proposed, and those of a verdict.
func (l *standardLoad) readState(claims []*claim.Claim) {
	view, query := l.state.View(), registry.NewEventQuery(claims[0].Filter)
	for _, statement := range claims[:len(claims)/loadReplicaCount] {
		l.checkTime += l.measureCall(func() {
			_, _, err := view.GetStoredResult(statement.Salt)
			require.NoError(l.b, cmp.Or(err, view.CheckFunds(statement.Account, statement.Bond)))
		})
		l.verdictTime += l.measureCall(func() {
			reader, err := view.NewWalletReader()
			require.NoError(l.b, err)
			defer reader.Close()
			reader.SelectWallet(*statement.Subject)
			proven, _, err := reader.FindEvent(query, 0)
			if require.NoError(l.b, err); proven != nil {
				return
			}
			require.NoError(l.b, reader.VisitRecord(func(*registry.Span) error { return nil }))
		})
	}
}

func (l *standardLoad) measureCall(call func()) time.Duration {
	start := readCPUClock(l.b, unix.CLOCK_THREAD_CPUTIME_ID)
	call()
	return readCPUClock(l.b, unix.CLOCK_THREAD_CPUTIME_ID) - start
}

// getBackgroundTime returns the CPU time of the other threads: flushes, compactions and garbage collection.
func getBackgroundTime(b *testing.B) time.Duration {
	return readCPUClock(b, unix.CLOCK_PROCESS_CPUTIME_ID) - readCPUClock(b, unix.CLOCK_THREAD_CPUTIME_ID)
}

func readCPUClock(b *testing.B, clockID int32) time.Duration {
	var reading unix.Timespec
	require.NoError(b, unix.ClockGettime(clockID, &reading))
	return time.Duration(reading.Nano())
}
