package simulated

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/source/sourcetest"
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

// BenchmarkProver runs on the small chain, in a scope with about 0.9 events a block.
func BenchmarkProver(b *testing.B) {
	chain, err := Open(b.TempDir(), newPresetChain(b, "small").Config(), nil, 0)
	require.NoError(b, err)
	built := sourcetest.Build(b, b.TempDir(), chain)
	workers := semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	measured := &prover.Prover{Blocks: chain, Headers: built.Headers, Index: built.Index, Workers: workers}
	filter, err := claim.NewFilter([]claim.Term{{Contract: chain.Token(0), Topic0: TransferTopic, Slot: claim.Topic1}})
	require.NoError(b, err)
	head := built.GetCheckpoint()
	scope := claim.Scope{SourceID: head.SourceID, ThroughHeight: head.Height, Subject: new(chain.Wallet(3)), Filter: filter}

	b.Run("10000 members", func(b *testing.B) {
		for b.Loop() {
			statement := claim.Claim{Scope: scope}
			_, err := measured.CompleteClaim(b.Context(), &statement)
			require.NoError(b, err)
			b.ReportMetric(float64(statement.MemberCount), "members")
		}
	})
	b.Run("omission", func(b *testing.B) {
		for b.Loop() {
			proofs, err := measured.FindOmissions(b.Context(), scope, head.Height, nil)
			require.NoError(b, err)
			require.Len(b, proofs, 1)
		}
	})
}
