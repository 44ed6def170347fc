package node_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	archiveLagSeries = "bcr_archive_lag_seconds"
	maxArchiveLag    = 5 * time.Second
)

func (c *memoryCluster) restoreArchive(url string) (*bcrv1.BackupReport, error) {
	layout := provision.Layout(c.t.TempDir())
	_, err := provision.InitializeCluster(layout, provision.Config{Source: c.Genesis.Source, Attestors: c.Genesis.Attestors, Replicas: c.Genesis.Replicas, Limits: claim.DefaultLimits()})
	require.NoError(c.t, err)
	return backup.Restore(c.t.Context(), backup.RestoreConfig{ArchiveURL: url, Published: c.Genesis, Layout: layout, Epoch: 2, FirstReplicaOnly: true})
}

// requireArchived seals a claim with a pack, and restores it after maxArchiveLag.
func (c *memoryCluster) requireArchived(url string) {
	sealed := c.sealClaim(c.draftClaim(largestHistory))
	time.Sleep(maxArchiveLag)
	report, err := c.restoreArchive(url)
	require.NoError(c.t, err)
	require.Equal(c.t, sealed.GetSequence(), report.GetClaimCount())
}

func TestArchiveLosesAtMostFiveSecondsThroughTheStopOfAnyReplica(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		url := "file://" + directory
		c.sealClaim(c.draftClaim(largestHistory))
		require.Zero(t, c.getMetric(archiveLagSeries))
		require.NoError(t, getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: url})))
		c.requireArchived(url)
		for index := range c.urls {
			c.stopReplica[index]()
			c.requireArchived(url)
			c.startReplica[index]()
			time.Sleep(maxArchiveLag)
			require.Less(t, c.getMetric(archiveLagSeries), maxArchiveLag.Seconds())
		}
		checkpoints, err := filepath.Glob(filepath.Join(directory, "*/epochs/1/checkpoints/*"))
		require.NoError(t, err)
		require.Len(t, checkpoints, 1, "each writer continues the log of the last")
	})
}

func TestArchiveReportsAnOutageAndCatchesUp(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
		url := "file://" + directory
		require.NoError(t, getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: url})))
		c.requireArchived(url)

		require.NoError(t, os.Rename(directory, movedDirectory))
		c.requireRefuted(c.sealFalseClaim(longWindowMs))
		time.Sleep(4 * maxArchiveLag)
		for _, replicaURL := range c.urls {
			require.Greater(t, c.readMetric(c.httpClient, replicaURL, archiveLagSeries), 3*maxArchiveLag.Seconds())
		}
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(movedDirectory, directory))
		c.requireArchived(url)

		packs, err := filepath.Glob(filepath.Join(directory, "*/packs/*/*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(packs[0]))
		_, err = c.restoreArchive(url)
		require.ErrorContains(t, err, fmt.Sprint(filepath.Base(packs[0]), " in the archive"))
	})
}

func TestRestoreSelectsNoEarlierEpochInPlaceOfADeletedOne(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		c.requireArchived("file://" + directory)
		for _, stopReplica := range c.stopReplica {
			stopReplica()
		}
		// The objects of epoch 1 are gone, and those of an earlier epoch are complete.
		epochs := filepath.Join(directory, c.Genesis.RegistryID.Hex()[2:], "epochs")
		require.NoError(t, os.Rename(filepath.Join(epochs, "1"), filepath.Join(epochs, "0")))
		_, err := c.restoreArchive("file://" + directory)
		require.ErrorContains(t, err, "no objects of registry epoch 1")
	})
}

func TestRestoreDiscardsTheStateOfADamagedCheckpoint(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		c.requireArchived("file://" + directory)
		// A copy of the checkpoint has a later position, and a part that ends within the state.
		manifests, err := filepath.Glob(filepath.Join(directory, "*/epochs/1/checkpoints/*"))
		require.NoError(t, err)
		var term, index uint64
		_, err = fmt.Sscanf(filepath.Base(manifests[0]), "%d.%d_", &term, &index)
		require.NoError(t, err)
		epochDirectory, name := filepath.Dir(filepath.Dir(manifests[0])), fmt.Sprintf("%d.%d_1_1", term, index+1)
		part, err := os.Open(filepath.Join(epochDirectory, "checkpoint-parts", filepath.Base(manifests[0]), "0"))
		require.NoError(t, err)
		defer part.Close()
		decoder, err := zstd.NewReader(part, zstd.WithDecoderConcurrency(1))
		require.NoError(t, err)
		content, err := io.ReadAll(decoder)
		require.NoError(t, err)
		for key, content := range map[string][]byte{"checkpoints/" + name: []byte(`{"part_count": 2}`), "checkpoint-parts/" + name + "/0": content[:len(content)-100]} {
			path := filepath.Join(epochDirectory, key)
			require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, zstd.EncodeTo(nil, content), 0o600)))
		}
		c.requireArchived("file://" + directory)
	})
}

// replaceDisk returns once the replica at urls[index] is ready again.
func (c *memoryCluster) replaceDisk(index int) {
	c.stopReplica[index]()
	require.NoError(c.t, c.fileSystems[index].RemoveAll(provision.GetDataDirectory(c.configs[index].DataDirectory)))
	c.startReplica[index]()
	c.waitUntil(func() bool {
		return getError(c.newDirectClient(index).GetSupply(c.t.Context(), &bcrv1.GetSupplyRequest{})) == nil
	})
}

func TestVerifiedPacksOutlastEveryDiskAndNoRebuildCopiesThem(t *testing.T) {
	const verificationTimeout = 30 * time.Second
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		setArchive := func(allowsEviction bool) {
			require.NoError(t, getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: "file://" + directory, AllowsEviction: allowsEviction})))
			time.Sleep(verificationTimeout)
		}
		var claimIDs []string
		for range 3 {
			claimIDs = append(claimIDs, c.sealClaim(c.draftClaim(largestHistory)).GetClaimId())
		}
		setArchive(false)
		c.replaceDisk(0)
		c.waitUntil(func() bool { return c.getMetric("bcr_bodies_fetched_total") == 3 })

		// The verification must repair these before the replicas rely on them.
		packs, err := filepath.Glob(filepath.Join(directory, "*/packs/*/*"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.Remove(packs[0]), os.Truncate(packs[1], 100)))
		setArchive(true)
		for index := range c.urls {
			c.replaceDisk(index)
		}
		for index, url := range c.urls {
			c.requireReadable(c.newDirectClient(index), claimIDs)
			require.Zero(t, c.readMetric(c.httpClient, url, "bcr_bodies_fetched_total"))
		}
		report, err := c.restoreArchive("file://" + directory)
		require.NoError(t, err)
		require.EqualValues(t, 3, report.GetClaimCount())
	})
}
