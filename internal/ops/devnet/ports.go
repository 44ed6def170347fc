package devnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// A cluster uses a block outside the ephemeral port range, so no outgoing connection takes the port of a stopped process.
const (
	firstBlockPort = 10000
	portBlockCount = 110
	portsPerBlock  = 200
	peerPortOffset = portsPerBlock / 2
	maxReplicaID   = 59
	// FindFreeAddresses prefers the last 16 blocks, and a cluster the others. It keeps a block until its process
	// ends, so a stopped cluster whose block it took could not start again.
	firstSparePort = firstBlockPort + (portBlockCount-16)*portsPerBlock
	// A host's daemon has the port at its offset plus the host's id.
	sourcePortOffset   = 60
	attestorPortOffset = 80
	indexPortOffset    = 160
)

// portBlock is a cluster's range of loopback TCP ports: the first source's, then the replicas' client ports, and in
// the second half their peer ports. A UDP socket on the first port reserves the block among all processes of
// the host, and the kernel releases it however its owner ends.
type portBlock struct {
	basePort    int
	reservation net.PacketConn
}

// reserveFreePorts tries the block at preferredBasePort, unless that is 0, and then the others in random order, unless isRequired.
func reserveFreePorts(preferredBasePort int, isRequired bool) (*portBlock, error) {
	if preferredBasePort != 0 {
		if block, err := reservePorts(preferredBasePort); err == nil || isRequired {
			return block, err
		}
	}
	return reserveRandomBlock(false)
}

// reserveRandomBlock reserves the first free block of listBasePorts.
func reserveRandomBlock(prefersSpare bool) (block *portBlock, err error) {
	ephemeralRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems' ranges lie above every block.
	for _, basePort := range listBasePorts(string(ephemeralRange), prefersSpare) {
		if block, err = reservePorts(basePort); err == nil {
			return block, nil
		}
	}
	return nil, fmt.Errorf("no block of %d loopback ports is free: %w", portsPerBlock, err)
}

// listBasePorts returns the blocks in random order, except that those that overlap ephemeralRange come last. Of the
// others, those from firstSparePort precede the rest if prefersSpare, and otherwise follow them.
func listBasePorts(ephemeralRange string, prefersSpare bool) []int {
	var firstEphemeral, lastEphemeral int
	_, _ = fmt.Sscan(ephemeralRange, &firstEphemeral, &lastEphemeral) // An empty range overlaps nothing.
	var preferred, outside, overlapping []int
	for _, blockIndex := range rand.Perm(portBlockCount) {
		if basePort := firstBlockPort + blockIndex*portsPerBlock; basePort+portsPerBlock > firstEphemeral && basePort <= lastEphemeral {
			overlapping = append(overlapping, basePort)
		} else if isSpare := basePort >= firstSparePort; isSpare == prefersSpare {
			preferred = append(preferred, basePort)
		} else {
			outside = append(outside, basePort)
		}
	}
	return slices.Concat(preferred, outside, overlapping)
}

func reservePorts(basePort int) (*portBlock, error) {
	if maxBasePort := math.MaxUint16 + 1 - portsPerBlock; basePort < 1 || basePort > maxBasePort {
		return nil, fmt.Errorf("the base port is %d; expected 1 to %d", basePort, maxBasePort)
	}
	reservation, err := net.ListenPacket("udp", formatAddress(basePort))
	if err != nil {
		return nil, fmt.Errorf("another cluster uses the ports from %d: %w", basePort, err)
	}
	for offset := range portsPerBlock {
		listener, err := net.Listen("tcp", formatAddress(basePort+offset))
		if err != nil {
			reservation.Close()
			return nil, fmt.Errorf("the ports %d to %d are not all free: %w", basePort, basePort+portsPerBlock-1, err)
		}
		listener.Close()
	}
	return &portBlock{basePort: basePort, reservation: reservation}, nil
}

// StartWhenPortsAreFree is Start for a cluster that may exist already. Its ports are fixed, and another cluster can have
// taken them since it stopped, so it waits up to portWaitTimeout for them.
func StartWhenPortsAreFree(ctx context.Context, config Config) (*Cluster, error) {
	const portWaitTimeout, retryInterval = 5 * time.Minute, 100 * time.Millisecond
	for deadline := time.Now().Add(portWaitTimeout); ; {
		cluster, err := Start(ctx, config)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) || wait.Sleep(ctx, retryInterval) != nil {
			return cluster, err
		}
	}
}

// reserveGenesisPorts reserves the block of an existing cluster.
func reserveGenesisPorts(document *genesis.Genesis, config Config) (*portBlock, error) {
	first := document.Replicas[0]
	var peerPort int
	if _, err := fmt.Sscanf(first.PeerAddress, addressFormat, &peerPort); err != nil {
		return nil, fmt.Errorf("peer address %s is not that of a local cluster", first.PeerAddress)
	}
	basePort := peerPort - peerPortOffset - int(first.ID)
	if config.RequiresBasePort && basePort != config.PreferredBasePort {
		return nil, fmt.Errorf("%s holds a cluster with the base port %d, not %d", config.Directory, basePort, config.PreferredBasePort)
	}
	return reservePorts(basePort)
}

// formatURL returns the URL of the daemon at portOffset.
func (c *Cluster) formatURL(portOffset int) string {
	if c.config.UsesTLS {
		return "https://" + formatAddress(c.ports.basePort+portOffset)
	}
	return "http://" + formatAddress(c.ports.basePort+portOffset)
}

func (c *Cluster) describeReplica(id uint64) (genesis.Replica, error) {
	if id > maxReplicaID {
		return genesis.Replica{}, fmt.Errorf("replica id %d exceeds the local limit of %d", id, maxReplicaID)
	}
	return genesis.Replica{
		ID:          id,
		PeerAddress: formatAddress(c.ports.basePort + peerPortOffset + int(id)),
		ClientURL:   c.formatURL(int(id)),
	}, nil
}

// sparePorts holds the blocks of FindFreeAddresses, which stay reserved until the process ends.
var sparePorts struct {
	sync.Mutex
	blocks    []*portBlock
	usedCount int
}

// FindFreeAddresses returns count loopback addresses that no other call, cluster or outgoing connection gets.
func FindFreeAddresses(count int) (addresses []string, err error) {
	sparePorts.Lock()
	defer sparePorts.Unlock()
	for ; len(addresses) < count; sparePorts.usedCount++ {
		blockIndex, offset := sparePorts.usedCount/portsPerBlock, sparePorts.usedCount%portsPerBlock
		if blockIndex == len(sparePorts.blocks) {
			block, err := reserveRandomBlock(true)
			if err != nil {
				return nil, err
			}
			sparePorts.blocks = append(sparePorts.blocks, block)
		}
		addresses = append(addresses, formatAddress(sparePorts.blocks[blockIndex].basePort+offset))
	}
	return addresses, nil
}

const addressFormat = "127.0.0.1:%d"

func formatAddress(port int) string { return fmt.Sprintf(addressFormat, port) }
