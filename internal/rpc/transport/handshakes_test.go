package transport_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
)

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

type addressedPipe struct {
	net.Conn
	host net.IP
}

func (p *addressedPipe) RemoteAddr() net.Addr { return &net.TCPAddr{IP: p.host} }

func TestSilentConnectionsAreBoundedAndDisplaceOnlyTheirOwnHost(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	config := transporttest.NewConfig(t, authority, 1)
	require.NoError(t, config.Listener.Close())
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener)
		config.Listener = listener
		transporttest.Start(t, config)
		connectFrom := func(host net.IP) net.Conn {
			client, server := net.Pipe()
			listener <- &addressedPipe{server, host}
			return client
		}
		isClosed := func(client net.Conn) bool { return errors.Is(client.SetDeadline(time.Time{}), io.ErrClosedPipe) }
		clients := []net.Conn{connectFrom(net.IPv4(127, 0, 0, 2))}
		for range 600 {
			clients = append(clients, connectFrom(net.IPv4(127, 0, 0, 3)))
		}
		synctest.Wait()
		require.False(t, isClosed(clients[0]))
		require.False(t, isClosed(clients[len(clients)-1]))
		openCount := len(slices.DeleteFunc(clients, isClosed))
		require.Equal(t, 512, openCount)
	})
}
