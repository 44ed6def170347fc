package cork

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketIsCorkedOnlyDuringTheWrites(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer sender.Close()
	raw, err := sender.SyscallConn()
	require.NoError(t, err)
	getCork := func() (value int) {
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			value, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK)
		}))
		return value
	}
	JoinWrites(sender, func() {
		require.Equal(t, 1, getCork())
		_, err = sender.Write([]byte{1})
	})
	require.NoError(t, err)
	require.Zero(t, getCork())
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	_, err = io.ReadFull(receiver, make([]byte, 1))
	require.NoError(t, err)
}
