package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// rotateToken returns the operator tokens before and after a rotation.
func (c *memoryCluster) rotateToken() (previous, current string) {
	time.Sleep(time.Second) // Each replica verifies its token.
	previous, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(c.t, err)
	_, err = provision.RotateOperatorToken(c.Layout, "")
	require.NoError(c.t, err)
	current, err = provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(c.t, err)
	return previous, current
}

func (c *memoryCluster) restartReplicas(indexes ...int) {
	for _, index := range indexes {
		c.stopReplica[index]()
		c.startReplica[index]()
		time.Sleep(5 * time.Second)
	}
}

// installGenesis gives the replica at urls[index] document, and deletes its markers that match markerPattern.
func (c *memoryCluster) installGenesis(index int, document *genesis.Genesis, markerPattern string) {
	directory := c.configs[index].DataDirectory
	require.NoError(c.t, document.Save(filepath.Join(directory, "genesis.json")))
	paths, err := filepath.Glob(filepath.Join(directory, "markers", markerPattern))
	require.NoError(c.t, err)
	for _, path := range paths {
		require.NoError(c.t, os.Remove(path))
	}
}

func (c *memoryCluster) newAdmin(token string, urls ...string) bcrv1connect.AdminServiceClient {
	return c.newClient(client.Config{ReplicaURLs: urls, DialContext: c.network.DialContext, RetryTimeout: waitTimeout}).NewAdmin(token)
}

func (c *memoryCluster) pinState(token string, urls ...string) error {
	return getError(c.newAdmin(token, urls...).PinState(c.t.Context(), &bcrv1.PinStateRequest{}))
}

func TestOldDiskImageDoesNotReinstateOperatorToken(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		retiredToken, currentToken := cluster.rotateToken()
		cluster.restartReplicas(0, 1)
		require.NoError(t, cluster.pinState(retiredToken, cluster.urls[2]), "a replica that has not restarted")
		require.NoError(t, cluster.pinState(currentToken, cluster.urls[2], cluster.urls[3], cluster.urls[1]))

		cluster.installGenesis(0, cluster.Genesis, "*-token-*")
		cluster.restartReplicas(0)
		requireReason(t, apierror.PermissionDenied, cluster.pinState(retiredToken, cluster.urls[0]))
		require.NoError(t, cluster.pinState(currentToken, cluster.urls...))

		for _, stopReplica := range cluster.stopReplica {
			stopReplica()
		}
		vouch := func(token string, index int) error {
			return getError(cluster.newAdmin(token, cluster.urls[index]).Vouch(t.Context(), &bcrv1.VouchRequest{ReplicaId: uint64(index + 1)}))
		}
		cluster.restartReplicas(0)
		requireReason(t, apierror.PermissionDenied, vouch(retiredToken, 0))
		cluster.restartReplicas(2)
		require.NoError(t, vouch(currentToken, 2), "a replica without a quorum")
	})
}

func TestOldDiskImageLearnsOfARotationOfOnlyTheGenesisFiles(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		retiredToken, currentToken := cluster.rotateToken()
		current, err := genesis.Load(cluster.Layout.GenesisPath())
		require.NoError(t, err)
		for index := range cluster.urls {
			cluster.installGenesis(index, current, "*-retired-token-*")
			cluster.restartReplicas(index)
		}
		cluster.installGenesis(0, cluster.Genesis, "*-token-*")
		cluster.restartReplicas(0)
		requireReason(t, apierror.PermissionDenied, cluster.pinState(retiredToken, cluster.urls[0]))
		require.NoError(t, cluster.pinState(currentToken, cluster.urls...))
	})
}

func TestOutdatedReplicaDoesNotRetireTheTokenOfItsPeers(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		token, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
		require.NoError(t, err)
		outdated := *cluster.Genesis
		outdated.OperatorTokenHash[0]++ // No marker names this token, as after a rotation by an earlier release.
		cluster.installGenesis(0, &outdated, "*-retired-token-*")
		cluster.stopReplica[4]()
		cluster.restartReplicas(0, 1)
		require.NoError(t, cluster.pinState(token, cluster.urls[1]))
	})
}
