package watcher_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// shardedIndex names the checkpoint whose index is the first byte of a scope's subject.
type shardedIndex struct {
	*fakeIndex
	checkpoints []*ledger.Checkpoint
}

func (s *shardedIndex) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	s.fakeIndex.CountEvents(ctx, scopes, results)
	for i := range scopes {
		results[i].Checkpoint = s.checkpoints[scopes[i].Subject[0]]
	}
}

// delayedSource sends the headers of its fakeSource after latency, or those of replacement once that is set.
type delayedSource struct {
	*fakeSource
	latency     time.Duration
	replacement atomic.Pointer[fakeSource]
}

func (d *delayedSource) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	if replacement := d.replacement.Load(); replacement != nil {
		return replacement.GetHeaders(ctx, request)
	}
	if err := wait.Sleep(ctx, d.latency); err != nil {
		return nil, err
	}
	return d.fakeSource.GetHeaders(ctx, request)
}

// Every count is exact, so only the comparison of a shard's checkpoint can hold the watermark.
func TestWatermarkStopsAtTheFirstClaimThatItsShardCannotProve(t *testing.T) {
	const shardCount, claimCount, hungLatency = 4, 12, time.Hour
	for seed := range uint64(120) {
		runWithFixture(t, func(f *fixture) {
			random, fork := rand.New(rand.NewPCG(seed, 0)), newEmptyFork(headHeight+1)
			f.chain.AddBlock()
			sharded, isShardForked := &shardedIndex{fakeIndex: f.index}, make([]bool, shardCount)
			for shard := range shardCount {
				chain := f.chain
				if isShardForked[shard] = random.IntN(6) == 0; isShardForked[shard] {
					chain = fork
				}
				height := []uint64{headHeight - 1, headHeight, headHeight, headHeight + 1}[random.IntN(4)]
				sharded.checkpoints = append(sharded.checkpoints, new(chain.SignCheckpoint(height).Checkpoint))
			}
			source := &delayedSource{fakeSource: f.source, latency: []time.Duration{0, 400 * time.Millisecond, 2 * time.Second, hungLatency}[seed%4]}
			if seed%3 == 0 {
				source.fakeSource = &fakeSource{chain: fork}
			}
			f.registry.linearizableReadLatency = []time.Duration{0, 5 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
			f.config.Sources[0], f.config.Indexes = source, new(watcher.IndexSet)
			f.config.Indexes.Add("sharded", sharded)
			for i := range claimCount {
				f.sealClaim(statusOpen, min(1+random.Uint64N(3)+random.Uint64N(2), headHeight))
				f.registry.claims[i].record.Subject = common.Address{byte(random.IntN(shardCount)), 19: 1}
			}
			countProvenClaims := func(isSourceCorrect bool) uint64 {
				for i, sealed := range f.registry.claims {
					shard := sealed.record.Subject[0]
					if height := sharded.checkpoints[shard].Height; isShardForked[shard] || sealed.record.ThroughHeight > height || height != headHeight && !isSourceCorrect {
						return uint64(i)
					}
				}
				return claimCount
			}
			expectedBefore, expectedAfter := countProvenClaims(source.fakeSource == f.source && source.latency != hungLatency), countProvenClaims(true)
			f.startWatcher()
			time.Sleep(7 * time.Second)
			require.Equal(f, expectedBefore, readLocked(f.registry, &f.registry.watermark), "seed %d", seed)
			source.replacement.Store(f.source)
			time.Sleep(8 * time.Second)
			require.Equal(f, expectedAfter, readLocked(f.registry, &f.registry.watermark), "seed %d, with a correct source", seed)
		})
	}
}
