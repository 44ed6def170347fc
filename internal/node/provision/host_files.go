package provision

import (
	"cmp"
	"crypto/ed25519"
	"embed"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"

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

// portOffsets give each daemon's port, relative to the client port of its host's replica.
var portOffsets = map[Role]int{Attestor: -11, Source: -1, Node: 0, Watcher: 19, Keeper: 29, Index: 49}

var hostNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)

// CheckHostName accepts a DNS name or an IP address, which is also safe in a path and in a unit.
func CheckHostName(name string) error {
	if !hostNamePattern.MatchString(name) && net.ParseIP(name) == nil {
		return fmt.Errorf("%q must be one DNS name or IP address, without a port", name)
	}
	return nil
}

// InstalledHost describes a machine that runs every role, with the addresses of one chain's daemons.
type InstalledHost struct {
	Name    string
	Replica genesis.Replica
	// Directory holds the host's files, each at its path below the host's root directory.
	Directory              string
	Attestor               ed25519.PublicKey
	Relay, Watcher, Keeper common.Address

	// apiPathPrefix is the installed path of the API certificate and key, without the extension.
	apiPathPrefix string
	clientPort    int
	peerPort      string
}

// GetURL returns the URL of the host's daemon with that role.
func (h *InstalledHost) GetURL(role Role) string { return "https://" + h.joinPort(h.Name, role) }

func (h *InstalledHost) joinPort(name string, role Role) string {
	return net.JoinHostPort(name, strconv.Itoa(h.clientPort+portOffsets[role]))
}

// listListenerArguments binds every interface, because a host's name need not resolve to one of its own addresses.
func (h *InstalledHost) listListenerArguments(role Role) []string {
	var bindAddress string
	if net.ParseIP(h.Name).IsLoopback() {
		bindAddress = h.Name
	}
	if role == Node {
		return []string{"--listen", h.joinPort(bindAddress, role), "--peer-listen", net.JoinHostPort(bindAddress, h.peerPort)}
	}
	return []string{"--listen", h.joinPort(bindAddress, role), "--tls-certificate", h.apiPathPrefix + certificateExtension, "--tls-key", h.apiPathPrefix + keyExtension}
}

// DescribeHosts returns the host of each replica, without its keys. It fails unless the replicas' addresses leave room
// for the other daemons.
func DescribeHosts(layout Layout, replicas []genesis.Replica) (hosts []*InstalledHost, _ error) {
	for _, replica := range replicas {
		clientURL, err := genesis.ParseURL(replica.ClientURL)
		if err != nil {
			return nil, err
		}
		host := &InstalledHost{Name: clientURL.Hostname(), Replica: replica, Directory: filepath.Join(layout.HostsDirectory(), clientURL.Hostname())}
		host.apiPathPrefix = filepath.Join(layout.GetRoot().getInstalledPaths().ReplicaDirectory, apiName)
		if host.clientPort, err = strconv.Atoi(clientURL.Port()); err != nil || clientURL.Scheme != "https" {
			return nil, fmt.Errorf("replica %d: client URL %s must have the form https://host:port", replica.ID, replica.ClientURL)
		}
		_, host.peerPort, err = net.SplitHostPort(replica.PeerAddress)
		if err := cmp.Or(err, CheckHostName(host.Name), host.checkPorts()); err != nil {
			return nil, fmt.Errorf("replica %d: %w", replica.ID, err)
		}
		if slices.ContainsFunc(hosts, func(other *InstalledHost) bool { return strings.EqualFold(other.Name, host.Name) }) {
			return nil, fmt.Errorf("host %s has more than one replica", host.Name)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func (h *InstalledHost) checkPorts() error {
	for _, role := range Roles {
		if port := h.clientPort + portOffsets[role]; port < 1 || port > math.MaxUint16 || strconv.Itoa(port) == h.peerPort {
			return fmt.Errorf("client port %d gives the %s port %d, which is out of range or the peer port", h.clientPort, role, port)
		}
	}
	return nil
}

// CheckPortOffset returns an error if a chain with portOffset would use a port that is out of range or that another chain uses.
func CheckPortOffset(root Layout, portOffset int) error {
	chains, err := root.ListChains()
	if err != nil {
		return err
	}
	usedAddresses := map[string]bool{}
	for _, chain := range append(chains, Chain{PortOffset: portOffset}) {
		replicas, replicasErr := ListShiftedReplicas(root, chain.PortOffset)
		hosts, hostsErr := DescribeHosts(root, replicas)
		if err := cmp.Or(replicasErr, hostsErr); err != nil {
			return err
		}
		for _, host := range hosts {
			addresses := []string{net.JoinHostPort(host.Name, host.peerPort)}
			for _, role := range Roles {
				addresses = append(addresses, host.joinPort(host.Name, role))
			}
			for _, address := range addresses {
				if usedAddresses[address] {
					return fmt.Errorf("with the port offset %d, two chains would listen on %s", portOffset, address)
				}
				usedAddresses[address] = true
			}
		}
	}
	return nil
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

// unitData fills the template bcr.service.
type unitData struct {
	Role, Registry, Arguments string
	// Chain is empty unless there are several.
	Chain string
	// KeyDirectory is writable, so that the daemon can copy its initial key there.
	KeyDirectory, IndexDirectory string
}

// GetVariable returns the name of the variable with the daemon's further arguments.
func (u unitData) GetVariable() string { return fmt.Sprintf("BCR_%s_ARGS", strings.ToUpper(u.Role)) }

// GetSlice returns the name of the chain's systemd slice, in which a hyphen would start a nested one.
func (u unitData) GetSlice() string { return "bcr-" + strings.ReplaceAll(u.Chain, "-", "_") + ".slice" }

func (b *fileBatch) addUnits(chain installedChain, host *InstalledHost, config Host) error {
	for _, role := range Roles {
		unit := unitData{
			Role: string(role), Chain: chain.Label, Registry: strings.Join(ListURLs(chain.hosts, Node), ","),
			IndexDirectory: strings.TrimPrefix(config.IndexDirectory, "/var/lib/"),
		}
		arguments := append(config.ListArguments(role), host.listListenerArguments(role)...)
		if keyPath, hasKey := config.getKeyPaths()[role]; hasKey {
			arguments, unit.KeyDirectory = append(arguments, "--initial-key", getInitialKeyPath(keyPath)), filepath.Dir(keyPath)
		}
		unit.Arguments = strings.Join(arguments, " ")
		if err := b.addTemplate(filepath.Join(host.Directory, unitDirectory, chain.GetUnitName(role)), "bcr.service", unit); err != nil {
			return err
		}
	}
	return nil
}
