// Package provision creates a cluster's genesis, keys, certificates and replica directories, and loads them.
package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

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

// replicaFileNames are the files that AddReplica writes.
var replicaFileNames = []string{
	genesisFile, replicaFile, signerKeyFile,
	peerName + certificateExtension, peerName + keyExtension, apiName + certificateExtension, apiName + keyExtension,
}

// The subdirectories of a replica's data directory.
const (
	LogDirectory     = "raft"
	StateDirectory   = "state"
	BodiesDirectory  = "bodies"
	HeadersDirectory = "headers"
	// ProvenSetDirectory is derived from the others.
	ProvenSetDirectory = "proven"
)

// Layout is the path of a cluster directory. Its methods return the paths in it.
type Layout string

// GenesisPath returns the path of the public genesis file.
func (l Layout) GenesisPath() string { return l.joinPath(genesisFile) }

// OperatorTokenPath returns the path of the bearer token for administration.
func (l Layout) OperatorTokenPath() string { return l.joinPath("operator.token") }

// FundedKeyPath returns the path of the key of the account that genesis funds.
func (l Layout) FundedKeyPath() string { return l.joinPath("funded" + keyExtension) }

// WatcherKeyPath returns the path of a watcher's key. Watchers are numbered from 1.
func (l Layout) WatcherKeyPath(number int) string {
	return l.joinPath(fmt.Sprintf("watcher-%d%s", number, keyExtension))
}

// KeeperKeyPath returns the path of a keeper's key. Keepers are numbered from 1.
func (l Layout) KeeperKeyPath(number int) string {
	return l.joinPath(fmt.Sprintf("keeper-%d%s", number, keyExtension))
}

// RelayKeyPath returns the path of the key with which a source relays checkpoints.
func (l Layout) RelayKeyPath() string { return l.joinPath("relay" + keyExtension) }

// ReplicaDirectory returns the directory that holds everything one replica needs.
func (l Layout) ReplicaDirectory(id uint64) string { return l.joinPath(fmt.Sprintf("replica-%d", id)) }

func (l Layout) joinPath(name string) string { return filepath.Join(string(l), name) }

// GetDataDirectory returns the subdirectory of a replica directory that holds everything the replica writes.
func GetDataDirectory(replicaDirectory string) string { return filepath.Join(replicaDirectory, "data") }

// operatorTokenPattern matches the result of crypto/rand.Text, so that no key file is sent as a token.
var operatorTokenPattern = regexp.MustCompile(`^[A-Z2-7]+$`)

// ReadOperatorToken returns the token in a file that InitializeCluster wrote.
func ReadOperatorToken(path string) (string, error) {
	content, err := secret.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the operator.token file that bcr init wrote: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if !operatorTokenPattern.MatchString(token) {
		return "", fmt.Errorf("%s is not the operator.token file that bcr init wrote", path)
	}
	return token, nil
}

func readKeyPair(pathPrefix string) (pki.KeyPair, error) {
	certificate, err := os.ReadFile(pathPrefix + certificateExtension)
	if err != nil {
		return pki.KeyPair{}, err
	}
	key, err := secret.ReadFile(pathPrefix + keyExtension)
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

// replaceFiles is filesystem.ReplaceFiles for files and the hosts' copies of them, and returns their paths.
func (l Layout) replaceFiles(files []filesystem.File) (paths []string, _ error) {
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	if !l.HasHostFiles() {
		return paths, filesystem.ReplaceFiles(files...)
	}
	_, err := replaceWithHostFiles(l, files)
	return append(paths, l.HostsDirectory()), err
}

// FindLayouts returns the cluster directories that hold one of filePaths.
func FindLayouts(filePaths ...string) (layouts []Layout) {
	for _, path := range filePaths {
		layout := Layout(filepath.Dir(path))
		if path != "" && filesystem.MayExist(layout.GenesisPath()) && len(layout.listPaths("replica-*/"+replicaFile)) > 0 && !slices.Contains(layouts, layout) {
			layouts = append(layouts, layout)
		}
	}
	return layouts
}
