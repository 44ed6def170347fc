package server

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const shardForkHeight, shardForkEnd = 8*stripeLength + 4, 8*stripeLength + 40

// newForkedFixture returns shards of which only shard 1 has followed an endpoint on another chain, and a scope in its part of the index.
func newForkedFixture(t *testing.T) (*dividedFixture, claim.Scope) {
	f := newDividedFixture(t, 1, shardForkHeight)
	forked := forkedChain{growingChain{f.chain.Chain, new(atomic.Uint64)}, shardForkHeight}
	forked.nextHeight.Store(shardForkEnd)
	f.shards[1].stop()
	f.shards[1].setChain(forked)
	f.shards[1].start(t)
	f.shards[1].waitForHeight(t, shardForkEnd-1)
	f.growChain(t, shardForkEnd, f.shards[0], f.shards[2])
	return f, f.newScope(1)
}

// requireEveryEventOrError compares the answers of shard 0 about the forked heights of scope with those of the undivided source.
func (f *dividedFixture) requireEveryEventOrError(t *testing.T, scope claim.Scope) {
	scope.FromHeight = shardForkHeight
	expected, err := f.whole.PrepareClaim(t.Context(), newDraft(scope))
	require.NoError(t, err)
	expectedCount, asked := expected.GetClaim().GetMemberCount(), f.shards[0]
	require.Positive(t, expectedCount)
	t.Run("PrepareClaim", func(t *testing.T) {
		if prepared, err := asked.PrepareClaim(t.Context(), newDraft(scope)); err == nil {
			require.Equal(t, int(expectedCount), int(prepared.GetClaim().GetMemberCount()))
		}
	})
	t.Run("FindOmissions", func(t *testing.T) {
		request := &bcrv1.FindOmissionsRequest{Scope: scope.ToProto(), CheckpointHeight: shardForkEnd - 1}
		if found, err := asked.FindOmissions(t.Context(), request); err == nil {
			require.NotEmpty(t, found.GetProofs())
		}
	})
	t.Run("CountEvents", func(t *testing.T) {
		results := make([]index.CountResult, 1)
		remote.NewClient(asked.Client(), asked.URL).CountEvents(t.Context(), []claim.Scope{scope}, results)
		if results[0].Err == nil && *results[0].Checkpoint == asked.source.GetCheckpoint().Checkpoint {
			require.EqualValues(t, expectedCount, results[0].Count)
		}
	})
}

func TestShardOnAnotherChainShortensNoAnswerOfACorrectShard(t *testing.T) {
	f, scope := newForkedFixture(t)
	f.requireEveryEventOrError(t, scope)
}

// The recovery from a freeze deletes headers/ and keeps index/. A shard that is slower than the others then has the false chain's index.
func TestShardThatRecoversFromAFreezeShortensNoAnswerOfACorrectShard(t *testing.T) {
	f, scope := newForkedFixture(t)
	slow := f.shards[1]
	slow.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(slow.config.DataDirectory, "headers")))
	require.NoError(t, os.Remove(filepath.Join(slow.config.DataDirectory, "signed.json")))
	slow.setChain(growingChain{f.chain.Chain, new(atomic.Uint64)})
	slow.start(t)
	f.requireEveryEventOrError(t, scope)
}
