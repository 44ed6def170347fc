package client

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// LoadKey reads a secp256k1 private key from a file of 64 hex digits, with or without a 0x prefix.
func LoadKey(path string) (*ecdsa.PrivateKey, error) {
	if _, err := parseKey(path); err == nil {
		return nil, errors.New("expected the path of a key file, but got a private key")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	key, err := parseKey(string(content))
	if err != nil {
		// The parser's error can quote part of the key.
		return nil, fmt.Errorf("key file %s must hold a secp256k1 private key as 64 hex digits", path)
	}
	return key, nil
}

// CreateKey generates a key and writes it to a new file that only its owner can read. It fails with
// fs.ErrExist if path exists.
func CreateKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	if err := filesystem.CreateFile(path, fmt.Appendf(nil, "%x\n", crypto.FromECDSA(key)), 0o600); err != nil {
		return nil, err
	}
	return key, nil
}

func parseKey(text string) (*ecdsa.PrivateKey, error) {
	return crypto.HexToECDSA(strings.TrimPrefix(strings.TrimSpace(text), "0x"))
}
