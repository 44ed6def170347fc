package provision

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const signerKeyFile = "signer" + keyExtension

func (l Layout) getSignerKeyPath(replicaID uint64) string {
	return filepath.Join(l.GetRoot().ReplicaDirectory(replicaID), signerKeyFile)
}

// deriveSignerKey returns the key with which a replica signs verdicts in scope. In the empty scope, that is the stored key.
func deriveSignerKey(stored *ecdsa.PrivateKey, scope string) (*ecdsa.PrivateKey, error) {
	if scope == "" {
		return stored, nil
	}
	derived, err := hkdf.Key(sha256.New, crypto.FromECDSA(stored), nil, "bcr signer v1 "+scope, sha256.Size)
	if err != nil {
		return nil, err
	}
	return crypto.ToECDSA(derived)
}

func deriveSigners(storedKeys map[uint64]*ecdsa.PrivateKey, scope string) (genesis.Signers, error) {
	signers := genesis.Signers{}
	for id, stored := range storedKeys {
		key, err := deriveSignerKey(stored, scope)
		if err != nil {
			return nil, err
		}
		signers[id] = crypto.PubkeyToAddress(key.PublicKey)
	}
	return signers, nil
}

// RotateSigners gives each voter a new certificate signing key, and makes those keys the signers of every genesis file.
// It returns the paths that it wrote.
func RotateSigners(root Layout, voterIDs []uint64) ([]string, error) {
	var keyFiles []filesystem.File
	keys := map[uint64]*ecdsa.PrivateKey{}
	for _, id := range voterIDs {
		_, settingsErr := readSettings(filepath.Join(root.ReplicaDirectory(id), replicaFile))
		key, keyErr := crypto.GenerateKey()
		if err := cmp.Or(settingsErr, keyErr); err != nil {
			return nil, fmt.Errorf("replica %d: %w", id, err)
		}
		keys[id] = key
		keyFiles = append(keyFiles, filesystem.File{Path: root.getSignerKeyPath(id), Content: fmt.Appendf(nil, "%x\n", crypto.FromECDSA(key)), Mode: privateFileMode})
	}
	var deriveErr error
	genesisFiles, err := buildAllGenesisFiles(root, func(chain Chain, document *genesis.Genesis) {
		signers, err := deriveSigners(keys, chain.Scope)
		document.Signers, document.SignerChanges, deriveErr = signers, nil, cmp.Or(deriveErr, err)
	})
	if err := cmp.Or(deriveErr, err); err != nil {
		return nil, err
	}
	return root.replaceFiles(append(keyFiles, genesisFiles...))
}

// publishSigners names the signing keys of replicas in every genesis file of layout.
func publishSigners(layout Layout, replicas []genesis.Replica) (genesis.Signers, error) {
	chain, err := layout.loadChain()
	if err != nil {
		return nil, err
	}
	keys := map[uint64]*ecdsa.PrivateKey{}
	for _, replica := range replicas {
		if keys[replica.ID], err = client.LoadKey(layout.getSignerKeyPath(replica.ID)); err != nil {
			return nil, err
		}
	}
	signers, err := deriveSigners(keys, chain.Scope)
	if err != nil {
		return nil, err
	}
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) { document.Signers = signers })
	if err != nil {
		return nil, err
	}
	return signers, filesystem.ReplaceFiles(files...)
}
