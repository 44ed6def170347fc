package admission

import (
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Of testConnectionCount connections, one host gets hostConnectionCount.
const testConnectionCount, hostConnectionCount = 16, 12

// startEchoServer returns the address of a listener whose first designatedCount connections authenticate.
func startEchoServer(t *testing.T, designatedCount int) string {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := &listener{Listener: socket, connections: newResource(testConnectionCount)}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if designatedCount--; designatedCount >= 0 {
				accepted.(*connection).assignTo(principal{isDesignated: true})
			}
			accepted.(*connection).addHandlers(1) // Without a handler, any host could revoke it after contendedStallTimeout.
			go func() {
				defer accepted.Close()
				_, _ = io.Copy(accepted, accepted)
			}()
		}
	}()
	return listener.Addr().String()
}

// openConnections dials count times from 127.0.0.hostNumber, and returns the connections that were served.
func openConnections(t *testing.T, address string, hostNumber byte, count int) (served []net.Conn) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)}}
	for range count {
		if connection, err := dialer.Dial("tcp", address); err == nil {
			t.Cleanup(func() { connection.Close() })
			served = append(served, listServed(connection)...)
		}
	}
	return served
}

// listServed returns the connections that echo a byte.
func listServed(connections ...net.Conn) (served []net.Conn) {
	for _, connection := range connections {
		_, _ = connection.Write([]byte{1}) // A failed write shows as a failed read.
		if _, err := connection.Read(make([]byte, 1)); err == nil {
			served = append(served, connection)
		}
	}
	return served
}

func TestHostAtItsLimitReplacesItsOldestAnonymousConnection(t *testing.T) {
	opened := openConnections(t, startEchoServer(t, 1), 2, 1+2*hostConnectionCount)
	require.Equal(t, slices.Concat(opened[:1], opened[1+hostConnectionCount:]), listServed(opened...))
}

func TestSecondHostGetsHalfOfAFullListener(t *testing.T) {
	address := startEchoServer(t, 0)
	first := openConnections(t, address, 2, testConnectionCount)
	second := openConnections(t, address, 3, testConnectionCount)
	first = append(first, openConnections(t, address, 2, testConnectionCount)...)
	require.InDelta(t, hostConnectionCount/2, len(listServed(first...)), 1)
	require.Len(t, listServed(second...), hostConnectionCount/2)
}

func TestRefusalIsAResetWhenEveryHostHasOneConnection(t *testing.T) {
	address := startEchoServer(t, 0)
	for i := range testConnectionCount {
		require.Len(t, openConnections(t, address, byte(2+i), 1), 1)
	}
	connection, err := net.Dial("tcp", address)
	if err == nil {
		defer connection.Close()
		_, err = io.ReadAll(connection)
	}
	require.ErrorContains(t, err, "connection reset")
}

func TestClosedConnectionNoLongerCounts(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	bounded := NewListener(socket, nil)
	defer bounded.Close()
	dialed, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := bounded.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	require.ErrorIs(t, accepted.Close(), net.ErrClosed)
	require.Zero(t, bounded.(*listener).connections.public.used)
	require.Empty(t, bounded.(*listener).connections.public.holders)
}
