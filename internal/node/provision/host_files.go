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

// installedPaths are the paths on a host.
var installedPaths = HostPaths{
	Genesis:     "/etc/bcr/genesis.json",
	AttestorKey: "/etc/bcr/attestor.key", RelayKey: "/etc/bcr/relay.key", WatcherKey: "/etc/bcr/watcher.key", KeeperKey: "/etc/bcr/keeper.key",
	RPCURL:           "/etc/bcr/rpc.url",
	ReplicaDirectory: "/var/lib/bcr/replica", AttestorDirectory: "/var/lib/bcr/attestor", SourceDirectory: "/var/lib/bcr/source",
	IndexDirectory: "/var/lib/bcr/index", WatcherDirectory: "/var/lib/bcr/watcher",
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

// InstalledHost describes a machine that runs every role.
type InstalledHost struct {
	Name    string
	Replica genesis.Replica
	// Directory holds the host's files, each at its path below the host's root directory.
	Directory              string
	Attestor               ed25519.PublicKey
	Relay, Watcher, Keeper common.Address

	clientPort int
	peerPort   string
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
	pathPrefix := filepath.Join(installedPaths.ReplicaDirectory, apiName)
	return []string{"--listen", h.joinPort(bindAddress, role), "--tls-certificate", pathPrefix + certificateExtension, "--tls-key", pathPrefix + keyExtension}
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

// HostsDirectory returns the directory that WriteHostFiles fills.
func (l Layout) HostsDirectory() string { return l.joinPath("hosts") }

// listHostPaths returns the existing files in HostsDirectory that a host installs at installedPath.
func (l Layout) listHostPaths(installedPath string) []string {
	return l.listPaths("hosts/*" + installedPath)
}

// HasHostFiles reports whether l has files of WriteHostFiles, which a change of keys or genesis outdates.
func (l Layout) HasHostFiles() bool { return l.HasHosts() && filesystem.MayExist(l.HostsDirectory()) }

// PrometheusConfigPath returns the path of the scrape configuration that WriteHostFiles writes.
func (l Layout) PrometheusConfigPath() string { return l.joinPath("prometheus.yml") }

// WriteHostFiles writes the units, configuration and keys of the host of each replica directory in layout. It generates
// the keys that a host lacks, but does not designate them. A host gets no other host's key, and no replica's data.
// It deletes the keys of each replica whose directory is gone.
func WriteHostFiles(layout Layout) ([]*InstalledHost, error) {
	return replaceWithHostFiles(layout, nil)
}

// replaceWithHostFiles replaces files, and the hosts' files that result from them. If it cannot write one, it replaces none.
func replaceWithHostFiles(layout Layout, files fileBatch) ([]*InstalledHost, error) {
	hosts, err := loadHosts(layout)
	if err != nil {
		return nil, err
	}
	targets := map[Role][]string{}
	for hostIndex, host := range hosts {
		if err := files.addHost(layout, hosts, hostIndex); err != nil {
			return nil, fmt.Errorf("write the files of host %s: %w", host.Name, err)
		}
		for _, role := range Roles {
			targets[role] = append(targets[role], host.joinPort(host.Name, role))
		}
	}
	if err := files.addTemplate(layout.PrometheusConfigPath(), "prometheus.yml", targets); err != nil {
		return nil, err
	}
	if err := filesystem.ReplaceFiles(files...); err != nil {
		return nil, err
	}
	if err := deleteObsoleteKeys(layout, hosts); err != nil {
		return nil, fmt.Errorf("every file was replaced, but an obsolete key remains in %s; bcr init hosts deletes it: %w", layout.HostsDirectory(), err)
	}
	return hosts, nil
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
	var replicas []genesis.Replica
	for _, path := range layout.listPaths("replica-*/" + replicaFile) {
		settings, err := readSettings(path)
		if err != nil {
			return nil, err
		}
		urlPath, definitionPath := layout.RPCURLPath(int(settings.ID)), filepath.Join(layout.SourceDirectory(), simulated.DefinitionFile)
		if filesystem.MayExist(urlPath) == filesystem.MayExist(definitionPath) {
			return nil, fmt.Errorf("replica %d needs exactly one of %s, with its host's JSON-RPC URL, and %s", settings.ID, urlPath, definitionPath)
		}
		replicas = append(replicas, settings.Replica)
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("%s has no replica directory", layout)
	}
	slices.SortFunc(replicas, func(left, right genesis.Replica) int { return cmp.Compare(left.ID, right.ID) })
	return DescribeHosts(layout, replicas)
}

func (b *fileBatch) addHost(layout Layout, hosts []*InstalledHost, hostIndex int) error {
	host := hosts[hostIndex]
	origin := layout.GetHostPaths(int(host.Replica.ID))
	if err := cmp.Or(host.ensureKeys(origin), filesystem.CreateDirectory(layout.HostsDirectory(), directoryMode)); err != nil {
		return err
	}
	// A copy that preserves modes must leave the host's system directories readable.
	for _, directory := range []string{"etc/systemd/system", "etc/sysusers.d", "var/lib"} {
		if err := filesystem.CreateDirectory(filepath.Join(host.Directory, directory), systemDirectoryMode); err != nil {
			return err
		}
	}
	config := Host{installedPaths, PreferHost(ListURLs(hosts, Source), hostIndex), PreferHost(ListURLs(hosts, Attestor), hostIndex)}
	copies := map[string]string{origin.Genesis: config.Genesis}
	for role, installedPath := range config.getKeyPaths() {
		copies[origin.getKeyPaths()[role]] = getInitialKeyPath(installedPath)
	}
	if origin.RPCURL == "" {
		config.RPCURL = ""
	} else {
		copies[origin.RPCURL] = config.RPCURL
	}
	for _, name := range replicaFileNames {
		copies[filepath.Join(origin.ReplicaDirectory, name)] = filepath.Join(config.ReplicaDirectory, name)
	}
	for _, path := range b.listDirectory(filepath.Join(origin.ReplicaDirectory, markerDirectory)) {
		copies[path] = filepath.Join(config.ReplicaDirectory, markerDirectory, filepath.Base(path))
	}
	for from, to := range copies {
		if err := b.addCopy(from, filepath.Join(host.Directory, to)); err != nil {
			return err
		}
	}
	return cmp.Or(
		b.addSourceDefinition(layout.SourceDirectory(), filepath.Join(host.Directory, config.SourceDirectory)),
		b.addUnits(host, config, ListURLs(hosts, Node)),
	)
}

// ListURLs returns the URL of each host's daemon with that role.
func ListURLs(hosts []*InstalledHost, role Role) (urls []string) {
	for _, host := range hosts {
		urls = append(urls, host.GetURL(role))
	}
	return urls
}

func (h *InstalledHost) ensureKeys(paths HostPaths) error {
	var errs [4]error
	h.Attestor, errs[0] = ensureAttestorKey(paths.AttestorKey)
	h.Relay, errs[1] = EnsureAccountKey(paths.RelayKey)
	h.Watcher, errs[2] = EnsureAccountKey(paths.WatcherKey)
	h.Keeper, errs[3] = EnsureAccountKey(paths.KeeperKey)
	return cmp.Or(errs[:]...)
}

func (b *fileBatch) addUnits(host *InstalledHost, config Host, replicaURLs []string) error {
	unitDirectory := filepath.Join(host.Directory, "etc/systemd/system")
	for _, role := range Roles {
		arguments, keyDirectory := append(config.ListArguments(role), host.listListenerArguments(role)...), ""
		if keyPath, hasKey := config.getKeyPaths()[role]; hasKey {
			arguments, keyDirectory = append(arguments, "--initial-key", getInitialKeyPath(keyPath)), filepath.Dir(keyPath)
		}
		err := b.addTemplate(filepath.Join(unitDirectory, fmt.Sprintf("bcr-%s.service", role)), "bcr.service", map[string]string{
			"Role":         string(role),
			"Variable":     fmt.Sprintf("BCR_%s_ARGS", strings.ToUpper(string(role))),
			"Registry":     strings.Join(replicaURLs, ","),
			"Arguments":    strings.Join(arguments, " "),
			"KeyDirectory": keyDirectory,
		})
		if err != nil {
			return err
		}
	}
	return cmp.Or(
		b.addTemplate(filepath.Join(unitDirectory, "bcr.target"), "bcr.target", Roles),
		b.addTemplate(filepath.Join(host.Directory, "etc/sysusers.d/bcr.conf"), "sysusers.conf", nil),
	)
}
