package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestEachReplicaRestoresThePlannedPosition(t *testing.T) {
	t.Parallel()
	url, original := "file://"+t.TempDir(), startCluster(t, newClusterConfig(t, 3))
	original.runAsOperator(new(bcrv1.SetArchiveResponse), "cluster", "set-archive", url)
	original.populateRegistry()
	commitIndex := original.waitUntilArchived(url, 3)
	original.populateRegistry()
	original.waitUntilArchived(url, 6)

	config := original.initializeSuccessor()
	var report bcrv1.BackupReport
	runCommand(t, &report, "restore", "--dir", config.Directory, "--genesis", original.Layout.GenesisPath(), "--on-replicas", fmt.Sprint("--commit-index=", commitIndex), url)
	require.Equal(t, commitIndex, report.GetCommitIndex())
	layout := provision.Layout(config.Directory)
	require.ErrorContains(t, layout.CheckNoRestoredData(), "holds restored data")
	replica, err := provision.LoadReplica(layout.ReplicaDirectory(1))
	require.NoError(t, err)
	getPath := func(names ...string) string { return filepath.Join(replica.DataDirectory, filepath.Join(names...)) }
	plan, err := os.ReadFile(getPath(provision.RestorePlanFile))
	require.NoError(t, err)

	t.Run("old data is kept", func(t *testing.T) {
		require.NoError(t, os.Mkdir(getPath(provision.LogDirectory), 0o700))
		require.ErrorContains(t, backup.RunPlan(t.Context(), replica, nil), "move the old data away")
		require.NoError(t, os.Remove(getPath(provision.LogDirectory)))
	})
	t.Run("files of another restore are refused", func(t *testing.T) {
		other := *replica
		other.RestoredEpoch++
		require.ErrorContains(t, backup.RunPlan(t.Context(), &other, nil), "from one restore")
	})
	t.Run("an unfreeze after the position is refused", func(t *testing.T) {
		other, document := *replica, *replica.Genesis
		other.Genesis, document.Unfreezes = &document, []genesis.Unfreeze{{LastGoodHeight: 5, Attestors: document.Attestors}}
		require.ErrorContains(t, backup.RunPlan(t.Context(), &other, nil), "without --on-replicas")
	})
	t.Run("a crash between the moves is finished", func(t *testing.T) {
		require.DirExists(t, getPath("restoring", provision.StateDirectory), "the last attempt has left it")
		require.NoError(t, backup.RunPlan(t.Context(), replica, nil))
		require.NoError(t, errors.Join(
			os.WriteFile(getPath(provision.RestorePlanFile), plan, 0o600), os.Mkdir(getPath("restoring"), 0o700),
			os.Rename(getPath("RESTORED"), getPath("restoring", "RESTORED")), os.Rename(getPath(provision.BodiesDirectory), getPath("restoring", provision.BodiesDirectory)),
		))
		require.NoError(t, backup.RunPlan(t.Context(), replica, nil))
		require.NoError(t, backup.AcceptRestoredFiles(vfs.Default, layout.ReplicaDirectory(1)))
	})

	restored := startCluster(t, config)
	restored.populateRegistry()
	var audited cliv1.AuditReport
	restored.runAsOperator(&audited, "audit")
	require.EqualValues(t, 6, audited.GetClaimCount())
	require.NoError(t, layout.CheckNoRestoredData())
}
