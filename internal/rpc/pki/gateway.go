package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
)

const gatewayNamePrefix = "gateway-"

// IssueGateway returns the credentials with which a gateway connects to the replicas. They are valid for no server.
func (a *Authority) IssueGateway(gatewayID uint64) (KeyPair, error) {
	return issueCertificate(&a.issuer, &x509.Certificate{
		Subject:     pkix.Name{CommonName: fmt.Sprintf("bcr gateway %d", gatewayID)},
		DNSNames:    []string{formatName(gatewayNamePrefix, gatewayID, a.scope)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

// NewGatewayIdentity checks that pair is a gateway certificate issued by an authority in caPEM.
func NewGatewayIdentity(caPEM []byte, pair KeyPair) (*PeerIdentity, error) {
	identity, err := loadIdentity(caPEM, pair)
	if err != nil {
		return nil, err
	}
	if identity.GatewayID = ParseGatewayID(identity.GetCertificate()); identity.GatewayID == 0 {
		return nil, fmt.Errorf("certificate %q is not a gateway certificate", identity.GetCertificate().Subject.CommonName)
	}
	return identity, nil
}

// ParseGatewayID returns the gateway id in a gateway certificate, and 0 for any other certificate.
func ParseGatewayID(certificate *x509.Certificate) uint64 {
	gatewayID, _, _ := parseName(certificate, gatewayNamePrefix)
	return gatewayID
}
