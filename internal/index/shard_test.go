package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func (c *randomChain) buildShards(t *testing.T, shardCount uint32) (shards []Index) {
	for shardIndex := range shardCount {
		shards = append(shards, c.buildIndex(t, t.TempDir(), Shard{Index: shardIndex, Count: shardCount}))
	}
	return shards
}

func TestShardSetMatchesANaiveScan(t *testing.T) {
	chain := newRandomChain(1, indextest.DefaultShape)
	chain.requireAnswers(t, NewShardSet(chain.buildShards(t, 3)))
}

func TestShardsInTheWrongOrderRefuseEveryScope(t *testing.T) {
	chain := newRandomChain(2, indextest.DefaultShape)
	shards := chain.buildShards(t, 2)
	for range 20 {
		requireRefusal(t, NewShardSet([]Index{shards[1], shards[0]}), chain.DrawScope(t), apierror.FailedPrecondition, "belongs to shard")
	}
}

func TestParseShard(t *testing.T) {
	shard, err := ParseShard("3/4")
	require.NoError(t, err)
	require.Equal(t, Shard{Index: 3, Count: 4}, shard)
	for _, text := range []string{"", "1", "4/4", "0/0", "-1/2", "1/2/3", "1/2x"} {
		_, err := ParseShard(text)
		require.Error(t, err, text)
	}
}
