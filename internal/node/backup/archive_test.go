package backup_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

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

// waitUntilArchived returns the commit index of a restore that has claimCount claims.
func (c *testCluster) waitUntilArchived(url string, claimCount uint64) (commitIndex uint64) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		layout := provision.Layout(c.t.TempDir())
		_, err := provision.InitializeCluster(layout, provision.Config{Source: c.Genesis.Source, Attestors: c.Genesis.Attestors, Replicas: c.Genesis.Replicas, Limits: claim.DefaultLimits()})
		require.NoError(attempt, err)
		report, err := backup.Restore(c.t.Context(), backup.RestoreConfig{ArchiveURL: url, Published: c.Genesis, Layout: layout, Epoch: 1 << 40, FirstReplicaOnly: true})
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
