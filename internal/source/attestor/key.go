package attestor

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
)

// CreateKey generates a key and stores it at path in PKCS #8 PEM, readable only by its owner. It refuses to
// replace a file.
func CreateKey(path string) (ed25519.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	return publicKey, filesystem.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// LoadKeys reads the keys that CreateKey stored at paths.
func LoadKeys(paths ...string) ([]ed25519.PrivateKey, error) {
	keys := make([]ed25519.PrivateKey, len(paths))
	for i, path := range paths {
		text, err := secret.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if block, _ := pem.Decode(text); block != nil {
			parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
			keys[i], _ = parsed.(ed25519.PrivateKey)
		}
		if keys[i] == nil {
			return nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM", path)
		}
	}
	return keys, nil
}
