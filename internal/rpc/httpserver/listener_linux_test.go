package httpserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testLimits = connectionLimits{total: 8, fairShare: 2}

// startEchoServer returns the address of a fairListener with testLimits.
func startEchoServer(t *testing.T) string {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := newFairListener(socket, testLimits)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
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

func TestLoneHostGetsExactlyTheConnectionLimit(t *testing.T) {
	served := openConnections(t, startEchoServer(t), 2, 2*testLimits.total)
	require.Len(t, listServed(served...), testLimits.total)
	require.Len(t, served, testLimits.total)
}

func TestSecondHostGetsHalfOfAFullListener(t *testing.T) {
	address := startEchoServer(t)
	first := openConnections(t, address, 2, testLimits.total)
	second := openConnections(t, address, 3, testLimits.total)
	require.Empty(t, openConnections(t, address, 2, testLimits.total))
	require.Len(t, listServed(first...), testLimits.total/2)
	require.Len(t, listServed(second...), testLimits.total/2)
}

func TestRefusalIsAResetWhenAllHostsAreWithinTheirFairShare(t *testing.T) {
	address := startEchoServer(t)
	for i := range testLimits.total / testLimits.fairShare {
		require.Len(t, openConnections(t, address, byte(2+i), testLimits.fairShare), testLimits.fairShare)
	}
	connection, err := net.Dial("tcp", address)
	if err == nil {
		defer connection.Close()
		_, err = io.ReadAll(connection)
	}
	require.ErrorContains(t, err, "connection reset")
}

func TestClosedConnectionNoLongerCounts(t *testing.T) {
	address := startEchoServer(t)
	require.NoError(t, openConnections(t, address, 2, testLimits.total)[0].Close())
	require.Eventually(t, func() bool { return len(openConnections(t, address, 2, 1)) == 1 }, time.Minute, time.Millisecond)
}
