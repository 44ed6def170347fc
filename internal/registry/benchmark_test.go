package registry_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// BenchmarkSealAndFinalize measures one claim from seal to finalization, on disk, with 2M wallets, 10,000 accounts and
// 100,000 claims open. ns/op is the time in Apply. cpu-ns/op adds flushes, compactions and building the entries.
func BenchmarkSealAndFinalize(b *testing.B) {
	for _, batchSize := range []int{10, 200} {
		b.Run(fmt.Sprintf("empty/batch=%d", batchSize), func(b *testing.B) {
			measureApply(b, batchSize, func(*rand.Rand) uint32 { return 0 })
		})
	}
	b.Run("standard/batch=40", func(b *testing.B) { measureApply(b, 40, drawStandardMemberCount) })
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

func measureApply(b *testing.B, batchSize int, drawMemberCount func(*rand.Rand) uint32) {
	const walletCount, accountCount, claimsPerTick = 2_000_000, 10_000, 1000
	state := newRegistry(b, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
		for i := range accountCount {
			config.Genesis.Balances[registrytest.DeriveWallet(i)] = supply
		}
	})
	template, random := state.NewClaim(0, 9), rand.New(rand.NewPCG(1, 2))
	var applyTime, tickTime, longestTick time.Duration
	initialCPUTime := getCPUTime(b)
	for sealedCount := 0; sealedCount < b.N; sealedCount += batchSize {
		entries := state.BuildSealEntries(template, batchSize, func(statement *claim.Claim) {
			statement.Account = registrytest.DeriveWallet(random.IntN(accountCount))
			statement.Subject = new(registrytest.DeriveWallet(random.IntN(walletCount)))
			statement.MemberCount = drawMemberCount(random)
		})
		start := time.Now()
		results := state.Replay(entries)
		applyTime += time.Since(start)
		require.Nil(b, results[0].Err)
		for credit := windowMs / 100; sealedCount%claimsPerTick == 0 && (credit > 0 || state.Store.HasBacklog()); credit = 0 {
			start = time.Now()
			state.Tick(credit)
			tickTime, longestTick = tickTime+time.Since(start), max(longestTick, time.Since(start))
		}
	}
	b.ReportMetric(float64(applyTime+tickTime)/float64(b.N), "ns/op")
	b.ReportMetric(float64(getCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(tickTime)/float64(b.N), "ns/finalization")
	b.ReportMetric(longestTick.Seconds()*1000, "ms/longest-tick")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
