package node_test

import (
	"encoding/pem"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/registry/fingerprint"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

// addAuthority returns the genesis file with both authorities.
func (c *memoryCluster) addAuthority() *genesis.Genesis {
	require.NoError(c.t, getError(provision.AddAuthority(c.Layout)))
	document, err := genesis.Load(c.Layout.GenesisPath())
	require.NoError(c.t, err)
	return document
}

// retireAuthority writes the files of the last two steps of a rotation, and restarts nothing.
func (c *memoryCluster) retireAuthority() {
	require.NoError(c.t, getError(provision.RotateCertificates(c.Layout)))
	require.NoError(c.t, getError(provision.RetireAuthorities(c.Layout)))
}

func (c *memoryCluster) stopAllReplicas() {
	runConcurrently(len(c.urls), func(index int) { c.stopReplica[index]() })
}

func (c *memoryCluster) startWithGenesis(document *genesis.Genesis, indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, document.Save(filepath.Join(c.configs[index].DataDirectory, "genesis.json")))
		c.startReplica[index]()
	}
	time.Sleep(5 * time.Second)
}

// dialAsReplica returns a transport with the present certificate of replica id, which keeps dialing the replica at urls[index].
func (c *memoryCluster) dialAsReplica(id uint64, index int) *transport.Transport {
	identity, err := provision.LoadReplica(c.Layout.ReplicaDirectory(id))
	require.NoError(c.t, err)
	return c.dialWithIdentity(identity.Identity, index)
}

func (c *memoryCluster) dialWithIdentity(identity *pki.PeerIdentity, index int) *transport.Transport {
	endpoint := transport.New(transport.Config{
		Identity: identity, Dial: c.configs[index].Dial,
		RulesVersion: statemachine.RulesVersion, Fingerprint: []byte(fingerprint.Compute(c.Genesis)),
	})
	c.t.Cleanup(func() { endpoint.Close() })
	target := c.Genesis.Replicas[index]
	endpoint.SetPeers(map[uint64]string{target.ID: target.PeerAddress})
	return endpoint
}

func TestOldDiskImageRefusesGatewayOfRetiredAuthority(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		gatewayURL := cluster.addGateway(1)
		outdated := cluster.addAuthority()
		retired := cluster.runGateway(1, gatewayURL) // It never loads its next certificate.
		cluster.retireAuthority()
		cluster.stopAllReplicas()
		cluster.startWithGenesis(outdated, 0, 1)
		for _, startReplica := range cluster.startReplica[2:] {
			startReplica()
		}
		request, _ := cluster.draftClaim(inlineHistory).signRequest()
		for range 5 {
			require.Error(t, getError(retired.SubmitClaim(t.Context(), request)))
			time.Sleep(time.Second)
		}
		require.False(t, retired.isReady())
		require.Zero(t, cluster.getRegistry().GetClaimCount())
		require.NoError(t, getError(cluster.newDirectClient(0).SubmitClaim(t.Context(), request)), "the image still serves clients")
	})
}

func TestGatewayOfOlderAuthorityNeedsMajority(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.addGateway(1)
		document := cluster.addAuthority()
		identity, err := provision.LoadGateway(cluster.Layout.GatewayDirectory(1))
		require.NoError(t, err)
		cluster.stopAllReplicas()
		endpoint := cluster.dialWithIdentity(identity.Identity, 0)
		cluster.startWithGenesis(document, 0, 1)
		require.False(t, endpoint.IsConnected(1, lanes.Raft))
		cluster.startWithGenesis(document, 2, 3)
		cluster.waitUntil(func() bool { return endpoint.IsConnected(1, lanes.Raft) })
	})
}

func TestOldDiskImageDisconnectsReplicaOfRetiredAuthority(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		outdated := cluster.addAuthority()
		retired := cluster.dialAsReplica(5, 0)
		cluster.retireAuthority()
		cluster.stopAllReplicas()
		cluster.startWithGenesis(outdated, 0)
		cluster.restartReplicas(1)
		for range 100 {
			require.False(t, retired.IsConnected(1, lanes.Raft))
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestGatewaySealsThroughoutAuthorityRotation(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		gatewayURL := cluster.addGateway(1)
		target := cluster.runGateway(1, gatewayURL)
		addAuthority := provision.AddAuthority // A repetition gives the restarted replicas an authority that the others lack.
		for _, runStep := range []func(provision.Layout) ([]string, error){addAuthority, addAuthority, provision.RotateCertificates, provision.RetireAuthorities} {
			require.NoError(t, getError(runStep(cluster.Layout)))
			for index := range cluster.urls {
				cluster.restartReplicas(index)
				request, _ := cluster.draftClaim(inlineHistory).signRequest()
				require.NoError(t, getError(target.SubmitClaim(t.Context(), request)))
				require.NoError(t, getError(cluster.newDirectClient(index).SubmitClaim(t.Context(), request)))
			}
			target.stop()
			target = cluster.runGateway(1, gatewayURL)
		}
	})
}

func TestEarlyRetirementOnOneReplicaKeepsTheQuorum(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.addAuthority()
		for index := range cluster.urls {
			cluster.restartReplicas(index)
		}
		missed, err := provision.LoadReplica(cluster.Layout.ReplicaDirectory(5))
		require.NoError(t, err)
		require.NoError(t, getError(provision.RotateCertificates(cluster.Layout)))
		for index := range 3 { // The other two keep their old certificates.
			cluster.restartReplicas(index)
		}
		require.NoError(t, getError(provision.RetireAuthorities(cluster.Layout)))
		cluster.stopReplica[0]()
		cluster.startReplica[0]()
		time.Sleep(5 * time.Second)
		request, _ := cluster.draftClaim(inlineHistory).signRequest()
		require.NoError(t, getError(cluster.newDirectClient(1).SubmitClaim(t.Context(), request)))

		cluster.stopReplica[3]()
		cluster.stopReplica[4]()
		time.Sleep(5 * time.Second)
		returning := cluster.dialWithIdentity(missed.Identity, 1)
		time.Sleep(5 * time.Second)
		require.True(t, returning.IsConnected(2, lanes.Raft), "after an outage")
	})
}

func TestAgeOfAnAuthorityDoesNotDependOnTheOrderOfTheFile(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		time.Sleep(2 * time.Second)
		document := cluster.addAuthority()
		expected := cluster.dialAsReplica(4, 1).ListTrustedAuthorities()
		newer, older := pem.Decode([]byte(document.CACertificate))
		document.CACertificate = string(older) + string(pem.EncodeToMemory(newer))
		require.NoError(t, document.Save(filepath.Join(cluster.Layout.ReplicaDirectory(5), "genesis.json")))
		require.Equal(t, expected, cluster.dialAsReplica(5, 0).ListTrustedAuthorities())
	})
}
