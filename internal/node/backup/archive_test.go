package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestMain(m *testing.M) {
	archivetest.IsolateCredentials()
	m.Run()
}

func (c *testCluster) prepareRestore(url string) backup.RestoreConfig {
	layout := provision.Layout(c.t.TempDir())
	_, err := provision.InitializeCluster(layout, provision.Config{Source: c.Genesis.Source, Attestors: c.Genesis.Attestors, Replicas: c.Genesis.Replicas, Limits: claim.DefaultLimits()})
	assert.NoError(c.t, err)
	return backup.RestoreConfig{ArchiveURL: url, Published: c.Genesis, Layout: layout, Epoch: 1 << 40, FirstReplicaOnly: true}
}

// waitUntilArchived returns the commit index of a restore that has claimCount claims.
func (c *testCluster) waitUntilArchived(url string, claimCount uint64) (commitIndex uint64) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		report, err := backup.Restore(c.t.Context(), c.prepareRestore(url))
		require.NoError(attempt, err)
		require.Equal(attempt, claimCount, report.GetClaimCount())
		commitIndex = report.GetCommitIndex()
	}, 2*time.Minute, time.Second)
	return commitIndex
}

func requireRestoreFromArchive(t *testing.T, url string) {
	original := startCluster(t, newClusterConfig(t, 3))
	original.populateRegistry()
	original.runAsOperator(new(bcrv1.SetArchiveResponse), "cluster", "set-archive", url)
	commitIndex := original.waitUntilArchived(url, 3)
	original.populateRegistry()
	original.waitUntilArchived(url, 6)

	config := original.initializeSuccessor()
	arguments := []string{"restore", "--dir", config.Directory, "--genesis", original.Layout.GenesisPath(), url}
	for flag, expected := range map[string]string{
		"--time=2001-01-01T00:00:00Z": "no complete checkpoint", "--time=noon": "--time", "--commit-index=99999999": "lacks the entries", "--epoch=1": "not above",
	} {
		output, err := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), append(arguments, flag)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	var report bcrv1.BackupReport
	runCommand(t, &report, append(arguments, fmt.Sprint("--commit-index=", commitIndex))...)
	require.Equal(t, commitIndex, report.GetCommitIndex())
	restored := startCluster(t, config)
	_, err := backup.Restore(t.Context(), restored.prepareRestore(url))
	require.ErrorContains(t, err, "--from-epoch 1,", "the newest epoch has written nothing to the archive")
	restored.runAsOperator(new(bcrv1.SetArchiveResponse), "cluster", "set-archive", url)
	restored.populateRegistry()
	restored.populateRegistry()
	var audited cliv1.AuditReport
	restored.runAsOperator(&audited, "audit")
	require.EqualValues(t, 9, audited.GetClaimCount())
	require.NoError(t, restored.WaitUntilReady(t.Context()))
	restored.waitUntilArchived(url, 9)

	// The new epoch has replaced nothing of the earlier one, whose claims have the same indexes and pack numbers.
	config = restored.initializeSuccessor()
	runCommand(t, &report, "restore", "--dir", config.Directory, "--genesis", original.Layout.GenesisPath(), "--from-epoch=1", fmt.Sprint("--epoch=", report.GetRegistryEpoch()+1), url)
	require.EqualValues(t, 6, report.GetClaimCount())
}

func TestRestoreFromADirectoryArchive(t *testing.T) {
	t.Parallel()
	requireRestoreFromArchive(t, "file://"+t.TempDir())
}

func TestRestoreFromS3(t *testing.T) {
	t.Parallel()
	requireRestoreFromArchive(t, archivetest.RequireS3URL(t))
}

// The fixture's packs are those of a release without packs, whose sizes the table lacks.
func TestRestoreThatKeepsTheArchiveCopiesNoEvictedPack(t *testing.T) {
	t.Parallel()
	const release = "v0.5.0"
	url, original := "file://"+t.TempDir(), startFixture(t, filepath.Join("testdata", release))
	original.runAsOperator(new(bcrv1.SetArchiveResponse), "cluster", "set-archive", "--allow-eviction", url)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		config := original.prepareRestore(url)
		config.KeepArchive = true
		_, err := backup.Restore(t.Context(), config)
		require.NoError(attempt, err)
		segments, err := filepath.Glob(filepath.Join(provision.GetDataDirectory(config.Layout.ReplicaDirectory(1)), "bodies/*.bodies"))
		require.NoError(attempt, err)
		require.Empty(attempt, segments)
	}, 2*time.Minute, time.Second)

	successor := original.initializeSuccessor()
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", successor.Directory, "--genesis", original.Layout.GenesisPath(), "--keep-archive", url)
	replicaDirectory := provision.Layout(successor.Directory).ReplicaDirectory(1)
	require.NoError(t, backup.AcceptRestoredFiles(vfs.Default, replicaDirectory))
	require.NoError(t, os.CopyFS(filepath.Join(provision.GetDataDirectory(replicaDirectory), "headers"), os.DirFS(filepath.Join("testdata", release, "data/headers"))))
	requireFixtureContent(t, release, startCluster(t, successor))
}

func TestClusterThatOutlivesItsRestoreChangesNothingOfTheNewEpoch(t *testing.T) {
	t.Parallel()
	url, original := "file://"+t.TempDir(), startCluster(t, newClusterConfig(t, 1))
	original.populateRegistry()
	original.runAsOperator(new(bcrv1.SetArchiveResponse), "cluster", "set-archive", "--allow-eviction", url)
	original.waitUntilArchived(url, 3)

	config := startCluster(t, newClusterConfig(t, 1)).initializeSuccessor() // It supplies other addresses.
	config.SourceDirectory = t.TempDir()
	key, err := os.ReadFile(original.Layout.FundedKeyPath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(provision.Layout(config.Directory).FundedKeyPath(), key, 0o600))
	require.NoError(t, os.CopyFS(config.SourceDirectory, os.DirFS(original.config.SourceDirectory)))
	keyPaths, err := filepath.Glob(filepath.Join(config.SourceDirectory, "attestors/*.key"))
	require.NoError(t, err)
	for _, path := range keyPaths {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", config.Directory, "--genesis", original.Layout.GenesisPath(), "--keep-archive", url)
	restored := startCluster(t, config)
	for _, cluster := range []*testCluster{original, restored, original} {
		cluster.populateRegistry()
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		earlier := original.prepareRestore(url)
		earlier.Point.Epoch = 1
		report, err := backup.Restore(t.Context(), earlier)
		require.NoError(attempt, err)
		require.EqualValues(attempt, 9, report.GetClaimCount())
	}, 2*time.Minute, time.Second)
	restored.waitUntilArchived(url, 6)

	expectedID := restored.getClaim(6).GetClaimId()
	config = restored.initializeSuccessor()
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", config.Directory, "--genesis", restored.Layout.GenesisPath(), fmt.Sprint("--epoch=", uint64(1<<40)), url)
	successor := startCluster(t, config)
	require.Equal(t, expectedID, successor.getClaim(6).GetClaimId())
	var audited cliv1.AuditReport
	successor.runAsOperator(&audited, "audit")
	require.EqualValues(t, 6, audited.GetClaimCount())
}
