package node_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/registryid"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestClientOfAnotherRegistryGetsNoVerdict(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	registry, err := client.New(client.Config{ReplicaURLs: cluster.ListClientURLs(), CACertificate: cluster.Genesis.CACertificate, RegistryID: common.Hash{1}})
	require.NoError(t, err)
	defer registry.Close()
	wallet, required := largestHistory.wallet.Hex(), &bcrv1.Policy{Filter: testFilter.ToProto()}

	_, err = registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: wallet, Policy: required})
	requireReason(t, apierror.WrongRegistry, err)
	request := &bcrv1.StreamVerdictsRequest{Wallets: []string{wallet}, Policy: required}
	err = registry.FollowVerdicts(t.Context(), request, func(*bcrv1.StreamVerdictsResponse) error { return errors.New("received a response") })
	requireReason(t, apierror.WrongRegistry, err)

	state, err := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(t, err)
	require.Equal(t, cluster.Genesis.RegistryID.Hex(), state.GetRegistryId())
}

func TestReplicaRefusesARequestForAnotherEpoch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	getRegistry := func(registryID common.Hash, epoch string) error {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set(registryid.Header, registryID.Hex())
		call.RequestHeader().Set(registryid.EpochHeader, epoch)
		_, err := cluster.GetReplica(1).Client.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		return err
	}
	require.NoError(t, getRegistry(cluster.Genesis.RegistryID, "1"))
	requireReason(t, apierror.WrongRegistry, getRegistry(cluster.Genesis.RegistryID, "2"))
	requireReason(t, apierror.WrongRegistry, getRegistry(common.Hash{1}, "1"))
}
