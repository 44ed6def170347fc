package node_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// packVerificationTimeout lets the archive's writer upload the packs, read them back and commit that.
const packVerificationTimeout = 30 * time.Second

func (c *memoryCluster) allowEviction(directory string) error {
	return getError(c.admin.SetArchive(c.t.Context(), &bcrv1.SetArchiveRequest{Url: "file://" + directory, AllowsEviction: true}))
}

func (c *memoryCluster) downloadBackup() error {
	token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(c.t, err)
	return getError(backup.Download(c.t.Context(), c.client, token, io.Discard, nil))
}

// unmountDirectory leaves an empty directory, as a mount point is.
func unmountDirectory(t *testing.T, directory string) (mountDirectory func()) {
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, errors.Join(os.Rename(directory, movedDirectory), os.Mkdir(directory, 0o700)))
	return func() { require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(movedDirectory, directory))) }
}

func TestRepeatedSetArchiveDoesNotInitializeAnUnmountedDirectory(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		mountDirectory := unmountDirectory(t, directory)
		repetitionErr := c.allowEviction(directory)
		claimIDs := []string{c.sealClaim(c.draftClaim(largestHistory)).GetClaimId()}
		time.Sleep(packVerificationTimeout)
		mountDirectory()
		for index := range c.urls {
			c.replaceDisk(index)
		}
		c.requireReadable(c.newDirectClient(0), claimIDs)
		requireReason(t, apierror.FailedPrecondition, repetitionErr)
		require.NoError(t, c.allowEviction(directory))
	})
}

func TestPacksOutlastEveryDiskAndARemovalWhileTheArchiveIsDown(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		unmountDirectory(t, directory)
		var claimIDs []string
		for index := range c.urls {
			// The stopped replica misses this pack, and the next disk is lost as soon as this replica is ready.
			c.stopReplica[index]()
			claimIDs = append(claimIDs, c.sealClaim(c.draftClaim(largestHistory)).GetClaimId())
			c.startReplica[index]()
			c.replaceDisk(index)
		}
		require.NoError(t, getError(c.admin.RemoveReplica(t.Context(), &bcrv1.RemoveReplicaRequest{ReplicaId: 5})))
		c.stopReplica[4]()
		c.requireReadable(c.newDirectClient(0), claimIDs)
		require.NoError(t, c.downloadBackup())
	})
}

func TestBackupAndRestoreFailWithoutAnIntactCopyOfAnEvictedPack(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		claimID := c.sealClaim(c.draftClaim(largestHistory)).GetClaimId()
		require.NoError(t, c.allowEviction(directory))
		time.Sleep(packVerificationTimeout)
		for index := range c.urls {
			c.replaceDisk(index)
		}
		requireFailures := func() {
			require.ErrorContains(t, c.downloadBackup(), "archive")
			require.Error(t, getError(c.restoreArchive("file://"+directory)))
			requireReason(t, apierror.Unavailable, getError(c.newDirectClient(0).GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: claimID})))
		}
		mountDirectory := unmountDirectory(t, directory)
		requireFailures()
		mountDirectory()

		paths, err := filepath.Glob(filepath.Join(directory, "*/packs/*/*"))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		requireFailures()
		require.NoError(t, os.Remove(paths[0]))
		requireFailures()

		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		require.NoError(t, c.downloadBackup())
		require.NoError(t, getError(c.restoreArchive("file://"+directory)))
	})
}

func TestWriterStartsAgainOnceItsEpochIsDeleted(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		c.requireArchived("file://" + directory)
		paths, err := filepath.Glob(filepath.Join(directory, "*/epochs"))
		require.NoError(t, err)
		synctest.Wait() // No poll is between its read and its write of the head.
		require.NoError(t, os.RemoveAll(paths[0]))
		time.Sleep(2 * maxArchiveLag)
		require.Less(t, c.getMetric(archiveLagSeries), maxArchiveLag.Seconds())
		c.requireArchived("file://" + directory)
	})
}
