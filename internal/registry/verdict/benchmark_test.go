package verdict_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newBenchmarkRegistry returns a registry on disk, and a policy that requires all of its blocks.
func newBenchmarkRegistry(b *testing.B, blockCount int) (*registrytest.Registry, *verdict.Policy) {
	state := registrytest.New(b, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
		config.Genesis.Source.ChainID = mainnet.ChainID
	})
	state.AddBlocks(blockCount)
	return state, &verdict.Policy{Filter: getNeverLiquidated(b), TargetHeight: state.Chain.Head(), MaxLag: maxLag}
}

// measureVerdicts times the verdicts of a new evaluator on the borrower, and reports the first one separately.
func measureVerdicts(b *testing.B, name string, state *registrytest.Registry, required *verdict.Policy, prepare func()) (last *bcrv1.Verdict) {
	require.NoError(b, state.Store.Sync())
	b.Run(name, func(b *testing.B) {
		evaluator := verdict.NewEvaluator(loadInlineMembers)
		readLinearizably(b, evaluator, state, required, registrytest.Watcher)
		start := time.Now()
		readLinearizably(b, evaluator, state, required, registrytest.Borrower)
		coldTime := time.Since(start)
		for b.Loop() {
			prepare()
			last = readLinearizably(b, evaluator, state, required, registrytest.Borrower)
		}
		b.ReportMetric(float64(coldTime), "ns/cold")
		b.ReportMetric(float64(getJSONSize(b, last)), "JSON-bytes")
	})
	return last
}

func BenchmarkRenewals(b *testing.B) {
	for _, claimCount := range []int{1, 4, 12, 13, 366, 10_000} {
		state, required := newBenchmarkRegistry(b, claimCount)
		sealOneHeightClaims(state, required.Filter, uint64(claimCount), thirdPartyPatterns["adjacent"])
		state.AdvanceClock(registrytest.WindowMs)
		if last := measureVerdicts(b, fmt.Sprintf("claims=%d", claimCount), state, required, func() {}); last != nil {
			requireVerdict(b, clean, noReason, last)
		}
	}
}

func BenchmarkThirdPartyClaims(b *testing.B) {
	const claimCount = 250_000
	for name, edit := range thirdPartyPatterns {
		b.Run(name, func(b *testing.B) {
			state, required := newBenchmarkRegistry(b, 2*claimCount)
			required.TargetHeight = claimCount - 1
			sealOneHeightClaims(state, required.Filter, claimCount, edit)
			require.EqualValues(b, claimCount, state.View().LastSequence())
			measureVerdicts(b, "open", state, required, func() {})
			state.AdvanceClock(1 << 20)
			measureVerdicts(b, "final", state, required, func() {})
			measureVerdicts(b, "after each new claim", state, required, func() { sealOneHeightClaims(state, required.Filter, 1, edit) })

			definition, statement := state.NewSeriesDefinition(), state.NewSeriesClaim(0, state.Chain.Head())
			definition.Filter, definition.FirstHeight, statement.Filter = required.Filter, new(uint64), required.Filter
			state.MustApply(registry.EncodeAddSeries(definition))
			state.Seal(statement)
			state.AdvanceClock(registrytest.WindowMs)
			if last := measureVerdicts(b, "clean", state, required, func() {}); last != nil {
				requireVerdict(b, clean, noReason, last)
			}
		})
	}
}

func BenchmarkTwoMillionWallets(b *testing.B) {
	const walletCount = 2_000_000
	state, required := newBenchmarkRegistry(b, 10_000)
	for firstIndex := 0; firstIndex < walletCount; firstIndex += 500 {
		sealOneHeightClaims(state, required.Filter, 500, func(index uint64, statement *claim.Claim) {
			statement.Subject, statement.FromHeight, statement.ThroughHeight = new(registrytest.DeriveWallet(firstIndex+int(index))), 0, required.TargetHeight
		})
		state.AdvanceClock(registrytest.WindowMs)
	}
	evaluator, random, now := verdict.NewEvaluator(loadInlineMembers), rand.New(rand.NewPCG(1, 2)), time.Now()
	evaluator.RecordHead(state.View(), now)
	for name, batchSize := range map[string]int{"single": 1, "batch": 10_000} {
		b.Run(name, func(b *testing.B) {
			wallets := make([]common.Address, batchSize)
			for b.Loop() {
				for i := range wallets {
					wallets[i] = registrytest.DeriveWallet(random.IntN(walletCount))
				}
				if verdicts, err := evaluator.Evaluate(b.Context(), state.View(), required, now, wallets...); err != nil || verdicts[0].GetKind() != clean {
					b.Fatal("verdict is not clean:", err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/wallet")
		})
	}
}
