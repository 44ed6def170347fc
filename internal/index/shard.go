package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// ParseShard parses "INDEX/COUNT".
func ParseShard(text string) (Shard, error) {
	var shard Shard
	_, err := fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count)
	if err != nil || shard.Index >= shard.Count || shard.String() != text {
		return Shard{}, fmt.Errorf("shard %q is not INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return shard, nil
}

// ShardSet is an Index that sends each query to the shard that has its scope.
type ShardSet struct {
	shards []Index
}

// NewShardSet returns the union of shards, in which shards[i] is shard i of len(shards). It needs at least one.
func NewShardSet(shards []Index) *ShardSet { return &ShardSet{shards: shards} }

// SampleShardSubjects returns one subject of each shard of whole, which has one shard unless it is a ShardSet.
func SampleShardSubjects(whole Index) []common.Address {
	subjects := make([]common.Address, 1)
	if set, isSharded := whole.(*ShardSet); isSharded {
		subjects = make([]common.Address, len(set.shards))
	}
	for i := range subjects {
		for candidate := uint64(1); segment.SelectShard(&subjects[i], uint32(len(subjects))) != uint32(i); candidate++ {
			binary.BigEndian.PutUint64(subjects[i][:], candidate)
		}
	}
	return subjects
}

// CountEvents implements Index. It queries the shards concurrently, and a failed shard affects only its own scopes.
func (s *ShardSet) CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult) {
	scopeIndexes := make(map[uint32][]int)
	for i := range scopes {
		shardIndex := segment.SelectShard(scopes[i].Subject, uint32(len(s.shards)))
		scopeIndexes[shardIndex] = append(scopeIndexes[shardIndex], i)
	}
	var group sync.WaitGroup
	for shardIndex, indexes := range scopeIndexes {
		group.Go(func() {
			shardScopes := make([]claim.Scope, len(indexes))
			for i, scopeIndex := range indexes {
				shardScopes[i] = scopes[scopeIndex]
			}
			shardResults := make([]CountResult, len(indexes))
			s.shards[shardIndex].CountEvents(ctx, shardScopes, shardResults)
			for i, scopeIndex := range indexes {
				results[scopeIndex] = shardResults[i]
			}
		})
	}
	group.Wait()
}

// ListHeights implements Index.
func (s *ShardSet) ListHeights(ctx context.Context, scope claim.Scope, limit Limit) ([]HeightCount, error) {
	return s.shards[segment.SelectShard(scope.Subject, uint32(len(s.shards)))].ListHeights(ctx, scope, limit)
}
