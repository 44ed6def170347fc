package registry

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

func TestCacheNeverReportsAStoredOutcomeAbsent(t *testing.T) {
	makeID := func(commitIndex uint64) common.Hash {
		return common.Hash(keyspace.AppendNumbers(nil, commitIndex, 0, 0, 0))
	}
	const lastIndex = 3*outcomeGenerationSize + 10
	cache := newWriterCache(&counters{})
	for index := uint64(1); index <= lastIndex; index++ {
		require.True(t, cache.isOutcomeAbsent(makeID(index), CommitIndex(index-min(index, outcomeGenerationSize))))
		cache.addOutcome(makeID(index), CommitIndex(index))
	}
	for index := uint64(1); index <= lastIndex; index++ {
		require.False(t, cache.isOutcomeAbsent(makeID(index), CommitIndex(index-1)))
	}
}
