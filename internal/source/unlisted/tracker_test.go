package unlisted_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/unlisted"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

func TestTrackerKeepsTheLatestUnlistedEmitters(t *testing.T) {
	builtin, err := policy.GetBuiltin("spark")
	require.NoError(t, err)
	var tracker unlisted.Tracker
	tracker.SetPolicy(policy.Mainnet, builtin.Filter)
	term := builtin.Filter.Terms()[0]
	for height := range uint64(unlisted.MaxEmitters + 5) {
		contract, topics := common.BigToAddress(new(big.Int).SetUint64(height)), []common.Hash{term.Topic0}
		tracker.ObserveBlock(&ledger.Block{Height: height, Events: []ledger.Event{
			{Contract: contract, Topics: topics},
			{Contract: contract, Topics: []common.Hash{{term.Topic0[0]}}},
			{Contract: contract},
			{Contract: term.Contract, Topics: topics},
			{Contract: common.HexToAddress("0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"), Topics: topics}, // Aave v2
		}})
	}
	emitters := tracker.ListEmitters()
	require.Len(t, emitters, unlisted.MaxEmitters)
	for i, emitter := range emitters {
		require.EqualValues(t, unlisted.MaxEmitters+4-i, emitter.Contract.Big().Uint64())
		require.EqualValues(t, 1, emitter.EventCount)
	}
}
