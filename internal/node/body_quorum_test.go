package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// countBodyBytes returns the size of the body stores of all replicas.
func (c *memoryCluster) countBodyBytes() (byteCount int64) {
	for index, fileSystem := range c.fileSystems {
		directory := fileSystem.PathJoin(provision.GetDataDirectory(c.Layout.ReplicaDirectory(uint64(index+1))), provision.BodiesDirectory)
		names, err := fileSystem.List(directory)
		require.NoError(c.t, err)
		for _, name := range names {
			info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
			require.NoError(c.t, err)
			byteCount += info.Size()
		}
	}
	return byteCount
}

// The claim arrives before Raft has noticed the loss of the quorum.
func TestNoBodyIsWrittenWhileAMajorityIsUnresponsive(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		request, _ := cluster.draftClaim(externalHistory).signRequest()
		leader := cluster.stopFollowers(3)
		time.Sleep(10 * time.Millisecond) // On injected time, the connections have closed by then.
		initialBytes := cluster.countBodyBytes()
		_, err := leader.SubmitClaim(t.Context(), request)
		requireReason(t, apierror.NoQuorum, err)
		require.ErrorContains(t, err, "unresponsive")
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, initialBytes, cluster.countBodyBytes())
	})
}
