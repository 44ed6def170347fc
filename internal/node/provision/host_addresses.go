package provision

import (
	"cmp"
	"crypto/ed25519"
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
)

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
