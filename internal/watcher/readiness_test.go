package watcher_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (f *fakeSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return &bcrv1.GetSourceResponse{Source: f.chain.Source.ToProto(f.chain.Attestors)}, nil
}

// checkReady returns the readiness of a watcher that has run for a second.
func (f *fixture) checkReady() error {
	defer f.startWatcher()()
	time.Sleep(time.Second)
	return errors.Join(watcher.CheckReady(f.Context(), 0, f.started))
}

func TestReadinessNeedsOneSourceOfTheChain(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		otherChain := ledgertest.NewChain(1)
		otherChain.Source.ID[0]++
		f.config.Sources[0] = &fakeSource{chain: otherChain}
		require.ErrorContains(f, f.checkReady(), "source_id is")
		f.config.Sources = append(f.config.Sources, f.source)
		require.NoError(f, f.checkReady())
	})
}

func TestReadinessNeedsEveryIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addIndex().headHeight.Store(0)
		require.ErrorContains(f, f.checkReady(), "index fake")
	})
}

func TestReadinessNeedsEveryShard(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.Indexes.Add("sharded", index.NewShardSet([]index.Index{f.addIndex(), &fakeIndex{chain: f.chain}}))
		require.ErrorContains(f, f.checkReady(), "index sharded, shard 1")
	})
}

// singleShard refuses the scopes of other shards.
type singleShard struct {
	index.Index
	shard index.Shard
}

func (s singleShard) CountEvents(_ context.Context, scopes []claim.Scope, results []index.CountResult) {
	for i, scope := range scopes {
		if results[i] = (index.CountResult{Checkpoint: new(ledger.Checkpoint)}); segment.SelectShard(scope.Subject, s.shard.Count) != s.shard.Index {
			results[i].Err = errors.New("another shard")
		}
	}
}

func TestReadinessFailsForOneShardThatIsGivenAsAWholeIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for shardCount := uint32(2); shardCount <= 8; shardCount++ {
			for shardIndex := range shardCount {
				f.config.Indexes = &watcher.IndexSet{}
				f.config.Indexes.Add("source", singleShard{shard: index.Shard{Index: shardIndex, Count: shardCount}})
				require.ErrorContains(f, f.checkReady(), "another shard")
			}
		}
	})
}

func TestReadinessNeedsAFlowingFeed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registry.lacksQuorum.Store(true) // The replica still answers GetRegistry.
		f.startWatcher()
		for range 2 {
			time.Sleep(4 * time.Second)
			require.ErrorContains(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)), "no quorum")
			f.registry.lacksQuorum.Store(false)
			time.Sleep(time.Second)
			require.NoError(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)))
			f.registry.lacksQuorum.Store(true)
		}
	})
}

func TestUndesignatedKeyIsLoggedOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var output strings.Builder
		f.config.Logger, f.registry.designated = slog.New(slog.NewTextHandler(&output, nil)), []string{wallet.Hex()}
		stop := f.startWatcher()
		time.Sleep(time.Minute)
		stop()
		require.Equal(f, 1, strings.Count(output.String(), "not designated"))
	})
}
