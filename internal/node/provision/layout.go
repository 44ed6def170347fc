// Package provision creates a cluster's genesis, keys, certificates and replica directories, and loads them.
package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const (
	genesisFile = "genesis.json"
	replicaFile = "replica.json"

	authorityName        = "ca"
	peerName             = "peer"
	apiName              = "api"
	certificateExtension = ".crt"
	keyExtension         = ".key"

	directoryMode       = 0o700
	systemDirectoryMode = 0o755
	publicFileMode      = 0o644
	privateFileMode     = 0o600
)

// The files that AddReplica writes. Only the first chain's replica has those of replicaKeyFileNames.
var (
	replicaChainFileNames = []string{genesisFile, replicaFile, peerName + certificateExtension}
	replicaKeyFileNames   = []string{signerKeyFile, peerName + keyExtension, apiName + certificateExtension, apiName + keyExtension}
)

func (l Layout) listReplicaFileNames() []string {
	if l.isRoot() {
		return slices.Concat(replicaChainFileNames, replicaKeyFileNames)
	}
	return replicaChainFileNames
}

// RestorePlanFile makes a replica download its data from the archive, if it is in the data directory.
const RestorePlanFile = "RESTORE-PLAN"

// The subdirectories of a replica's data directory.
const (
	LogDirectory     = "raft"
	StateDirectory   = "state"
	BodiesDirectory  = "bodies"
	HeadersDirectory = "headers"
	// ProvenSetDirectory is derived from the others.
	ProvenSetDirectory = "proven"
)

// Layout is the path of a cluster directory, or of the directory of a further Chain in one. Its methods return the paths in it.
type Layout string

// GenesisPath returns the path of the public genesis file.
func (l Layout) GenesisPath() string { return l.joinPath(genesisFile) }

// OperatorTokenPath returns the path of the bearer token for administration.
func (l Layout) OperatorTokenPath() string { return l.GetRoot().joinPath(tokenFile) }

// FundedKeyPath returns the path of the key of the account that genesis funds.
func (l Layout) FundedKeyPath() string { return l.GetRoot().joinPath("funded" + keyExtension) }

// WatcherKeyPath returns the path of a watcher's key. Watchers are numbered from 1.
func (l Layout) WatcherKeyPath(number int) string {
	return l.GetRoot().joinPath(fmt.Sprintf("watcher-%d%s", number, keyExtension))
}

// KeeperKeyPath returns the path of a keeper's key. Keepers are numbered from 1.
func (l Layout) KeeperKeyPath(number int) string {
	return l.GetRoot().joinPath(fmt.Sprintf("keeper-%d%s", number, keyExtension))
}

// RelayKeyPath returns the path of the key with which a source relays checkpoints.
func (l Layout) RelayKeyPath() string { return l.GetRoot().joinPath("relay" + keyExtension) }

// ReplicaDirectory returns the directory that holds everything one replica needs.
func (l Layout) ReplicaDirectory(id uint64) string { return l.joinPath(fmt.Sprintf("replica-%d", id)) }

func (l Layout) joinPath(name string) string { return filepath.Join(string(l), name) }

// GetDataDirectory returns the subdirectory of a replica directory that holds everything the replica writes.
func GetDataDirectory(replicaDirectory string) string { return filepath.Join(replicaDirectory, "data") }

func readKeyPair(pathPrefix string) (pki.KeyPair, error) {
	return readSplitKeyPair(pathPrefix, pathPrefix)
}

func readSplitKeyPair(certificatePrefix, keyPrefix string) (pki.KeyPair, error) {
	certificate, err := os.ReadFile(certificatePrefix + certificateExtension)
	if err != nil {
		return pki.KeyPair{}, err
	}
	key, err := secret.ReadFile(keyPrefix + keyExtension)
	return pki.KeyPair{CertificatePEM: certificate, KeyPEM: key}, err
}

func writeKeyPair(pathPrefix string, pair pki.KeyPair) error {
	return filesystem.ReplaceFiles(listKeyPairFiles(pathPrefix, pair)...)
}

func listKeyPairFiles(pathPrefix string, pair pki.KeyPair) []filesystem.File {
	return []filesystem.File{
		{Path: pathPrefix + keyExtension, Content: pair.KeyPEM, Mode: privateFileMode},
		{Path: pathPrefix + certificateExtension, Content: pair.CertificatePEM, Mode: publicFileMode},
	}
}

// replaceFiles is filesystem.ReplaceFiles for files, chains.json and the hosts' copies of them, and returns their paths.
func (l Layout) replaceFiles(files fileBatch) (paths []string, _ error) {
	if err := files.addChainsFile(l); err != nil {
		return nil, err
	}
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	if !l.HasHostFiles() {
		return paths, filesystem.ReplaceFiles(files...)
	}
	_, err := replaceWithHostFiles(l, files)
	return append(paths, l.HostsDirectory()), err
}

// findLayouts returns the layouts that hold one of filePaths.
func findLayouts(filePaths ...string) (layouts []Layout) {
	for _, path := range filePaths {
		layout := Layout(filepath.Dir(path))
		if path != "" && filesystem.MayExist(layout.GenesisPath()) && len(layout.listPaths("replica-*/"+replicaFile)) > 0 && !slices.Contains(layouts, layout) {
			layouts = append(layouts, layout)
		}
	}
	return layouts
}
