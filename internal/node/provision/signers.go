package provision

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const signerKeyFile = "signer" + keyExtension

func (l Layout) getSignerKeyPath(replicaID uint64) string {
	return filepath.Join(l.ReplicaDirectory(replicaID), signerKeyFile)
}

// RotateSigners gives each voter a new certificate signing key, and makes those keys the signers of every genesis file.
// It returns the paths that it wrote.
func RotateSigners(layout Layout, voterIDs []uint64) ([]string, error) {
	var keyFiles []filesystem.File
	signers := genesis.Signers{}
	for _, id := range voterIDs {
		_, settingsErr := readSettings(filepath.Join(layout.ReplicaDirectory(id), replicaFile))
		key, keyErr := crypto.GenerateKey()
		if err := cmp.Or(settingsErr, keyErr); err != nil {
			return nil, fmt.Errorf("replica %d: %w", id, err)
		}
		signers[id] = crypto.PubkeyToAddress(key.PublicKey)
		keyFiles = append(keyFiles, filesystem.File{Path: layout.getSignerKeyPath(id), Content: fmt.Appendf(nil, "%x\n", crypto.FromECDSA(key)), Mode: privateFileMode})
	}
	genesisFiles, err := buildGenesisFiles(layout, func(document *genesis.Genesis) { document.Signers, document.SignerChanges = signers, nil })
	if err != nil {
		return nil, err
	}
	return layout.replaceFiles(append(keyFiles, genesisFiles...))
}

// publishSigners names the signing keys of voterIDs in every genesis file.
func publishSigners(layout Layout, voterIDs []uint64) (signers genesis.Signers, err error) {
	signers = genesis.Signers{}
	for _, id := range voterIDs {
		if signers[id], err = EnsureAccountKey(layout.getSignerKeyPath(id)); err != nil {
			return nil, err
		}
	}
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) { document.Signers = signers })
	if err != nil {
		return nil, err
	}
	return signers, filesystem.ReplaceFiles(files...)
}
