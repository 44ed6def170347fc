package transport_test

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
)

func TestEachCertificateRoleReachesOnlyItsOwnHandlers(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	caPEM := authority.KeyPair().CertificatePEM
	pair, err := authority.IssueGateway(3)
	require.NoError(t, err)
	_, err = pki.NewPeerIdentity(caPEM, pair)
	require.ErrorContains(t, err, "not a peer certificate")
	identity, err := pki.NewGatewayIdentity(caPEM, pair)
	require.NoError(t, err)

	config := transporttest.NewConfig(t, authority, 1)
	server := transporttest.Start(t, config)
	returnCaller := func(_ context.Context, from uint64, _ []byte) ([]byte, error) { return []byte{byte(from)}, nil }
	server.HandleCall("peer", returnCaller)
	server.HandleGatewayCall("gateway", returnCaller)
	server.HandleMessage("peer", func(uint64, []byte) { t.Error("a gateway's message reached a peer handler") })
	server.HandleStream("peer", func(context.Context, uint64, io.ReadWriter) error { return nil })
	peer, gateway := transporttest.Start(t, transporttest.NewConfig(t, authority, 2)), transport.New(transport.Config{Identity: identity})
	defer gateway.Close()
	for _, endpoint := range []*transport.Transport{peer, gateway} {
		endpoint.SetPeers(map[uint64]string{1: config.Address})
		transporttest.WaitUntilConnected(t, endpoint, 1)
	}

	require.True(t, gateway.Send(1, lanes.Raft, "peer", nil, nil))
	caller, err := gateway.Call(t.Context(), 1, lanes.Raft, "gateway", nil)
	require.NoError(t, err)
	require.Equal(t, []byte{3}, caller)
	_, err = gateway.Call(t.Context(), 1, lanes.Raft, "peer", nil)
	require.ErrorContains(t, err, "does not serve")
	_, err = peer.Call(t.Context(), 1, lanes.Raft, "gateway", nil)
	require.ErrorContains(t, err, "does not serve")
	_, err = gateway.OpenStream(t.Context(), 1, "peer")
	require.Error(t, err)
	require.Equal(t, []uint64{2}, server.ListPeers())
}
