package registry_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrytest"
)

// BenchmarkSealAndFinalize measures the apply time of one empty claim from seal to finalization, on disk, with
// 2M wallets, 10,000 accounts and 100,000 claims open.
func BenchmarkSealAndFinalize(b *testing.B) {
	const walletCount, accountCount, claimsPerTick = 2_000_000, 10_000, 1000
	for _, batchSize := range []int{10, 200} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			state := newRegistry(b, func(config *registry.Config) {
				config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
				for i := range accountCount {
					config.Genesis.Balances[registrytest.DeriveWallet(i)] = supply
				}
			})
			template, random := state.NewClaim(0, 9), rand.New(rand.NewPCG(1, 2))
			var applyTime, tickTime, longestTick time.Duration
			for sealedCount := 0; sealedCount < b.N; sealedCount += batchSize {
				entries := state.BuildSealEntries(template, batchSize, func(statement *claim.Claim) {
					statement.Account = registrytest.DeriveWallet(random.IntN(accountCount))
					statement.Subject = new(registrytest.DeriveWallet(random.IntN(walletCount)))
				})
				start := time.Now()
				state.Replay(entries)
				applyTime += time.Since(start)
				for credit := windowMs / 100; sealedCount%claimsPerTick == 0 && (credit > 0 || state.Store.HasBacklog()); credit = 0 {
					start = time.Now()
					state.Tick(credit)
					tickTime, longestTick = tickTime+time.Since(start), max(longestTick, time.Since(start))
				}
			}
			b.ReportMetric(float64(applyTime+tickTime)/float64(b.N), "ns/op")
			b.ReportMetric(float64(tickTime)/float64(b.N), "ns/finalization")
			b.ReportMetric(longestTick.Seconds()*1000, "ms/longest-tick")
		})
	}
}
