package outcometable

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

func TestCacheNeverReportsAStoredOutcomeAbsent(t *testing.T) {
	makeID := func(commitIndex uint64) common.Hash {
		return common.Hash(keyspace.AppendNumbers(nil, commitIndex, 0, 0, 0))
	}
	const lastIndex = 3*generationSize + 10
	cache := NewRecentIDs(0)
	for index := uint64(1); index <= lastIndex; index++ {
		require.True(t, cache.IsAbsent(makeID(index), statemachine.CommitIndex(index-min(index, generationSize))))
		cache.AddID(makeID(index), statemachine.CommitIndex(index))
	}
	for index := uint64(1); index <= lastIndex; index++ {
		require.False(t, cache.IsAbsent(makeID(index), statemachine.CommitIndex(index-1)))
	}
}
