package provision

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

// RestoreChain replaces one of several chains with a restored cluster on the same hosts, and changes no key. The chain gets a
// new scope, and with it new signers and peer certificates, so no replica or gateway of the old cluster can connect.
// restore must fill the data directories of a new cluster directory, and call RecordRestore. If it fails, nothing changes.
func RestoreChain(chain Chain, restore func(Layout) error) error {
	current, genesisErr := genesis.Load(chain.Layout.GenesisPath())
	replicas, replicasErr := chain.Layout.ListReplicas()
	if err := cmp.Or(genesisErr, replicasErr); err != nil {
		return err
	}
	for _, replica := range replicas {
		directory := GetDataDirectory(chain.Layout.ReplicaDirectory(replica.ID))
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			return fmt.Errorf("%s is not empty: if it is not the result of this restore, move it away", directory)
		}
	}
	chain.Scope = pki.NewScope()
	return chain.stageDirectory(func(staged Chain) error {
		empty := *current
		empty.Replicas, empty.Unfreezes, empty.SignerChanges = replicas, nil, nil
		rand.Read(empty.RegistryID[:])
		if err := writeCluster(staged.Layout, &empty); err != nil {
			return err
		}
		if err := restore(staged.Layout); err != nil {
			return err
		}
		restored, err := genesis.Load(staged.Layout.GenesisPath())
		if err != nil {
			return err
		}
		if restored.RegistryID != current.RegistryID {
			return fmt.Errorf("the backup is of registry %s, but chain %s has registry %s", restored.RegistryID, chain.Name, current.RegistryID)
		}
		chain.ReplacedSigners = append(chain.ReplacedSigners, current.Signers)
		return chain.adoptRestore(staged.Layout, restored)
	})
}

func (c Chain) isReplaced(signers genesis.Signers) bool {
	return slices.ContainsFunc(c.ReplacedSigners, func(replaced genesis.Signers) bool { return maps.Equal(replaced, signers) })
}

// adoptRestore moves the data last: a replica whose files name a restored epoch refuses to start without that data.
func (c Chain) adoptRestore(staged Layout, restored *genesis.Genesis) error {
	settingsFile, settingsErr := c.encodeFile()
	genesisFiles, genesisErr := buildGenesisFiles(c.Layout, func(replaced *genesis.Genesis) { *replaced = *restored })
	if err := cmp.Or(settingsErr, genesisErr); err != nil {
		return err
	}
	files := append(fileBatch{settingsFile}, genesisFiles...)
	for _, replica := range restored.Replicas {
		origin, destination := staged.ReplicaDirectory(replica.ID), c.Layout.ReplicaDirectory(replica.ID)
		settings, readErr := readSettings(filepath.Join(origin, replicaFile))
		settings.SharesKeys = !c.Layout.isRoot()
		content, encodeErr := settings.encodeFile()
		files = append(files, filesystem.File{Path: filepath.Join(destination, replicaFile), Content: content, Mode: publicFileMode})
		const name = peerName + certificateExtension
		if err := cmp.Or(readErr, encodeErr, files.addCopy(filepath.Join(origin, name), filepath.Join(destination, name))); err != nil {
			return err
		}
	}
	if _, err := c.Layout.GetRoot().replaceFiles(files); err != nil {
		return err
	}
	for _, replica := range restored.Replicas {
		origin, destination := GetDataDirectory(staged.ReplicaDirectory(replica.ID)), GetDataDirectory(c.Layout.ReplicaDirectory(replica.ID))
		if !filesystem.MayExist(origin) {
			continue
		}
		_ = os.Remove(destination) // It is empty if it exists.
		if err := renameDirectory(origin, destination); err != nil {
			return err
		}
	}
	return nil
}
