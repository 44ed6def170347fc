package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestRunningKeeperContinuesTheSeriesAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	config, path := newClusterConfig(t, 1), filepath.Join(t.TempDir(), "registry.backup")
	config.KeeperCount, config.SourceArgs = 1, append(config.SourceArgs, "--block-interval=100ms")
	original := startCluster(t, config)
	require.NoError(t, original.WaitForSeries(ctx))
	original.runAsOperator(new(bcrv1.BackupReport), "backup", path)
	require.NoError(t, original.WaitForSeries(ctx))

	keepers := original.Keepers
	original.Keepers = nil
	defer keepers[0].Stop()
	config = original.initializeSuccessor()
	config.KeeperCount = 0
	require.NoError(t, os.Rename(original.Layout.RelayKeyPath(), provision.Layout(config.Directory).RelayKeyPath()))
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", config.Directory, path)
	restored := startCluster(t, config)
	restored.Keepers = keepers
	require.Eventually(t, func() bool {
		state, err := restored.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		return err == nil && restored.getClaim(state.GetClaimCount()).GetClaim().GetAuthorization().GetRegistryEpoch() == state.GetRegistryEpoch()
	}, time.Minute, 20*time.Millisecond)
	require.NoError(t, restored.WaitForSeries(ctx))
}
