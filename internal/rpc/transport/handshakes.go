package transport

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// maxPendingHandshakes bounds the descriptors and memory that hosts without a certificate can occupy.
const maxPendingHandshakes = 512

// handshakeSet holds the accepted connections that are not authenticated yet. It is safe for concurrent use.
type handshakeSet struct {
	mutex   sync.Mutex
	pending []pendingHandshake // oldest first
}

type pendingHandshake struct {
	socket net.Conn
	host   string
}

// addConnection closes, above the limit, the oldest connection of the host that has the most. Refusing the new connection
// instead would let one host exclude the peers.
func (s *handshakeSet) addConnection(socket net.Conn) {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // Addresses without a port count as one host.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending = append(s.pending, pendingHandshake{socket, host}); len(s.pending) <= maxPendingHandshakes {
		return
	}
	counts := map[string]int{}
	for _, handshake := range s.pending {
		counts[handshake.host]++
	}
	evicted := slices.MaxFunc(s.pending, func(left, right pendingHandshake) int { return cmp.Compare(counts[left.host], counts[right.host]) })
	evicted.socket.Close()
	s.deleteEntry(evicted.socket)
}

func (s *handshakeSet) removeConnection(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteEntry(socket)
}

// deleteEntry requires mutex.
func (s *handshakeSet) deleteEntry(socket net.Conn) {
	s.pending = slices.DeleteFunc(s.pending, func(handshake pendingHandshake) bool { return handshake.socket == socket })
}
