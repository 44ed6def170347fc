package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

const certificateBlockType = "CERTIFICATE"

// ParseCertificates returns the certificates in PEM content, of which there must be at least one.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	var encoded []byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlockType {
			encoded = append(encoded, block.Bytes...)
		}
	}
	if len(encoded) == 0 {
		return nil, errors.New("expected a PEM certificate")
	}
	return x509.ParseCertificates(encoded)
}

// ReadCertificates is ParseCertificates for the file at path.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	certificates, err := ParseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}
