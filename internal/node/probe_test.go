package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/netutil"

	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
)

func TestProbeFailsWhileTheListenerIsAtItsConnectionLimit(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = netutil.LimitListener(server.Listener, 1)
	server.StartTLS()
	defer server.Close()
	probe := &listenerProbe{dial: new(net.Dialer).DialContext, address: server.Listener.Addr().String()}

	idle, err := net.Dial("tcp", probe.address)
	require.NoError(t, err)
	require.Error(t, probe.dialListener())
	require.NoError(t, idle.Close())
	require.Eventually(t, func() bool { return probe.dialListener() == nil }, time.Minute, time.Millisecond)
}

func TestProbeFailsWhileHandshakesAreRefused(t *testing.T) {
	var isAdmitting atomic.Bool
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if !isAdmitting.Load() {
			return nil, errors.New("refused")
		}
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	probe := &listenerProbe{dial: new(net.Dialer).DialContext, address: server.Listener.Addr().String(), usesTLS: true}
	require.Error(t, probe.dialListener())
	isAdmitting.Store(true)
	require.Eventually(t, func() bool { return probe.dialListener() == nil }, time.Minute, time.Millisecond)
}

func TestProbeFailsOnceTheCertificateHasExpired(t *testing.T) {
	defer racedetector.LimitProcessors()()
	synctest.Test(t, func(t *testing.T) {
		network := new(memnet.Network)
		listener, err := network.Listen("127.0.0.1:443")
		require.NoError(t, err)
		server := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: time.Minute}}
		server.StartTLS()
		defer time.Sleep(time.Minute) // Connections must end before the simulated time stops.
		defer server.Close()
		probe := &listenerProbe{dial: network.DialContext, address: listener.Addr().String(), usesTLS: true}
		time.Sleep(time.Until(server.Certificate().NotAfter) - time.Second)
		require.NoError(t, probe.dialListener())
		time.Sleep(time.Second)
		require.ErrorContains(t, probe.dialListener(), "expired")
		require.ErrorContains(t, probe.getExpiryError(), "expired")
	})
}

func TestProbeChecksTheExpiryOfTheChainAndOfItsAuthority(t *testing.T) {
	var chains [2][]*x509.Certificate
	for i := range chains {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		pair, err := authority.IssuePeer(1)
		require.NoError(t, err)
		chains[i], err = pki.ParseCertificates(slices.Concat(pair.CertificatePEM, authority.EncodeCertificate()))
		require.NoError(t, err)
	}
	leaf, issuer, unrelated := chains[0][0], chains[0][1], chains[1][1]
	probe := &listenerProbe{authorities: []*x509.Certificate{unrelated, issuer}}
	unrelated.NotAfter = time.Now().Add(-time.Hour)
	require.NoError(t, probe.checkNotExpired(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}))
	issuer.NotAfter = unrelated.NotAfter
	require.Error(t, probe.checkNotExpired(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}))
	require.Error(t, new(listenerProbe).checkNotExpired(tls.ConnectionState{PeerCertificates: chains[0]}))
}

// Expected to fail: a replica whose certificate every client refuses does not count as accepting refutations.
func TestKnownIssueProbeAcceptsACertificateThatIsNotYetValid(t *testing.T) {
	leaf := &x509.Certificate{NotBefore: time.Now().Add(time.Hour), NotAfter: time.Now().Add(2 * time.Hour)}
	require.NoError(t, new(listenerProbe).checkNotExpired(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}))
}

// Expected to fail: an expired cross-signed certificate that no client needs does not stop the challenge clock.
func TestKnownIssueProbeRefusesAnUnneededExpiredCertificate(t *testing.T) {
	valid, expired := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, &x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}
	require.Error(t, new(listenerProbe).checkNotExpired(tls.ConnectionState{PeerCertificates: []*x509.Certificate{valid, valid, expired}}))
}

func TestProbeFailsWhileARefutationWouldWaitForAWorker(t *testing.T) {
	server := httptest.NewServer(nil)
	defer server.Close()
	probe := &listenerProbe{dial: new(net.Dialer).DialContext, address: server.Listener.Addr().String()}
	probe.probeWorkers = func(context.Context) error { return nil }
	require.Eventually(t, func() bool { probe.pollListener(t.Context()); return probe.isServing.Load() }, time.Minute, time.Millisecond)
	probe.probeWorkers = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	probe.pollListener(t.Context())
	require.False(t, probe.isServing.Load())
}
