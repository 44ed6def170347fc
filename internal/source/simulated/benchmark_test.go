package simulated

import (
	"os"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func BenchmarkReadBlock(b *testing.B) {
	chain := newPresetChain(b, "full")
	var block ledger.Block
	eventCount := 0
	for height := uint64(0); b.Loop(); height++ {
		_ = chain.ReadBlock(height, &block)
		eventCount += len(block.Events)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(eventCount), "ns/event")
}

// openBenchmarkProver opens the data directory BCR_BENCH_SOURCE, which no source may be using. Without that variable
// it builds the small chain.
func openBenchmarkProver(b *testing.B) (*Chain, *prover.Prover) {
	directory := os.Getenv("BCR_BENCH_SOURCE")
	if directory == "" {
		directory = b.TempDir()
		chain, err := Open(directory, newPresetChain(b, "small").Config(), nil, 0)
		require.NoError(b, err)
		require.NoError(b, sourcetest.Build(b, directory, chain).Close())
	}
	chain, err := Load(directory)
	require.NoError(b, err)
	opened, err := sourcetest.Open(b, directory, chain)
	require.NoError(b, err)
	return chain, sourcetest.NewProver(opened)
}

// BenchmarkProver takes a wallet whose whole history has just over 10,000 payments in the busiest token, so that they
// are spread over as many blocks as the chain allows.
func BenchmarkProver(b *testing.B) {
	chain, measured := openBenchmarkProver(b)
	filter, err := claim.NewFilter([]claim.Term{{Contract: chain.Token(0), Topic0: TransferTopic, Slot: claim.Topic1}})
	require.NoError(b, err)
	scope := claim.Scope{SourceID: measured.Headers.Source().ID, ThroughHeight: measured.Headers.NextHeight() - 1, Filter: filter}
	walletCount := sort.Search(chain.Config().WalletCount, func(rank int) bool {
		scope.Subject = new(chain.Wallet(rank))
		count, err := index.CountScope(b.Context(), measured.Index, scope)
		require.NoError(b, err)
		return count < claim.MaxMembers
	})
	scope.Subject = new(chain.Wallet(max(walletCount-1, 0)))

	b.Run("10000 members", func(b *testing.B) {
		for b.Loop() {
			statement := claim.Claim{Scope: scope}
			proven, err := measured.CompleteClaim(b.Context(), &statement, true)
			require.NoError(b, err)
			b.ReportMetric(float64(len(proven))/float64(statement.MemberCount), "bytes/member")
			b.ReportMetric(float64(statement.MemberCount), "members")
			b.ReportMetric(float64(statement.ThroughHeight), "through-height")
		}
	})
	// Unlike a repeated claim of a busy wallet, these miss the processor's caches, and have about one member in a block.
	b.Run("distinct wallets", func(b *testing.B) {
		const firstRank, rankCount = 500, 4000
		var claimCount, memberCount int
		for ; b.Loop(); claimCount++ {
			statement := claim.Claim{Scope: scope}
			statement.Subject = new(chain.Wallet(firstRank + claimCount%rankCount))
			_, err := measured.CompleteClaim(b.Context(), &statement, true)
			require.NoError(b, err)
			memberCount += int(statement.MemberCount)
		}
		b.ReportMetric(float64(memberCount)/float64(claimCount), "members")
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(memberCount), "ns/member")
	})
	b.Run("omission", func(b *testing.B) {
		for b.Loop() {
			proofs, err := measured.FindOmissions(b.Context(), scope, scope.ThroughHeight, nil)
			require.NoError(b, err)
			require.Len(b, proofs, 1)
		}
	})
}
