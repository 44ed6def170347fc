package keeper_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/keeper"
	"github.com/wuyan-lending/bcr/ledger"
)

// forkedIndex has no events, and its blocks lead to checkpoint.
type forkedIndex struct {
	revokedIndex
	checkpoint ledger.Checkpoint
}

func (f forkedIndex) CountEvents(_ context.Context, _ []claim.Scope, results []index.CountResult) {
	results[0] = index.CountResult{AttestorEpoch: f.checkpoint.AttestorEpoch, Checkpoint: &f.checkpoint}
}

func TestIndexOfAForkIsNotUsed(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 3)...)
	cluster.addSeries("book", new(uint64), firstTerm)
	forked, err := ledger.CheckpointFromProto(cluster.getRegistry().GetCheckpoint())
	require.NoError(t, err)
	forked.HeadersRoot = common.Hash{1}
	running := cluster.startKeeper(func(config *keeper.Config) { config.Index = forkedIndex{checkpoint: forked} })
	running.waitForMetric("bcr_keeper_index_failures_total", 1)
	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, lastHeight, 3}}, cluster.listClaims())
}

// replacedIndex names the registry's checkpoint until it lists heights, and is a forkedIndex from then on.
type replacedIndex struct {
	forkedIndex
	committed  ledger.Checkpoint
	isReplaced atomic.Bool
}

func (r *replacedIndex) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	if r.forkedIndex.CountEvents(ctx, scopes, results); !r.isReplaced.Load() {
		results[0].Checkpoint = &r.committed
	}
}

func (r *replacedIndex) ListHeights(ctx context.Context, scope claim.Scope, limit index.Limit) ([]index.HeightCount, error) {
	r.isReplaced.Store(true)
	return r.forkedIndex.ListHeights(ctx, scope, limit)
}

func TestIndexThatIsReplacedWithAForkDuringACountIsNotUsed(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 3)...)
	cluster.addSeries("book", new(uint64), firstTerm)
	committed, err := ledger.CheckpointFromProto(cluster.getRegistry().GetCheckpoint())
	require.NoError(t, err)
	replaced := &replacedIndex{forkedIndex: forkedIndex{checkpoint: committed}, committed: committed}
	replaced.checkpoint.HeadersRoot = common.Hash{1}
	cluster.startKeeper(func(config *keeper.Config) { config.Index = replaced })
	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, lastHeight, 3}}, cluster.listClaims())
}
