package transport_test

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

func TestOrderOfAuthoritiesDoesNotDependOnTheClockAtTheirCreation(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var (
		predecessors []*x509.Certificate
		expected     []transport.AuthorityHash
		trustedPEM   []byte
		pair         pki.KeyPair
	)
	now := time.Now()
	for _, clockOffset := range []time.Duration{0, -2 * year, 2 * year, 0, 0} {
		synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000.
			time.Sleep(time.Until(now.Add(clockOffset)))
			authority, err := pki.NewAuthority(predecessors...)
			require.NoError(t, err)
			trustedPEM = append(trustedPEM, authority.EncodeCertificate()...)
			predecessors, err = pki.ParseCertificates(trustedPEM)
			require.NoError(t, err)
			expected = slices.Insert(expected, 0, sha256.Sum256(predecessors[len(predecessors)-1].Raw))
			pair, err = authority.IssuePeer(1)
			require.NoError(t, err)
		})
	}
	identity, err := pki.NewPeerIdentity(trustedPEM, pair)
	require.NoError(t, err)
	endpoint := transport.New(transport.Config{Identity: identity})
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	require.Equal(t, expected, endpoint.ListTrustedAuthorities())
	require.False(t, endpoint.RetireAuthoritiesBefore(expected[len(expected)-1:]), "a peer that trusts only the first authority has retired none")
}
