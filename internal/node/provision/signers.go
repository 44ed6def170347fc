package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wuyan-lending/bcr/genesis"
)

const signerKeyFile = "signer" + keyExtension

func (l Layout) getSignerKeyPath(replicaID uint64) string {
	return filepath.Join(l.ReplicaDirectory(replicaID), signerKeyFile)
}

// RotateSigners gives each voter a new certificate signing key, and makes those keys the signers of every genesis file.
// It returns the paths that it wrote.
func RotateSigners(layout Layout, voterIDs []uint64) (keyPaths []string, _ error) {
	for _, id := range voterIDs {
		if _, err := readSettings(filepath.Join(layout.ReplicaDirectory(id), replicaFile)); err != nil {
			return nil, fmt.Errorf("replica %d: %w", id, err)
		}
		keyPaths = append(keyPaths, layout.getSignerKeyPath(id))
	}
	if _, err := genesis.Load(layout.GenesisPath()); err != nil {
		return nil, err
	}
	for _, path := range keyPaths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	_, genesisPaths, err := publishSigners(layout, voterIDs)
	return append(keyPaths, genesisPaths...), err
}

// publishSigners generates the missing signing keys of voterIDs, and names them all in every genesis file.
func publishSigners(layout Layout, voterIDs []uint64) (signers genesis.Signers, genesisPaths []string, err error) {
	signers = genesis.Signers{}
	for _, id := range voterIDs {
		if signers[id], err = EnsureAccountKey(layout.getSignerKeyPath(id)); err != nil {
			return nil, nil, err
		}
	}
	genesisPaths, err = updateGenesis(layout, func(document *genesis.Genesis) { document.Signers = signers })
	return signers, genesisPaths, err
}
