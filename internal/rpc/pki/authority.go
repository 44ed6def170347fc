// Package pki issues a cluster's certificates and builds the TLS configurations of its peer connections.
//
// A peer certificate carries the DNS name replica-ID.peer.bcr.invalid, and a gateway certificate carries
// gateway-ID.peer.bcr.invalid. The authority puts names of that domain in no other certificate, so an API server
// certificate can act as neither.
//
// Chains that share an authority each have a scope, which their certificates carry as in replica-ID.SCOPE.peer.bcr.invalid.
// A connection needs the same scope at both ends. A certificate of v0.5.0 or earlier has the empty scope.
package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"time"
)

const (
	validityYears = 10
	// clockSkewAllowance backdates certificates, so that a host whose wall clock is behind accepts them.
	clockSkewAllowance = 365 * 24 * time.Hour
)

// KeyPair is a PEM certificate and its PEM private key.
type KeyPair struct {
	CertificatePEM []byte
	KeyPEM         []byte
}

// Authority is a cluster's certificate authority.
type Authority struct {
	pair   KeyPair
	issuer tls.Certificate
	scope  string
}

// NewScope returns a scope that no other chain or restored cluster has.
func NewScope() string { return strings.ToLower(rand.Text()) }

// WithScope returns an authority with the same key, whose peer and gateway certificates carry scope.
func (a *Authority) WithScope(scope string) *Authority {
	return &Authority{pair: a.pair, issuer: a.issuer, scope: scope}
}

// minExpiryGap exceeds the error of an expiry that was computed in local time, or from February 29.
const minExpiryGap = 48 * time.Hour

// CompareAge is negative if left is the newer authority. Only an earlier release wrote expiries within minExpiryGap of each other.
func CompareAge(left, right *x509.Certificate) int {
	if right.NotAfter.Sub(left.NotAfter).Abs() < minExpiryGap {
		return right.NotBefore.Compare(left.NotBefore)
	}
	return right.NotAfter.Compare(left.NotAfter)
}

// NewAuthority generates a self-signed authority. It expires after each predecessor, whatever the clock says, because replicas
// order the authorities by that time. Unlike a later NotBefore, a later NotAfter cannot make it invalid.
func NewAuthority(predecessors ...*x509.Certificate) (*Authority, error) {
	var notAfter time.Time
	for _, predecessor := range predecessors {
		if next := predecessor.NotAfter.Add(minExpiryGap); next.After(notAfter) {
			notAfter = next
		}
	}
	pair, err := issueCertificate(nil, &x509.Certificate{
		NotAfter: notAfter,
		// Some TLS libraries try only the first trusted authority with a matching subject.
		Subject:               pkix.Name{CommonName: "bcr cluster CA", SerialNumber: rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return nil, err
	}
	return LoadAuthority(pair)
}

// LoadAuthority returns the authority of an existing key pair.
func LoadAuthority(pair KeyPair) (*Authority, error) {
	issuer, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the CA key pair: %w", err)
	}
	return &Authority{pair: pair, issuer: issuer}, nil
}

// KeyPair returns the authority's own certificate and key.
func (a *Authority) KeyPair() KeyPair { return a.pair }

// EncodeCertificate returns the authority's PEM certificate, without the other trusted ones that KeyPair may list.
func (a *Authority) EncodeCertificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: a.issuer.Leaf.Raw})
}

// HasIssued reports whether the authority signed certificate.
func (a *Authority) HasIssued(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(a.issuer.Leaf) == nil
}

// ReissueKeyPair returns credentials with the names and usages of previous, and a new key and validity period.
func (a *Authority) ReissueKeyPair(previous *x509.Certificate) (KeyPair, error) {
	return issueCertificate(&a.issuer, copyTemplate(previous))
}

// ReissueCertificate is ReissueKeyPair for the key of an existing PEM certificate. It returns the new PEM certificate.
func (a *Authority) ReissueCertificate(previous *x509.Certificate, keyOwnerPEM []byte) ([]byte, error) {
	return a.certifyExistingKey(copyTemplate(previous), keyOwnerPEM)
}

func copyTemplate(previous *x509.Certificate) *x509.Certificate {
	return &x509.Certificate{
		Subject:     previous.Subject,
		DNSNames:    previous.DNSNames,
		IPAddresses: previous.IPAddresses,
		KeyUsage:    previous.KeyUsage,
		ExtKeyUsage: previous.ExtKeyUsage,
	}
}

// IssuePeer returns the credentials with which a replica opens and accepts peer connections.
func (a *Authority) IssuePeer(replicaID uint64) (KeyPair, error) {
	return issueCertificate(&a.issuer, a.newPeerTemplate(replicaID))
}

// CertifyPeer is IssuePeer for the key of an existing PEM certificate. It returns the new PEM certificate.
func (a *Authority) CertifyPeer(replicaID uint64, keyOwnerPEM []byte) ([]byte, error) {
	return a.certifyExistingKey(a.newPeerTemplate(replicaID), keyOwnerPEM)
}

func (a *Authority) certifyExistingKey(template *x509.Certificate, keyOwnerPEM []byte) ([]byte, error) {
	keyOwner, err := ParseCertificates(keyOwnerPEM)
	if err != nil {
		return nil, err
	}
	return certifyKey(&a.issuer, template, keyOwner[0].PublicKey)
}

func (a *Authority) newPeerTemplate(replicaID uint64) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: fmt.Sprintf("bcr peer %d", replicaID)},
		DNSNames:    []string{formatName(peerNamePrefix, replicaID, a.scope)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// IssueServer returns the credentials of an API listener. Each host is a DNS name or an IP address.
func (a *Authority) IssueServer(hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "bcr API server"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case strings.Contains(strings.ToLower(host), peerNameSuffix):
			return KeyPair{}, fmt.Errorf("host %q is in the domain reserved for peer certificates", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issueCertificate(&a.issuer, template)
}

// issueCertificate generates a P-256 key, which browsers accept, and certifies it. A nil issuer self-signs.
func issueCertificate(issuer *tls.Certificate, template *x509.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificatePEM, certificateErr := certifyKey(issuer, template, key.Public())
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return KeyPair{}, err
	}
	return KeyPair{CertificatePEM: certificatePEM, KeyPEM: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})}, nil
}

// certifyKey sets the validity period of template, and returns its PEM certificate for publicKey.
func certifyKey(issuer *tls.Certificate, template *x509.Certificate, publicKey crypto.PublicKey) ([]byte, error) {
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	if earliestExpiry := time.Now().AddDate(validityYears, 0, 0); template.NotAfter.Before(earliestExpiry) {
		template.NotAfter = earliestExpiry
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificateDER}), nil
}
