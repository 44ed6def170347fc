package node_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// While a file with one of these names is in a replica's directory, its disk is in that condition.
const (
	nearlyFullMarker = "nearly-full"
	fullMarker       = "full"
	// inReserveMarker leaves three quarters of the disk reserve.
	inReserveMarker = "in-reserve"
)

// fullDiskFS is the file system of every test replica.
type fullDiskFS struct {
	vfs.FS
	directory string
}

func newFullDiskFS(directory string) vfs.FS {
	disk := &fullDiskFS{directory: directory}
	disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && disk.hasMarker(fullMarker) {
			return syscall.ENOSPC
		}
		return nil
	}))
	return disk
}

func (d *fullDiskFS) hasMarker(name string) bool {
	_, err := os.Stat(filepath.Join(d.directory, name))
	return err == nil
}

func (d *fullDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.hasMarker(nearlyFullMarker) {
		return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 40}, nil
	}
	if d.hasMarker(inReserveMarker) {
		return vfs.DiskUsage{AvailBytes: 192 << 20, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

// setDiskCondition puts every replica's disk in the condition of marker, until restore is called.
func (c *testCluster) setDiskCondition(marker string) (restore func()) {
	for _, replica := range c.ListReplicas() {
		require.NoError(c.t, os.WriteFile(filepath.Join(replica.Directory, marker), nil, 0o600))
	}
	return func() {
		for _, replica := range c.ListReplicas() {
			require.NoError(c.t, os.Remove(filepath.Join(replica.Directory, marker)))
		}
	}
}

func TestNearlyFullDisksRefuseClaimsButAcceptRefutations(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	cluster.setDiskCondition(nearlyFullMarker)
	cluster.waitUntil(func() bool {
		request, _ := cluster.draftClaim(emptyHistory).signRequest()
		_, err := cluster.GetReplica(1).Client.SubmitClaim(t.Context(), request)
		return apierror.ReasonOf(err) == apierror.StorageFailure
	})
	cluster.requireRefuted(refutation)
}

func TestSeriesContinuesInHalfOfTheDiskReserve(t *testing.T) {
	t.Parallel()
	requireSeriesInReserve(t, startCluster(t))
}

func TestSeriesAndRefutationsContinueOnFullDisksWithAnArchive(t *testing.T) {
	t.Parallel()
	directory, cluster := t.TempDir(), startCluster(t)
	require.NoError(t, getError(cluster.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: "file://" + directory, AllowsEviction: true})))
	refutation := cluster.sealFalseClaim(longWindowMs)
	requireSeriesInReserve(t, cluster)
	cluster.requireRefuted(refutation)
}

func requireSeriesInReserve(t *testing.T, cluster *testCluster) {
	require.NoError(t, getError(cluster.admin.AddSeries(t.Context(), &bcrv1.AddSeriesRequest{Definition: testSeries.ToProto()})))
	waitForRefusal := func(draft *claimDraft) {
		for _, replica := range cluster.ListReplicas() {
			cluster.waitUntil(func() bool {
				status, _ := replica.Client.GetReplicaStatus(t.Context(), &bcrv1.GetReplicaStatusRequest{})
				return status.GetDiskNearlyFull()
			})
		}
		cluster.waitUntil(func() bool {
			request, _ := draft.signRequest()
			return apierror.ReasonOf(getError(cluster.GetReplica(1).Client.SubmitClaim(t.Context(), request))) == apierror.StorageFailure
		})
	}
	restoreSpace := cluster.setDiskCondition(nearlyFullMarker)
	waitForRefusal(cluster.draftSeriesClaim(0, 3497))
	cluster.setDiskCondition(inReserveMarker)
	restoreSpace()
	cluster.sealClaim(cluster.draftSeriesClaim(0, 3497))
	waitForRefusal(cluster.draftClaim(emptyHistory))
}

func TestStatusAndHealthReportANearlyFullDiskUntilItHasSpace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	markerPath := filepath.Join(cluster.GetReplica(1).Directory, nearlyFullMarker)
	waitForReports := func(isNearlyFull bool, expectedState bcrv1.LinkState) {
		cluster.waitUntil(func() bool {
			status, _ := cluster.GetReplica(1).Client.GetReplicaStatus(t.Context(), &bcrv1.GetReplicaStatusRequest{})
			response, _ := cluster.GetReplica(2).Client.GetHealth(t.Context(), &bcrv1.GetHealthRequest{})
			return status.GetReady() && status.GetDiskNearlyFull() == isNearlyFull && slices.ContainsFunc(response.GetHealth().GetLinks(), func(link *bcrv1.Link) bool {
				return link.GetName() == "replicas" && link.GetState() == expectedState && strings.Contains(link.String(), "disk") == isNearlyFull
			})
		})
	}
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	waitForReports(true, bcrv1.LinkState_LINK_STATE_DEGRADED)
	require.NoError(t, os.Remove(markerPath))
	waitForReports(false, bcrv1.LinkState_LINK_STATE_OK)
}

func TestFullDisksAcknowledgeNothingAndRecover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	restore := cluster.setDiskCondition(fullMarker)
	for _, subject := range []history{externalHistory, emptyHistory} {
		request, _ := cluster.draftClaim(subject).signRequest()
		cluster.waitUntil(func() bool {
			_, err := cluster.GetReplica(1).Client.SubmitClaim(t.Context(), request)
			require.True(t, apierror.IsRetryable(err), err)
			return apierror.ReasonOf(err) == apierror.StorageFailure || apierror.ReasonOf(err) == apierror.NoQuorum
		})
	}
	restore()
	cluster.waitUntilReady()
	cluster.requireRefuted(refutation)
	cluster.sealClaim(cluster.draftClaim(externalHistory))
}

// corruptFiles inverts every 100th byte in the first megabyte of each file under directory.
func corruptFiles(t *testing.T, directory string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for i := 50; i < min(len(content), 1<<20); i += 100 {
			content[i] = ^content[i]
		}
		return os.WriteFile(path, content, 0o600)
	}))
}

func TestReplicaRepairsCorruptFiles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	for i, subdirectory := range []string{"state", "bodies", "headers", "raft", "."} {
		load.waitForProgress()
		replica := cluster.ListReplicas()[i]
		replica.Stop()
		corruptFiles(t, filepath.Join(provision.GetDataDirectory(replica.Directory), subdirectory))
		require.NoError(t, replica.Start())
		cluster.waitUntilReady()
	}
	load.stopAndVerify()
}
