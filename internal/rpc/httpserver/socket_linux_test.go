package httpserver

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionBoundsItsUnsentBytes(t *testing.T) {
	listener, err := listenTCP("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err := accepted.(*net.TCPConn).File()
	require.NoError(t, err)
	defer socket.Close()
	limit, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	require.NoError(t, err)
	require.Equal(t, maxUnsentBytes, limit)
}
