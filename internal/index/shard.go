package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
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
	shards  []Index
	isLocal bool
}

// NewShardSet returns the union of shards, in which shards[i] is shard i of len(shards). It needs at least one.
func NewShardSet(shards []Index) *ShardSet {
	return &ShardSet{shards: shards, isLocal: !slices.ContainsFunc(shards, func(shard Index) bool { return !IsLocal(shard) })}
}

// IsLocal reports whether queried consists of local directories, so that a count waits for no server.
func IsLocal(queried Index) bool {
	set, isSharded := queried.(*ShardSet)
	_, isReader := queried.(*Reader)
	return isReader || isSharded && set.isLocal
}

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

// shardBatch is the scopes of a call that belong to one shard, with their indexes in that call.
type shardBatch struct {
	scopeIndexes []int
	scopes       []claim.Scope
	results      []CountResult
}

var shardBatchPool = sync.Pool{New: func() any { return new(shardBatch) }}

// CountEvents implements Index. It queries remote shards concurrently, and a failed shard affects only its own scopes.
func (s *ShardSet) CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult) {
	batches := make([]*shardBatch, len(s.shards))
	for i := range scopes {
		batch := &batches[segment.SelectShard(scopes[i].Subject, uint32(len(s.shards)))]
		if *batch == nil {
			*batch = shardBatchPool.Get().(*shardBatch)
		}
		(*batch).scopeIndexes, (*batch).scopes = append((*batch).scopeIndexes, i), append((*batch).scopes, scopes[i])
	}
	var group sync.WaitGroup
	for shardIndex, batch := range batches {
		switch {
		case batch == nil:
		case s.isLocal:
			batch.countEvents(ctx, s.shards[shardIndex], results)
		default:
			group.Go(func() { batch.countEvents(ctx, s.shards[shardIndex], results) })
		}
	}
	group.Wait()
}

// countEvents sets the batch's elements of results, and returns it to shardBatchPool.
func (b *shardBatch) countEvents(ctx context.Context, shard Index, results []CountResult) {
	b.results = append(b.results[:0], make([]CountResult, len(b.scopes))...)
	shard.CountEvents(ctx, b.scopes, b.results)
	for i, scopeIndex := range b.scopeIndexes {
		results[scopeIndex] = b.results[i]
	}
	clear(b.scopes)
	b.scopeIndexes, b.scopes = b.scopeIndexes[:0], b.scopes[:0]
	shardBatchPool.Put(b)
}

// ListHeights implements Index.
func (s *ShardSet) ListHeights(ctx context.Context, scope claim.Scope, limit Limit) ([]HeightCount, error) {
	return s.shards[segment.SelectShard(scope.Subject, uint32(len(s.shards)))].ListHeights(ctx, scope, limit)
}
