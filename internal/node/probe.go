package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 300 * time.Millisecond
)

// listenerProbe connects to the replica's own client listener, as a refuter would. A listener at its connection
// limit, or a process without file descriptors, sheds refutations before any handler can count them.
type listenerProbe struct {
	address string
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	usesTLS bool
	// probeWorkers waits in the queue of refutations.
	probeWorkers func(context.Context) error
	isServing    atomic.Bool
	// authorities are those of the cluster.
	authorities []*x509.Certificate
	expiryErr   atomic.Pointer[error]
}

// isAcceptingRefutations is the replica's input to the challenge clock. The probe misses a refusal between two of its connections.
func (n *node) isAcceptingRefutations() bool {
	return n.probe.isServing.Load() && !admission.IsListenerShedding(n.listener) && n.server.IsAcceptingRefutations()
}

func (p *listenerProbe) runProbes(ctx context.Context) {
	for p.pollListener(ctx); wait.Sleep(ctx, probeInterval) == nil; {
		p.pollListener(ctx)
	}
}

func (p *listenerProbe) pollListener(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	p.isServing.Store(p.probeWorkers(ctx) == nil && p.dialListener() == nil)
}

// dialListener sends no request. The server closes such a connection once it has accepted it.
func (p *listenerProbe) dialListener() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	connection, err := p.dial(ctx, "tcp", p.address)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return err
	}
	if p.usesTLS { // Handshakes have a queue of their own. The probe exchanges no data, so it needs no authentication.
		return tls.Client(connection, &tls.Config{InsecureSkipVerify: true, VerifyConnection: p.checkNotExpired, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	}
	if err := connection.(interface{ CloseWrite() error }).CloseWrite(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, connection)
	return err
}

// checkNotExpired fails if a certificate of the listener's chain, or the cluster's authority that issued it, has expired.
func (p *listenerProbe) checkNotExpired(state tls.ConnectionState) (err error) {
	defer func() { p.expiryErr.Store(&err) }()
	now, last := time.Now(), state.PeerCertificates[len(state.PeerCertificates)-1]
	for index, certificate := range slices.Concat(state.PeerCertificates, p.authorities) {
		if now.After(certificate.NotAfter) && (index < len(state.PeerCertificates) || last.CheckSignatureFrom(certificate) == nil) {
			return fmt.Errorf("the API's certificate %q expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

// getExpiryError returns the latest result of checkNotExpired.
func (p *listenerProbe) getExpiryError() error {
	if err := p.expiryErr.Load(); err != nil {
		return *err
	}
	return nil
}
