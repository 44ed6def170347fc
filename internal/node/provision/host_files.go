package provision

import (
	"cmp"
	"embed"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

//go:embed templates
var templateFiles embed.FS

const (
	installedChainsPath = "/etc/bcr/" + chainsFile
	unitDirectory       = "etc/systemd/system"
)

// getInstalledPaths returns the paths on a host for the chain of l.
func (l Layout) getInstalledPaths() HostPaths {
	configDirectory, stateDirectory := "/etc/bcr/", "/var/lib/bcr/"
	if !l.isRoot() {
		subdirectory := chainDirectory + "/" + l.getBaseName() + "/"
		configDirectory, stateDirectory = configDirectory+subdirectory, stateDirectory+subdirectory
	}
	return HostPaths{
		Genesis: configDirectory + genesisFile, RPCURL: configDirectory + "rpc.url", Chains: installedChainsPath,
		AttestorKey: configDirectory + "attestor.key", RelayKey: configDirectory + "relay.key",
		WatcherKey: configDirectory + "watcher.key", KeeperKey: configDirectory + "keeper.key",
		ReplicaDirectory: stateDirectory + "replica", AttestorDirectory: stateDirectory + "attestor", SourceDirectory: stateDirectory + "source",
		IndexDirectory: stateDirectory + "index", WatcherDirectory: stateDirectory + "watcher",
	}
}

// HostsDirectory returns the directory that WriteHostFiles fills.
func (l Layout) HostsDirectory() string { return l.GetRoot().joinPath("hosts") }

// listHostPaths returns the existing files in HostsDirectory that a host installs at installedPath.
func (l Layout) listHostPaths(installedPath string) []string {
	return l.GetRoot().listPaths("hosts/*" + installedPath)
}

// HasHostFiles reports whether l has files of WriteHostFiles, which a change of keys or genesis outdates.
func (l Layout) HasHostFiles() bool {
	return !l.isStaging() && l.HasHosts() && filesystem.MayExist(l.HostsDirectory())
}

// PrometheusConfigPath returns the path of the scrape configuration that WriteHostFiles writes.
func (l Layout) PrometheusConfigPath() string { return l.joinPath("prometheus.yml") }

// WriteHostFiles writes the units, configuration and keys of the host of each replica directory in layout. It generates
// the keys that a host lacks, but does not designate them. A host gets no other host's key, and no replica's data.
// It deletes the keys of each replica whose directory is gone. The result has the first chain's addresses.
func WriteHostFiles(root Layout) ([]*InstalledHost, error) {
	var files fileBatch
	if err := addMissingReplicas(root); err != nil {
		return nil, err
	}
	if err := files.addChainsFile(root); err != nil {
		return nil, err
	}
	return replaceWithHostFiles(root, files)
}

// installedChain is one chain and its hosts.
type installedChain struct {
	Chain
	hosts []*InstalledHost
	// Label is the chain's name in metrics and units. It is empty for the only chain.
	Label string
}

// ListTargets returns the address of each host's daemon with that role.
func (c installedChain) ListTargets(role Role) (targets []string) {
	for _, host := range c.hosts {
		targets = append(targets, host.joinPort(host.Name, role))
	}
	return targets
}

// GetUnitName returns the name of the systemd unit of the chain's daemon with that role.
func (c installedChain) GetUnitName(role Role) string {
	if c.Layout.isRoot() {
		return fmt.Sprintf("bcr-%s.service", role)
	}
	return fmt.Sprintf("bcr-%s@%s.service", role, c.Name)
}

// replaceWithHostFiles replaces files, and the hosts' files that result from them. If it cannot write one, it replaces none.
func replaceWithHostFiles(root Layout, files fileBatch) ([]*InstalledHost, error) {
	chains, err := loadInstalledChains(root)
	if err != nil {
		return nil, err
	}
	templateData := map[string]any{"Chains": chains, "Roles": Roles}
	for hostIndex, host := range chains[0].hosts {
		err := files.addSharedHostFiles(root, host, templateData)
		for _, chain := range chains {
			err = cmp.Or(err, files.addChainHostFiles(chain, hostIndex))
		}
		if err != nil {
			return nil, fmt.Errorf("write the files of host %s: %w", host.Name, err)
		}
	}
	if err := files.addTemplate(root.PrometheusConfigPath(), "prometheus.yml", templateData); err != nil {
		return nil, err
	}
	if err := filesystem.ReplaceFiles(files...); err != nil {
		return nil, err
	}
	for _, chain := range chains {
		if err := deleteObsoleteKeys(chain.Layout, chain.hosts); err != nil {
			return nil, fmt.Errorf("every file was replaced, but an obsolete key remains in %s; bcr init hosts deletes it: %w", root.HostsDirectory(), err)
		}
	}
	return chains[0].hosts, nil
}

// loadInstalledChains returns the chains of root, which all have the same hosts in the same order.
func loadInstalledChains(root Layout) (installed []installedChain, _ error) {
	chains, err := root.ListChains()
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		entry := installedChain{Chain: chain}
		if entry.hosts, err = loadHosts(chain.Layout); err != nil {
			return nil, err
		}
		if len(chains) > 1 {
			entry.Label = chain.Name
		}
		installed = append(installed, entry)
		if !slices.EqualFunc(entry.hosts, installed[0].hosts, func(left, right *InstalledHost) bool { return left.Name == right.Name }) {
			return nil, fmt.Errorf("%s has other hosts than %s: run bcr init hosts", chain.Layout, root)
		}
	}
	return installed, nil
}

// loadHosts returns the hosts of layout, once it has checked that each of them can follow the registry's chain.
func loadHosts(layout Layout) ([]*InstalledHost, error) {
	document, genesisErr := genesis.Load(layout.GenesisPath())
	descriptor, descriptorErr := source.LoadDescriptor(filepath.Join(layout.SourceDirectory(), source.DescriptorFile))
	if err := cmp.Or(genesisErr, descriptorErr); err != nil {
		return nil, err
	}
	if err := document.Source.CheckID(descriptor.Source.ID); err != nil {
		return nil, fmt.Errorf("%s: %w", layout.SourceDirectory(), err)
	}
	replicas, err := layout.ListReplicas()
	if err != nil {
		return nil, err
	}
	for _, replica := range replicas {
		urlPath, definitionPath := layout.RPCURLPath(int(replica.ID)), filepath.Join(layout.SourceDirectory(), simulated.DefinitionFile)
		if filesystem.MayExist(urlPath) == filesystem.MayExist(definitionPath) {
			return nil, fmt.Errorf("replica %d needs exactly one of %s, with its host's JSON-RPC URL, and %s", replica.ID, urlPath, definitionPath)
		}
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("%s has no replica directory", layout)
	}
	return DescribeHosts(layout, replicas)
}

// addSharedHostFiles adds the files that a host has once for all chains.
func (b *fileBatch) addSharedHostFiles(root Layout, host *InstalledHost, templateData any) error {
	origin := root.GetHostPaths(int(host.Replica.ID))
	if err := cmp.Or(host.ensureKeys(origin), filesystem.CreateDirectory(root.HostsDirectory(), directoryMode)); err != nil {
		return err
	}
	// A copy that preserves modes must leave the host's system directories readable.
	for _, directory := range []string{unitDirectory, "etc/sysusers.d", "var/lib"} {
		if err := filesystem.CreateDirectory(filepath.Join(host.Directory, directory), systemDirectoryMode); err != nil {
			return err
		}
	}
	copies := map[string]string{}
	for role, installedPath := range root.getInstalledPaths().getKeyPaths() {
		copies[origin.getKeyPaths()[role]] = getInitialKeyPath(installedPath)
	}
	if origin.Chains != "" {
		copies[origin.Chains] = installedChainsPath
	}
	return cmp.Or(
		b.addHostCopies(host, copies),
		b.addTemplate(filepath.Join(host.Directory, unitDirectory, "bcr.target"), "bcr.target", templateData),
		b.addTemplate(filepath.Join(host.Directory, "etc/sysusers.d/bcr.conf"), "sysusers.conf", nil),
	)
}

// addHostCopies copies the file at each key of copies to the installed path that is its value.
func (b *fileBatch) addHostCopies(host *InstalledHost, copies map[string]string) error {
	for origin, installedPath := range copies {
		if err := b.addCopy(origin, filepath.Join(host.Directory, installedPath)); err != nil {
			return err
		}
	}
	return nil
}

func (b *fileBatch) addChainHostFiles(chain installedChain, hostIndex int) error {
	host := chain.hosts[hostIndex]
	origin := chain.Layout.GetHostPaths(int(host.Replica.ID))
	config := Host{chain.Layout.getInstalledPaths(), PreferHost(ListURLs(chain.hosts, Source), hostIndex), PreferHost(ListURLs(chain.hosts, Attestor), hostIndex)}
	copies := map[string]string{origin.Genesis: config.Genesis}
	if origin.Chains == "" {
		config.Chains = ""
	}
	if origin.RPCURL == "" {
		config.RPCURL = ""
	} else {
		copies[origin.RPCURL] = config.RPCURL
	}
	for _, name := range chain.Layout.listReplicaFileNames() {
		copies[filepath.Join(origin.ReplicaDirectory, name)] = filepath.Join(config.ReplicaDirectory, name)
	}
	for _, path := range b.listDirectory(filepath.Join(origin.ReplicaDirectory, markerDirectory)) {
		copies[path] = filepath.Join(config.ReplicaDirectory, markerDirectory, filepath.Base(path))
	}
	return cmp.Or(
		b.addHostCopies(host, copies),
		b.addSourceDefinition(chain.Layout.SourceDirectory(), filepath.Join(host.Directory, config.SourceDirectory)),
		b.addUnits(chain, host, config),
	)
}

// ListURLs returns the URL of each host's daemon with that role.
func ListURLs(hosts []*InstalledHost, role Role) (urls []string) {
	for _, host := range hosts {
		urls = append(urls, host.GetURL(role))
	}
	return urls
}

// LoadHostKeys returns the hosts of root with their public keys. It generates the keys that a host lacks.
func LoadHostKeys(root Layout) ([]*InstalledHost, error) {
	hosts, err := loadHosts(root)
	for _, host := range hosts {
		err = cmp.Or(err, host.ensureKeys(root.GetHostPaths(int(host.Replica.ID))))
	}
	return hosts, err
}

func (h *InstalledHost) ensureKeys(paths HostPaths) error {
	var errs [4]error
	h.Attestor, errs[0] = ensureAttestorKey(paths.AttestorKey)
	h.Relay, errs[1] = EnsureAccountKey(paths.RelayKey)
	h.Watcher, errs[2] = EnsureAccountKey(paths.WatcherKey)
	h.Keeper, errs[3] = EnsureAccountKey(paths.KeeperKey)
	return cmp.Or(errs[:]...)
}
