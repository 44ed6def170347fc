package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
)

const (
	peerNamePrefix = "replica-"
	peerNameSuffix = ".peer.bcr.invalid"
)

// PeerIdentity holds the certificate of a replica or a gateway, and the authorities that it trusts.
type PeerIdentity struct {
	// The id of the other role is 0.
	ReplicaID, GatewayID uint64
	// Scope is that of the certificate.
	Scope       string
	certificate tls.Certificate
	roots       *x509.CertPool
	authorities []*x509.Certificate
}

// NewPeerIdentity checks that pair is a peer certificate issued by an authority in caPEM.
func NewPeerIdentity(caPEM []byte, pair KeyPair) (*PeerIdentity, error) {
	identity, err := loadIdentity(caPEM, pair)
	if err != nil {
		return nil, err
	}
	if identity.ReplicaID, err = ParseReplicaID(identity.GetCertificate()); err != nil {
		return nil, err
	}
	return identity, nil
}

func loadIdentity(caPEM []byte, pair KeyPair) (*PeerIdentity, error) {
	authorities, err := ParseCertificates(caPEM)
	if err != nil {
		return nil, fmt.Errorf("the CA certificate is not valid PEM: %w", err)
	}
	roots := x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority)
	}
	certificate, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the peer key pair: %w", err)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		return nil, fmt.Errorf("verify the peer certificate: %w", err)
	}
	scope, _ := parseScope(certificate.Leaf)
	return &PeerIdentity{Scope: scope, certificate: certificate, roots: roots, authorities: authorities}, nil
}

// GetCertificate returns the replica's peer certificate.
func (p *PeerIdentity) GetCertificate() *x509.Certificate { return p.certificate.Leaf }

// ListAuthorities returns the certificates of caPEM in their order, in which bcr rotate add-authority puts the newest first.
// The caller must not modify the result.
func (p *PeerIdentity) ListAuthorities() []*x509.Certificate { return p.authorities }

// NewClientConfig returns a TLS configuration that accepts only the peer certificate of replica peerID.
func (p *PeerIdentity) NewClientConfig(peerID uint64) *tls.Config {
	config := p.newConfig()
	config.RootCAs = p.roots
	config.ServerName = formatName(peerNamePrefix, peerID, p.Scope)
	return config
}

// NewServerConfig returns a TLS configuration that accepts only the peer and gateway certificates of p's scope.
func (p *PeerIdentity) NewServerConfig() *tls.Config {
	config := p.newConfig()
	config.ClientCAs = p.roots
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		scope, err := parseScope(state.PeerCertificates[0])
		if err == nil && scope != p.Scope {
			err = fmt.Errorf("certificate %q is of another chain, or precedes a restore: its scope is %q, expected %q", state.PeerCertificates[0].Subject.CommonName, scope, p.Scope)
		}
		return err
	}
	return config
}

func (p *PeerIdentity) newConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{p.certificate},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ParseReplicaID returns the replica id in a peer certificate, and an error for any other certificate.
func ParseReplicaID(certificate *x509.Certificate) (uint64, error) {
	if replicaID, _, ok := parseName(certificate, peerNamePrefix); ok {
		return replicaID, nil
	}
	return 0, fmt.Errorf("certificate %q is not a peer certificate", certificate.Subject.CommonName)
}

// parseScope returns the scope of a peer or gateway certificate, and an error for any other certificate.
func parseScope(certificate *x509.Certificate) (string, error) {
	for _, rolePrefix := range []string{peerNamePrefix, gatewayNamePrefix} {
		if _, scope, ok := parseName(certificate, rolePrefix); ok {
			return scope, nil
		}
	}
	return "", fmt.Errorf("certificate %q is not a peer certificate", certificate.Subject.CommonName)
}

func parseName(certificate *x509.Certificate, rolePrefix string) (id uint64, scope string, ok bool) {
	for _, name := range certificate.DNSNames {
		digits, scope, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(name, rolePrefix), peerNameSuffix), ".")
		if id, err := strconv.ParseUint(digits, 10, 64); err == nil && name == formatName(rolePrefix, id, scope) {
			return id, scope, true
		}
	}
	return 0, "", false
}

func formatName(rolePrefix string, id uint64, scope string) string {
	if scope != "" {
		scope = "." + scope
	}
	return rolePrefix + strconv.FormatUint(id, 10) + scope + peerNameSuffix
}
