package node_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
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
