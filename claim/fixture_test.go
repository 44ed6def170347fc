package claim_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

var (
	wallet      = common.Address{0xaa, 19: 1}
	walletWord  = common.BytesToHash(wallet[:])
	otherWallet = common.Address{0xbb, 19: 2}
	topicTerm   = claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}
	dataTerm    = claim.Term{Contract: common.Address{2}, Topic0: common.Hash{2}, Slot: claim.Data1}
)

func newFilter(t testing.TB, terms ...claim.Term) *claim.Filter {
	t.Helper()
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	return filter
}

func listTerms(termCount int) []claim.Term {
	terms := make([]claim.Term, termCount)
	for i := range terms {
		terms[i] = claim.Term{Contract: common.Address{byte(i >> 8), byte(i)}, Topic0: common.Hash{byte(i % 7)}, Slot: claim.Topic3}
	}
	return terms
}

// newHistory returns a chain from height 0 and a claim over all of it. In each block of five events, logs 0
// and 3 are in scope.
func newHistory(t testing.TB, blockCount int) (*ledgertest.Chain, *claim.Claim) {
	chain := ledgertest.NewChain(0)
	unrelated := ledgertest.NewEvent(topicTerm, otherWallet)
	for range blockCount {
		chain.AddBlock(ledgertest.NewEvent(topicTerm, wallet), unrelated, unrelated, ledgertest.NewEvent(dataTerm, wallet), unrelated)
	}
	scope := claim.Scope{SourceID: chain.Source.ID, ThroughHeight: chain.Head(), Subject: &wallet, Filter: newFilter(t, topicTerm, dataTerm)}
	return chain, &claim.Claim{Scope: scope}
}

func readBlock(t testing.TB, chain *ledgertest.Chain, height uint64) *ledger.Block {
	t.Helper()
	block := new(ledger.Block)
	require.NoError(t, chain.ReadBlock(height, block))
	return block
}

func requireReason(t testing.TB, expected apierror.Reason, err error) {
	t.Helper()
	require.Equal(t, expected.String(), apierror.ReasonOf(err).String(), "error: %v", err)
}

func requireMemberError(t testing.TB, expected apierror.Reason, memberIndex uint32, err error) {
	t.Helper()
	requireReason(t, expected, err)
	require.Equal(t, &memberIndex, apierror.From(err).MemberIndex, "error: %v", err)
}
