package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

func newIdentity(t *testing.T, authority *pki.Authority, replicaID uint64) *pki.PeerIdentity {
	pair, err := authority.IssuePeer(replicaID)
	require.NoError(t, err)
	identity, err := pki.NewPeerIdentity(authority.KeyPair().CertificatePEM, pair)
	require.NoError(t, err)
	require.Equal(t, replicaID, identity.ReplicaID)
	return identity
}

func issueServerCertificates(t *testing.T, authority *pki.Authority) []tls.Certificate {
	pair, err := authority.IssueServer("replica-2", "127.0.0.1")
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	require.NoError(t, err)
	return []tls.Certificate{certificate}
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientResult := make(chan error)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, err = io.ReadAll(connection)
			connection.Close()
		}
		clientResult <- err
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := tls.Server(accepted, serverConfig)
	err = server.Handshake()
	server.Close()
	return errors.Join(err, <-clientResult)
}

func TestPeerHandshake(t *testing.T) {
	authority := newAuthority(t)
	client, server := newIdentity(t, authority, 1), newIdentity(t, authority, 2)

	t.Run("succeeds between peers", func(t *testing.T) {
		require.NoError(t, runHandshake(t, client.NewClientConfig(2), server.NewServerConfig()))
	})
	t.Run("rejects a server with another replica id", func(t *testing.T) {
		require.Error(t, runHandshake(t, client.NewClientConfig(3), server.NewServerConfig()))
	})
	for name, certificates := range map[string][]tls.Certificate{
		"no certificate":                   nil,
		"an API server certificate":        issueServerCertificates(t, authority),
		"a certificate of another cluster": newIdentity(t, newAuthority(t), 2).NewServerConfig().Certificates,
	} {
		t.Run("rejects a client with "+name, func(t *testing.T) {
			config := client.NewClientConfig(2)
			config.Certificates = certificates
			require.Error(t, runHandshake(t, config, server.NewServerConfig()))
		})
		t.Run("rejects a server with "+name, func(t *testing.T) {
			config := server.NewServerConfig()
			config.Certificates = certificates
			require.Error(t, runHandshake(t, client.NewClientConfig(2), config))
		})
	}
}

func TestIssueServerRejectsPeerNames(t *testing.T) {
	for _, host := range []string{"replica-1.peer.bcr.invalid", "*.PEER.bcr.invalid"} {
		_, err := newAuthority(t).IssueServer(host)
		require.ErrorContains(t, err, "reserved for peer certificates")
	}
}

func TestNewPeerIdentityRejectsServerCertificate(t *testing.T) {
	authority := newAuthority(t)
	pair, err := authority.IssueServer("1")
	require.NoError(t, err)
	_, err = pki.NewPeerIdentity(authority.KeyPair().CertificatePEM, pair)
	require.ErrorContains(t, err, "not a peer certificate")
}

func TestAuthoritiesOfAnEarlierReleaseKeepTheOrderOfTheirCreation(t *testing.T) {
	newCertificate := func(creationTime time.Time) *x509.Certificate {
		return &x509.Certificate{NotBefore: creationTime.Add(-time.Hour), NotAfter: creationTime.AddDate(10, 0, 0)}
	}
	older := newCertificate(time.Date(2024, time.February, 29, 23, 0, 0, 0, time.UTC))
	newer := newCertificate(time.Date(2024, time.March, 1, 1, 0, 0, 0, time.UTC))
	require.True(t, newer.NotAfter.Before(older.NotAfter))
	require.Negative(t, pki.CompareAge(newer, older))
	require.Positive(t, pki.CompareAge(older, newer))
}
