package verdict_test

import (
	"cmp"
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
	"github.com/wuyan-lending/bcr/policy"
)

const headHeight = 9999

// newBenchmarkRegistry returns a registry on disk with claimCount final claims, and the policy of their filter.
func newBenchmarkRegistry(b *testing.B, claimCount int, edit func(index int, statement *claim.Claim)) (*registrytest.Registry, *verdict.Policy) {
	state := registrytest.New(b, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
	})
	state.AddBlocks(headHeight + 1)
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, err)
	template := state.NewClaim(0, headHeight)
	template.Filter = builtin.Filter
	for index := 0; index < claimCount; {
		state.Replay(state.BuildSealEntries(template, 500, func(statement *claim.Claim) {
			edit(index, statement)
			index++
		}))
		state.AdvanceClock(registrytest.WindowMs)
	}
	return state, &verdict.Policy{Filter: builtin.Filter, TargetHeight: headHeight}
}

func BenchmarkWalletWithTenThousandClaims(b *testing.B) {
	for name, edit := range map[string]func(int, *claim.Claim){
		"full histories": func(index int, statement *claim.Claim) { statement.ThroughHeight = uint64(index) },
		"chain of renewals": func(index int, statement *claim.Claim) {
			statement.FromHeight, statement.ThroughHeight = uint64(index), uint64(index)
		},
		"distinct filters": func(index int, statement *claim.Claim) {
			var terms []claim.Term
			for _, termIndex := range rand.New(rand.NewPCG(uint64(index), 0)).Perm(len(statement.Filter.Terms()))[:20] {
				terms = append(terms, statement.Filter.Terms()[termIndex])
			}
			var err error
			statement.Filter, err = claim.NewFilter(terms)
			require.NoError(b, err)
			statement.FromHeight, statement.ThroughHeight = uint64(max(index-100, 0)), uint64(min(index+100, headHeight))
		},
	} {
		b.Run(name, func(b *testing.B) {
			state, required := newBenchmarkRegistry(b, 10_000, edit)
			evaluator := verdict.NewEvaluator(loadInlineMembers)
			var coldTime time.Duration
			for b.Loop() {
				verdicts, err := evaluator.Evaluate(b.Context(), state.View(), required, registrytest.Borrower)
				require.NoError(b, err)
				require.Equal(b, clean, verdicts[0].GetKind())
				coldTime = cmp.Or(coldTime, b.Elapsed())
			}
			b.ReportMetric(float64(coldTime), "ns/first")
		})
	}
}

func BenchmarkTwoMillionWallets(b *testing.B) {
	const walletCount = 2_000_000
	state, required := newBenchmarkRegistry(b, walletCount, func(index int, statement *claim.Claim) {
		statement.Subject = new(registrytest.DeriveWallet(index))
	})
	evaluator, random := verdict.NewEvaluator(loadInlineMembers), rand.New(rand.NewPCG(1, 2))
	for name, batchSize := range map[string]int{"single": 1, "batch": 10_000} {
		b.Run(name, func(b *testing.B) {
			wallets := make([]common.Address, batchSize)
			for b.Loop() {
				for i := range wallets {
					wallets[i] = registrytest.DeriveWallet(random.IntN(walletCount))
				}
				if verdicts, err := evaluator.Evaluate(b.Context(), state.View(), required, wallets...); err != nil || verdicts[0].GetKind() != clean {
					b.Fatal("verdict is not clean:", err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/wallet")
		})
	}
}
