package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

func (c *randomChain) buildShards(t *testing.T, shardCount uint32) (shards []Index) {
	for shardIndex := range shardCount {
		shards = append(shards, c.buildIndex(t, t.TempDir(), Shard{shardIndex, shardCount}))
	}
	return shards
}

func TestShardSetMatchesANaiveScan(t *testing.T) {
	chain := newRandomChain(1, defaultShape)
	chain.requireAnswers(t, NewShardSet(chain.buildShards(t, 3)))
}

func TestShardsInTheWrongOrderRefuseEveryScope(t *testing.T) {
	chain := newRandomChain(2, defaultShape)
	shards := chain.buildShards(t, 2)
	for range 20 {
		requireRefusal(t, NewShardSet([]Index{shards[1], shards[0]}), chain.drawScope(t), apierror.FailedPrecondition, "belongs to shard")
	}
}

func TestParseShard(t *testing.T) {
	shard, err := ParseShard("3/4")
	require.NoError(t, err)
	require.Equal(t, Shard{3, 4}, shard)
	for _, text := range []string{"", "1", "4/4", "0/0", "-1/2", "1/2/3", "1/2x"} {
		_, err := ParseShard(text)
		require.Error(t, err, text)
	}
}
