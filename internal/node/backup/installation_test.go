package backup_test

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// requireSyncBeforeAcceptance checks that a replica syncs every copied file and directory, and does not start if it cannot.
func requireSyncBeforeAcceptance(t *testing.T, replicaDirectory string) {
	unsynced := map[string]bool{filepath.Dir(replicaDirectory): true, filepath.Dir(filepath.Dir(replicaDirectory)): true}
	require.NoError(t, filepath.WalkDir(replicaDirectory, func(path string, _ fs.DirEntry, err error) error {
		unsynced[path] = true
		return err
	}))
	statePath, linkTarget := filepath.Join(provision.GetDataDirectory(replicaDirectory), provision.StateDirectory), filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.Rename(statePath, linkTarget))
	require.NoError(t, os.Symlink(linkTarget, statePath))
	var syncErr error = errorfs.ErrInjected
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync {
			return nil
		}
		if syncErr == nil {
			delete(unsynced, filepath.Clean(operation.Path))
		}
		return syncErr
	}))
	require.ErrorIs(t, backup.AcceptRestoredFiles(fileSystem, replicaDirectory), errorfs.ErrInjected)
	syncErr = nil
	require.NoError(t, backup.AcceptRestoredFiles(fileSystem, replicaDirectory))
	require.Empty(t, unsynced)
}

func TestRestoredReplicaServesOnlyTheRestoredData(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "registry.backup")
	original := startCluster(t, newClusterConfig(t, 1))
	original.populateRegistry()
	original.runAsOperator(new(bcrv1.BackupReport), "backup", path)
	config := original.initializeSuccessor()
	config.Binary = devnettest.BuildBinary(t)
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", config.Directory, path)
	oldData, restoredData := provision.GetDataDirectory(original.Layout.ReplicaDirectory(1)), filepath.Join(t.TempDir(), "data")
	installedData := provision.GetDataDirectory(provision.Layout(config.Directory).ReplicaDirectory(1))
	require.NoError(t, os.Rename(installedData, restoredData))
	installData := func(directories ...string) {
		require.NoError(t, os.RemoveAll(installedData))
		for _, directory := range directories {
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-R", directory+"/.", installedData).Run())
		}
	}
	for _, test := range []struct {
		directories []string
		expected    string
	}{
		{[]string{oldData, restoredData}, "differs from what bcr restore wrote"},
		{[]string{oldData}, "but bcr restore started epoch"},
		{nil, "but bcr restore started epoch"},
	} {
		installData(test.directories...)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		processes, err := devnet.StartWhenPortsAreFree(ctx, config)
		cancel()
		if err == nil {
			require.NoError(t, processes.Close())
		}
		require.ErrorContains(t, err, test.expected)
	}
	installData(restoredData)
	tables, err := filepath.Glob(filepath.Join(installedData, provision.StateDirectory, "*", "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	require.ErrorContains(t, backup.AcceptRestoredFiles(vfs.Default, filepath.Dir(installedData)), filepath.Base(tables[0]))

	installData(restoredData)
	requireSyncBeforeAcceptance(t, filepath.Dir(installedData))

	installData(restoredData)
	var audited cliv1.AuditReport
	startCluster(t, config).runAsOperator(&audited, "audit")
	require.EqualValues(t, 3, audited.GetClaimCount())
}

func TestCommandsNoticeAnotherRegistry(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, newClusterConfig(t, 1)), t.TempDir()
	other, genesisPath := *cluster.Genesis, filepath.Join(directory, "genesis.json")
	other.RegistryID[0]++
	require.NoError(t, other.Save(genesisPath))
	for _, arguments := range [][]string{{"cluster", "status"}, {"audit"}, {"backup", filepath.Join(directory, "registry.backup")}} {
		arguments = append(arguments, "--genesis", genesisPath, "--token-file", cluster.Layout.OperatorTokenPath())
		// The status gives a replica only 2 s.
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			output, err := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...).CombinedOutput()
			require.Error(collector, err)
			require.Contains(collector, string(output), "but the genesis file names")
		}, time.Minute, 50*time.Millisecond)
	}
	require.NoFileExists(t, filepath.Join(directory, "registry.backup"))
}
