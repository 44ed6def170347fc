// Package transporttest starts connected transports on loopback for tests.
package transporttest

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const connectTimeout = 30 * time.Second

// NewConfig returns the configuration of replica id, with a certificate from authority and a free port.
func NewConfig(t testing.TB, authority *pki.Authority, id uint64) transport.Config {
	t.Helper()
	pair, err := authority.IssuePeer(id)
	require.NoError(t, err)
	identity, err := pki.NewPeerIdentity(authority.KeyPair().CertificatePEM, pair)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return transport.Config{
		Identity: identity,
		Listener: listener,
		Address:  listener.Addr().String(),
		Logger:   slog.New(slog.DiscardHandler),
	}
}

// Start starts a transport that is closed when the test ends.
func Start(t testing.TB, config transport.Config) *transport.Transport {
	endpoint := transport.New(config)
	endpoint.Start()
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// NewCluster returns the transports of replicas 1 to count, with every lane connected.
func NewCluster(t testing.TB, count int) []*transport.Transport {
	t.Helper()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	endpoints := make([]*transport.Transport, count)
	addresses := make(map[uint64]string)
	for i := range endpoints {
		config := NewConfig(t, authority, uint64(i+1))
		endpoints[i], addresses[uint64(i+1)] = Start(t, config), config.Address
	}
	for _, endpoint := range endpoints {
		endpoint.SetPeers(addresses)
		for _, peerID := range endpoint.ListPeers() {
			WaitUntilConnected(t, endpoint, peerID)
		}
	}
	return endpoints
}

// WaitUntilConnected waits until every lane from endpoint to a peer is connected.
func WaitUntilConnected(t testing.TB, endpoint *transport.Transport, peerID uint64) {
	t.Helper()
	for lane := lanes.Raft; lane <= lanes.Body; lane++ {
		require.Eventually(t, func() bool { return endpoint.IsConnected(peerID, lane) }, connectTimeout, time.Millisecond)
	}
}
