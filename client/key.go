package client

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
)

// passwordFileVariable is the environment variable that names the file with a keystore's password.
const passwordFileVariable = "BCR_KEY_PASSWORD_FILE"

var errKeyAsPath = errors.New("expected the path of a key file, but got a private key")

// LoadKey reads a secp256k1 private key from a file that no other user can access. The file holds 64 hex digits, with
// or without a 0x prefix, or is a go-ethereum keystore. The password of a keystore is the first line of the file
// that the environment variable BCR_KEY_PASSWORD_FILE names.
func LoadKey(path string) (*ecdsa.PrivateKey, error) {
	if _, err := parseKey(path); err == nil {
		return nil, errKeyAsPath
	}
	content, err := secret.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	if json.Valid(content) && bytes.ContainsRune(content, '{') {
		key, err := decryptKeystore(content)
		if err != nil {
			return nil, fmt.Errorf("keystore %s: %w", path, err)
		}
		return key, nil
	}
	key, err := parseKey(string(content))
	if err != nil {
		// The parser's error can quote part of the key.
		return nil, fmt.Errorf("key file %s must hold a secp256k1 private key as 64 hex digits, or be a go-ethereum keystore", path)
	}
	return key, nil
}

func decryptKeystore(content []byte) (_ *ecdsa.PrivateKey, err error) {
	passwordPath := os.Getenv(passwordFileVariable)
	if passwordPath == "" {
		return nil, fmt.Errorf("set %s to a file with its password", passwordFileVariable)
	}
	passwordLines, err := secret.ReadFile(passwordPath)
	if errors.Is(err, fs.ErrNotExist) {
		// The value can be the password itself.
		return nil, fmt.Errorf("%s must be the path of a file: %w", passwordFileVariable, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer func() {
		if recover() != nil { // DecryptKey panics on a missing parameter.
			err = errors.New("its encryption parameters are malformed")
		}
	}()
	password, _, _ := strings.Cut(string(passwordLines), "\n")
	key, err := keystore.DecryptKey(content, strings.TrimSuffix(password, "\r"))
	if err != nil {
		return nil, err
	}
	return key.PrivateKey, nil
}

// CreateKey generates a key and writes it to a new file that only its owner can read. It fails with
// fs.ErrExist if path exists.
func CreateKey(path string) (*ecdsa.PrivateKey, error) {
	if _, err := parseKey(path); err == nil {
		return nil, errKeyAsPath
	}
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
