package provision

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

// MaxHostCount is the most hosts of a cluster in which every host runs every role.
const MaxHostCount = 16

// Role is one of the daemons of a host.
type Role string

// The roles.
const (
	Attestor Role = "attestor"
	Source   Role = "source"
	Node     Role = "node"
	Index    Role = "index"
	Keeper   Role = "keeper"
	Watcher  Role = "watcher"
)

// Roles lists the daemons of a host, in the order in which a block passes through them.
var Roles = []Role{Attestor, Source, Node, Index, Keeper, Watcher}

// HostPaths locates the files of one host's daemons.
type HostPaths struct {
	Genesis                                      string
	AttestorKey, RelayKey, WatcherKey, KeeperKey string
	// RPCURL is the file with the URL of the host's JSON-RPC endpoint. It is empty for a simulated chain.
	RPCURL string
	// Chains is the chains.json of the deployment. It is empty if there is one chain.
	Chains string

	ReplicaDirectory, AttestorDirectory, SourceDirectory, IndexDirectory, WatcherDirectory string
}

// Host is the configuration of one host's daemons, without their listeners.
type Host struct {
	HostPaths
	// SourceURLs and AttestorURLs are in the order of preference. See PreferHost.
	SourceURLs, AttestorURLs []string
}

// ListArguments returns the arguments of bcr for the daemon with that role.
func (h Host) ListArguments(role Role) []string {
	sources := strings.Join(h.SourceURLs, ",")
	arguments := map[Role][]string{
		Attestor: {"attestor", "--data-dir", h.AttestorDirectory, "--key", h.AttestorKey, "--descriptor", filepath.Join(h.SourceDirectory, source.DescriptorFile)},
		Source:   {"source", "serve", "--data-dir", h.SourceDirectory, "--genesis", h.Genesis, "--relay-key", h.RelayKey},
		Node:     {"node", "--data-dir", h.ReplicaDirectory, "--source", sources},
		Index:    {"index", "serve", "--data-dir", h.IndexDirectory, "--genesis", h.Genesis, "--source", sources},
		Keeper:   {"keeper", "--genesis", h.Genesis, "--source", sources, "--key", h.KeeperKey, "--index", h.IndexDirectory},
		Watcher:  {"watcher", "--genesis", h.Genesis, "--source", sources, "--key", h.WatcherKey, "--data-dir", h.WatcherDirectory, "--index", h.IndexDirectory},
	}[role]
	if role == Source && len(h.AttestorURLs) > 0 {
		arguments = append(arguments, "--attestor", strings.Join(h.AttestorURLs, ","))
	}
	if role == Node && h.Chains != "" {
		arguments = append(arguments, "--chains", h.Chains)
	}
	if (role == Source || role == Attestor) && h.RPCURL != "" {
		arguments = append(arguments, "--rpc-url-file", h.RPCURL)
	}
	return arguments
}

// PreferHost rotates urls, which has one entry for each host, so that the entry at hostIndex is first. Each host then
// has another second choice, which spreads the load of a failed one.
func PreferHost(urls []string, hostIndex int) []string {
	return slices.Concat(urls[hostIndex:], urls[:hostIndex])
}

// CountMajority returns the size of the smallest majority of memberCount, which is every threshold of a cluster of hosts.
func CountMajority(memberCount int) int { return min(memberCount, memberCount/2+1) }

// GetHostPaths returns the paths in l of the files of the host with that replica id. RPCURL is set if its file exists.
func (l Layout) GetHostPaths(id int) HostPaths {
	join := func(format string) string { return l.joinPath(fmt.Sprintf(format, id)) }
	joinRoot := func(format string) string { return l.GetRoot().joinPath(fmt.Sprintf(format, id)) }
	paths := HostPaths{
		Genesis:     l.GenesisPath(),
		AttestorKey: joinRoot("attestor-%d.key"), RelayKey: joinRoot("relay-%d.key"), WatcherKey: l.WatcherKeyPath(id), KeeperKey: l.KeeperKeyPath(id),
		ReplicaDirectory: l.ReplicaDirectory(uint64(id)), AttestorDirectory: join("attestor-%d"), SourceDirectory: join("source-%d"),
		IndexDirectory: join("index-%d"), WatcherDirectory: join("watcher-%d"),
	}
	if filesystem.MayExist(l.RPCURLPath(id)) {
		paths.RPCURL = l.RPCURLPath(id)
	}
	if l.HasSeveralChains() {
		paths.Chains = l.ChainsPath()
	}
	return paths
}

// RPCURLPath returns the path of the file with the JSON-RPC URL of the host with that replica id.
func (l Layout) RPCURLPath(id int) string { return l.joinPath(fmt.Sprintf("rpc-%d.url", id)) }

// SourceDirectory returns the directory whose descriptor and simulated chain every host's source shares.
func (l Layout) SourceDirectory() string { return l.joinPath("source") }

// HasHosts reports whether InitializeHostSource created the source of l.
func (l Layout) HasHosts() bool { return l.CountHosts() > 0 }

// CountHosts returns the number of hosts whose attestor keys are in l.
func (l Layout) CountHosts() int { return len(l.GetRoot().listPaths("attestor-*" + keyExtension)) }

// InitializeHostSource creates the source in Layout.SourceDirectory. It holds no key: the host of each replica has one
// attestor key, and a majority of them must sign.
func InitializeHostSource(layout Layout, replicas []genesis.Replica, options source.InitOptions) (source.Descriptor, error) {
	hostCount := len(replicas)
	if hostCount < 1 || hostCount > MaxHostCount {
		return source.Descriptor{}, fmt.Errorf("there are %d hosts; expected 1 to %d", hostCount, MaxHostCount)
	}
	if err := layout.createDirectory(); err != nil {
		return source.Descriptor{}, err
	}
	for _, replica := range replicas {
		publicKey, err := ensureAttestorKey(layout.GetHostPaths(int(replica.ID)).AttestorKey)
		if err != nil {
			return source.Descriptor{}, err
		}
		options.ExternalKeys = append(options.ExternalKeys, publicKey)
	}
	options.Threshold = CountMajority(hostCount)
	return source.Init(layout.SourceDirectory(), options)
}

func ensureAttestorKey(path string) (ed25519.PublicKey, error) {
	keys, err := attestor.LoadKeys(path)
	if errors.Is(err, fs.ErrNotExist) {
		return attestor.CreateKey(path)
	} else if err != nil {
		return nil, err
	}
	return keys[0].Public().(ed25519.PublicKey), nil
}

// CopySourceDefinition gives the source directory destination the descriptor of origin, and its simulated chain if it has one.
func CopySourceDefinition(origin, destination string) error {
	var files fileBatch
	if err := files.addSourceDefinition(origin, destination); err != nil {
		return err
	}
	return filesystem.ReplaceFiles(files...)
}

func (b *fileBatch) addSourceDefinition(origin, destination string) error {
	names := []string{source.DescriptorFile}
	if filesystem.MayExist(filepath.Join(origin, simulated.DefinitionFile)) {
		names = append(names, simulated.DefinitionFile)
	}
	for _, name := range names {
		if err := b.addCopy(filepath.Join(origin, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return nil
}
