package keeper_test

import (
	"context"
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
