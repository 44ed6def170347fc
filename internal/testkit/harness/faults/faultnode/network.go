package faultnode

import (
	"bytes"
	"context"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	packetBytes        = 64 << 10
	maxPacketsInFlight = 1024
)

type packet struct {
	content  []byte
	sendTime time.Time
}

// Dial is a transport.DialFunc whose connections follow the conditions. As with TCP, what is sent during a
// partition arrives after it, and neither end learns of a close until then.
func (e *Environment) Dial(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
	if err := e.waitUntilUnblocked(ctx, peerID); err != nil {
		return nil, err
	}
	remote, err := transport.DialTCP(ctx, peerID, address)
	if err != nil {
		return nil, err
	}
	local, relayed := net.Pipe()
	go e.relayPackets(peerID, relayed, remote)
	go e.relayPackets(peerID, remote, relayed)
	return local, nil
}

// Listen implements node.Network.
func (e *Environment) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// DialContext implements node.Network, through which a replica probes its own API.
func (e *Environment) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if e.conditions.Load().IsShedding {
		return nil, syscall.ECONNREFUSED
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// relayPackets copies one direction of a connection until sender is closed, and then closes receiver.
func (e *Environment) relayPackets(peerID uint64, sender, receiver net.Conn) {
	defer receiver.Close()
	inFlight := make(chan packet, maxPacketsInFlight)
	go readPackets(sender, inFlight)
	for next := range inFlight {
		time.Sleep(time.Until(next.sendTime.Add(e.conditions.Load().RoundTripDelays[peerID] / 2)))
		conditions := e.conditions.Load()
		_ = e.waitUntilUnblocked(context.Background(), peerID)
		if conditions.LosesBlockedData && slices.Contains(conditions.BlockedPeers, peerID) {
			receiver.Close()
		}
		if len(next.content) > 0 {
			_, _ = receiver.Write(next.content) // The other direction sees the same failure, and closes sender.
		}
	}
}

// readPackets ends with an empty packet, which stands for the close.
func readPackets(sender net.Conn, inFlight chan<- packet) {
	defer close(inFlight)
	buffer := make([]byte, packetBytes)
	for {
		count, err := sender.Read(buffer)
		inFlight <- packet{content: bytes.Clone(buffer[:count]), sendTime: time.Now()}
		if err != nil {
			return
		}
	}
}

func (e *Environment) waitUntilUnblocked(ctx context.Context, peerID uint64) error {
	for slices.Contains(e.conditions.Load().BlockedPeers, peerID) {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}
