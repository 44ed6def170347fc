package httpserver_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
)

const probeHeaders = "GET /livez HTTP/1.1\r\nHost: server\r\n"

// finishRequest ends the headers of a request, and reports whether it gets an answer after earlierCount others.
func finishRequest(connection net.Conn, earlierCount int) bool {
	_, _ = io.WriteString(connection, "\r\n") // The server may have closed the connection.
	reader := bufio.NewReader(connection)
	for range earlierCount + 1 {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.Body.Close() != nil {
			return false
		}
	}
	return true
}

func TestUnfinishedHeadersShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := serveInMemory(t, http.NotFound)
		startRequest := func(text string) net.Conn {
			connection := dialServer(t, transport)
			_, _ = io.WriteString(connection, text)
			time.Sleep(2 * time.Millisecond)
			return connection
		}
		manyFields := probeHeaders + strings.Repeat("a:\n", 10_000)
		for range 140 {
			require.True(t, finishRequest(startRequest(manyFields), 0), "a finished request releases its part")
		}
		first := startRequest(manyFields)
		for range 140 {
			startRequest(manyFields)
		}
		require.True(t, finishRequest(startRequest(probeHeaders), 0), "ordinary headers need no budget")
		require.False(t, finishRequest(startRequest(manyFields), 0))
		var pipelined net.Conn
		for range 20 {
			pipelined = startRequest(probeHeaders + "\r\n" + probeHeaders + strings.Repeat("a:\n", 1000))
		}
		require.False(t, finishRequest(pipelined, 1))
		require.NoError(t, first.Close())
		time.Sleep(time.Second)
		require.True(t, finishRequest(startRequest(probeHeaders+strings.Repeat("a:\n", 1000)), 0), "a closed connection releases its part")
	})
}

func TestHTTP2FrameOverTheDefaultSizeEndsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settingsFrame, largeFrameHeader = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x08\x00\x00\xff\x00\x00\x00\x00\x00"
		connection := dialServer(t, serveInMemory(t, http.NotFound))
		_, err := io.WriteString(connection, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"+settingsFrame+largeFrameHeader)
		require.NoError(t, err)
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(stallTimeout)))
		_, err = io.Copy(io.Discard, connection)
		require.NoError(t, err)
	})
}

func TestTLSListenerServesBothProtocolsAndAnswersPlaintext(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := admission.NewListener(socket, &tls.Config{Certificates: certified.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}})
	served := make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), listener, http.NotFoundHandler()) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	for _, test := range []struct {
		scheme             string
		protoMajor, status int
	}{{"https", 1, http.StatusNotFound}, {"https", 2, http.StatusNotFound}, {"http", 1, http.StatusBadRequest}} {
		transport := certified.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2 = test.protoMajor == 2
		response, err := (&http.Client{Transport: transport}).Get(test.scheme + "://" + socket.Addr().String())
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.status, response.StatusCode)
		require.Equal(t, test.protoMajor, response.ProtoMajor)
		transport.CloseIdleConnections()
	}
}
