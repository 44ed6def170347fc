package provision_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

func addChain(t *testing.T, root provision.Layout, chainID byte) provision.Chain {
	chain, err := provision.AddChain(root, genesis.GetDefaultChainName(uint64(chainID)), int(chainID), func(staged provision.Layout) error {
		config := newConfig()
		config.Source.ID, config.Source.ChainID = common.Hash{chainID}, uint64(chainID)
		_, err := provision.InitializeCluster(staged, config)
		return err
	})
	require.NoError(t, err)
	return chain
}

// connectPeers returns the error of the client's handshake if verifiesServer, and otherwise that of the server's.
func connectPeers(t *testing.T, client, server *pki.PeerIdentity, verifiesServer bool) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	serverResult := make(chan error)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			err = errors.Join(tls.Server(connection, server.NewServerConfig()).Handshake(), connection.Close())
		}
		serverResult <- err
	}()
	config := client.NewClientConfig(server.ReplicaID)
	config.InsecureSkipVerify = !verifiesServer
	connection, err := tls.Dial("tcp", listener.Addr().String(), config)
	if err == nil {
		defer connection.Close()
	}
	if serverErr := <-serverResult; !verifiesServer {
		return serverErr
	}
	return err
}

func TestPeerAndGatewayCertificatesAreValidOnOneChain(t *testing.T) {
	root := initializeLayout(t)
	layouts := []provision.Layout{root, addChain(t, root, 10).Layout, addChain(t, root, 11).Layout}
	for _, layout := range layouts {
		require.NoError(t, provision.AddGateway(layout, 1, "https://gateway.test:7406"))
	}
	for range 2 {
		for _, clientLayout := range layouts {
			gateway, err := provision.LoadGateway(clientLayout.GatewayDirectory(1))
			require.NoError(t, err)
			for _, serverLayout := range layouts {
				for _, client := range []*pki.PeerIdentity{loadReplica(t, clientLayout, 1).Identity, gateway.Identity} {
					for _, verifiesServer := range []bool{true, false} {
						err := connectPeers(t, client, loadReplica(t, serverLayout, 2).Identity, verifiesServer)
						require.Equal(t, clientLayout == serverLayout, err == nil, "from %s to %s: %v", clientLayout, serverLayout, err)
					}
				}
			}
		}
		_, err := provision.RotateCertificates(root)
		require.NoError(t, err)
	}
}

func TestRestoredChainRefusesItsOldReplicasAndRevocations(t *testing.T) {
	root := initializeLayout(t)
	addChain(t, root, 10)
	chains, err := root.ListChains()
	require.NoError(t, err)
	for _, chain := range chains {
		old := loadReplica(t, chain.Layout, 1)
		backedUp := *old.Genesis
		unfreeze := genesis.Unfreeze{Attestors: old.Genesis.Attestors}
		unfreeze.Attestors.Epoch = 2
		old.Genesis.AddUnfreeze(unfreeze)
		_, err := provision.MergeRevocations(chain.Layout, old.Genesis)
		require.NoError(t, errors.Join(err, provision.WriteChainsFile(root)))
		restore := func(staged provision.Layout) error {
			backedUp.Signers = loadReplica(t, staged, 1).Genesis.Signers
			return provision.RecordRestore(staged, &backedUp, 7)
		}

		backedUp.RegistryID[0]++
		require.ErrorContains(t, provision.RestoreChain(chain, restore), "the backup is of registry")
		require.NoError(t, connectPeers(t, old.Identity, loadReplica(t, chain.Layout, 2).Identity, false))

		backedUp.RegistryID[0]--
		require.NoError(t, provision.RestoreChain(chain, restore))
		restored := loadReplica(t, chain.Layout, 2)
		require.Error(t, connectPeers(t, old.Identity, restored.Identity, false))
		require.NoError(t, connectPeers(t, loadReplica(t, chain.Layout, 1).Identity, restored.Identity, false))
		require.NotEqual(t, old.Genesis.Signers, restored.Genesis.Signers)
		merged, err := provision.MergeRevocations(chain.Layout, old.Genesis)
		require.NoError(t, err)
		require.Empty(t, merged.Unfreezes)
	}
}

func TestChainThatFailsToInitializeLeavesNothing(t *testing.T) {
	root := initializeLayout(t)
	_, err := provision.AddChain(root, "copy", 200, func(staged provision.Layout) error {
		_, err := provision.InitializeCluster(staged, newConfig())
		return err
	})
	require.ErrorContains(t, err, "the same name, chain id")
	require.False(t, root.HasSeveralChains())
	entries, _ := os.ReadDir(string(root) + "/chains")
	require.Empty(t, entries)
	_, err = provision.ReadOperatorToken(root.OperatorTokenPath())
	require.NoError(t, err)
}
