package provision

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// initialKeyDirectory holds a host's keys as bcr init generated them. A daemon copies its own to its chain's directory if that has
// none, so an installation never overwrites a key that was replaced on the host.
const initialKeyDirectory = "/etc/bcr/initial-keys"

// getKeyPaths returns the path of the key of each role that has one outside the replica directory.
func (p HostPaths) getKeyPaths() map[Role]string {
	return map[Role]string{Attestor: p.AttestorKey, Source: p.RelayKey, Watcher: p.WatcherKey, Keeper: p.KeeperKey}
}

func getInitialKeyPath(installedPath string) string {
	return filepath.Join(initialKeyDirectory, filepath.Base(installedPath))
}

func deleteObsoleteKeys(layout Layout, hosts []*InstalledHost) error {
	for _, host := range hosts {
		originPaths := layout.GetHostPaths(int(host.Replica.ID)).getKeyPaths()
		for role, installedPath := range layout.getInstalledPaths().getKeyPaths() {
			if err := host.withdrawKey(installedPath, originPaths[role]); err != nil {
				return err
			}
		}
	}
	return deleteRemovedReplicaKeys(layout, hosts)
}

func deleteRemovedReplicaKeys(layout Layout, hosts []*InstalledHost) error {
	installedDirectory := layout.getInstalledPaths().ReplicaDirectory
	for _, directory := range layout.listHostPaths(installedDirectory) {
		if slices.ContainsFunc(hosts, func(host *InstalledHost) bool {
			return filepath.Join(host.Directory, installedDirectory) == directory
		}) {
			continue
		}
		for _, name := range layout.listReplicaFileNames() {
			if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// withdrawKey takes the key at installedPath, where earlier releases put it, out of the files that h installs. It keeps a
// copy unless the file at originPath is one.
func (h *InstalledHost) withdrawKey(installedPath, originPath string) error {
	path := filepath.Join(h.Directory, installedPath)
	if !filesystem.MayExist(path) {
		return nil
	}
	content, contentErr := os.ReadFile(path)
	origin, originErr := os.ReadFile(originPath)
	if err := cmp.Or(contentErr, originErr); err != nil {
		return err
	}
	if !bytes.Equal(content, origin) {
		if err := filesystem.CreateFile(filepath.Join(h.Directory, getInitialKeyPath(installedPath)+".previous"), content, privateFileMode); err != nil {
			return err
		}
	}
	return os.Remove(path)
}
