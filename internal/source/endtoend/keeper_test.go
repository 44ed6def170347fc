package endtoend

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestRunningKeeperClaimsTheTrueChainAfterAnUnfreeze(t *testing.T) {
	t.Parallel()
	cluster := startForkedCluster(t)
	waitUntilFinal := func(height uint64) {
		require.Eventually(t, func() bool {
			listed, err := cluster.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
			return err == nil && listed.GetSeries()[0].GetFinalHeight() == height && len(listed.GetSeries()[0].GetGaps()) == 0
		}, testTimeout, pollInterval)
	}
	cluster.runCommand("series", "add", "--policy", "aave-v2", "--first-height", fmt.Sprint(runStart))
	cluster.startDaemon("keeper", "--key", cluster.Layout.FundedKeyPath())
	waitUntilFinal(forkHeight)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, liquidatedWallet, forkHeight, firstHeightFlag)

	cluster.freezeRegistry()
	cluster.Watchers[0].Stop()
	cluster.unfreezeRegistry()
	require.NoError(t, cluster.Watchers[0].Start())

	waitUntilFinal(forkHeight + 1)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, liquidatedWallet, forkHeight, firstHeightFlag)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, forkHeight+1, firstHeightFlag)
	supply, err := cluster.registry.GetSupply(t.Context(), &bcrv1.GetSupplyRequest{})
	require.NoError(t, err)
	require.Zero(t, supply.GetBurned())
}
