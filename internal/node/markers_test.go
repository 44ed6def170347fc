package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestWipedInitialReplicasStartNoRegistryBesideStoppedVoter(t *testing.T) {
	t.Parallel()
	for _, writer := range []string{"replica", "command"} {
		t.Run("markers of the "+writer, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			initial := cluster.ListReplicas()
			added, err := cluster.AddReplica()
			require.NoError(t, err)
			_, err = cluster.admin.AddReplica(t.Context(), &bcrv1.AddReplicaRequest{Replica: added.ToProto()})
			require.NoError(t, err)
			for _, replica := range initial {
				cluster.waitUntil(func() bool {
					paths, _ := filepath.Glob(filepath.Join(replica.Directory, "markers", "*-member-6"))
					return len(paths) == 1
				})
			}
			if writer == "command" { // The cluster directory of the command stands for the files that are installed after a loss of the disks.
				clusterCopy := provision.Layout(t.TempDir())
				require.NoError(t, cluster.Genesis.Save(clusterCopy.GenesisPath()))
				require.NoError(t, os.Mkdir(clusterCopy.ReplicaDirectory(1), 0o700))
				require.NoError(t, os.Link(filepath.Join(initial[0].Directory, "replica.json"), filepath.Join(clusterCopy.ReplicaDirectory(1), "replica.json")))
				cluster.runCommand("add", added.ID, "--peer-address", added.PeerAddress, "--client-url", added.ClientURL, "--genesis", clusterCopy.GenesisPath())
				for _, replica := range initial {
					replica.Kill()
					require.NoError(t, os.RemoveAll(filepath.Join(replica.Directory, "markers")))
				}
				require.NoError(t, os.Rename(filepath.Join(clusterCopy.ReplicaDirectory(1), "markers"), filepath.Join(initial[0].Directory, "markers")))
			}
			for _, replica := range cluster.ListReplicas() {
				replica.Kill()
			}
			for _, replica := range initial {
				require.NoError(t, os.RemoveAll(provision.GetDataDirectory(replica.Directory)))
				require.NoError(t, replica.Start())
			}
			for _, replica := range initial {
				cluster.waitUntil(func() bool {
					_, err := replica.Client.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
					require.Error(t, err)
					return strings.Contains(err.Error(), "the replicas [6] may hold the registry")
				})
			}
		})
	}
}

func TestOutdatedGenesisDoesNotReinstateOperatorToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(5)
	markersPath, genesisPath := filepath.Join(replica.Directory, "markers"), filepath.Join(replica.Directory, "genesis.json")
	restartAndCall := func(token string) error {
		replica.Stop()
		require.NoError(t, replica.Start())
		cluster.waitUntilReady()
		admin := cluster.newClient(client.Config{ReplicaURLs: []string{replica.ClientURL}, RetryTimeout: waitTimeout}).NewAdmin(token)
		return getError(admin.PinState(t.Context(), &bcrv1.PinStateRequest{}))
	}
	// The replica receives either all files of a rotation without running with them, or only its genesis file.
	for _, hasRotationMarker := range []bool{true, false} {
		retiredToken, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
		require.NoError(t, err)
		outdated, err := os.ReadFile(genesisPath)
		require.NoError(t, err)
		_, err = provision.RotateOperatorToken(cluster.Layout, "")
		require.NoError(t, err)
		currentToken, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
		require.NoError(t, err)
		current, err := os.ReadFile(genesisPath)
		require.NoError(t, err)
		if !hasRotationMarker {
			paths, _ := filepath.Glob(filepath.Join(markersPath, "*-retired-token-*"))
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			require.NoError(t, restartAndCall(currentToken))
		}

		require.NoError(t, os.WriteFile(genesisPath, outdated, 0o600))
		requireReason(t, apierror.PermissionDenied, restartAndCall(retiredToken))
		require.NoError(t, os.WriteFile(genesisPath, current, 0o600))
		require.NoError(t, restartAndCall(currentToken))
	}
}
