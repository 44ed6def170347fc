package oracle

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

var (
	wallet    = common.Address{0xaa}
	topicTerm = claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic2}
	dataTerm  = claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Data1}
)

func scanChain(t *testing.T, chain *ledgertest.Chain, query Query) Positions {
	t.Helper()
	results, err := ScanBlocks(t.Context(), chain, HeightRange{Through: chain.Head()}, query)
	require.NoError(t, err)
	return results[0][wallet]
}

func TestScanMatchesOnlyWholeWordsInListedSlots(t *testing.T) {
	unpadded := ledgertest.NewEvent(topicTerm, wallet)
	unpadded.Topics[2][0] = 1
	inBothSlots := ledgertest.NewEvent(topicTerm, wallet)
	inBothSlots.SetData(ledgertest.NewEvent(dataTerm, wallet).DataPrefix)
	chain := ledgertest.NewChain(0)
	block := chain.AddBlock(
		ledgertest.NewEvent(topicTerm, wallet),
		ledgertest.NewEvent(dataTerm, wallet),
		inBothSlots,
		unpadded,
		ledger.Event{Contract: topicTerm.Contract},
		ledgertest.NewEvent(claim.Term{Contract: topicTerm.Contract, Topic0: topicTerm.Topic0, Slot: claim.Topic1}, wallet),
		ledgertest.NewEvent(claim.Term{Contract: topicTerm.Contract, Topic0: common.Hash{2}, Slot: claim.Topic2}, wallet),
		ledgertest.NewEvent(claim.Term{Contract: common.Address{2}, Topic0: topicTerm.Topic0, Slot: claim.Topic2}, wallet),
	)
	expected := Positions{block.Events[0].Position, block.Events[1].Position, block.Events[2].Position}
	require.Equal(t, expected, scanChain(t, chain, Query{Terms: []claim.Term{topicTerm, dataTerm}}))
}

func TestScanKeepsTheListedHeightsInOrder(t *testing.T) {
	chain := ledgertest.NewChain(0)
	var all Positions
	for range 3 * partitionCount {
		all = append(all, chain.AddBlock(ledgertest.NewEvent(topicTerm, wallet)).Events[0].Position)
	}
	heights := HeightRange{From: 10, Through: 700}
	require.Equal(t, all[10:701], all.SelectRange(heights))
	require.Equal(t, all[10:701], scanChain(t, chain, Query{Terms: []claim.Term{topicTerm}, Subjects: map[common.Address]HeightRange{wallet: heights}}))
}
