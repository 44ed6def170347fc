package httpserver_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
)

const serverAddress = "127.0.0.1:1"

// serveInMemory serves handler at /route, which it does not wrap in a gate, and returns a transport to the server.
func serveInMemory(t *testing.T, handler http.HandlerFunc) *http.Transport {
	network, mux := new(memnet.Network), httpserver.NewMux(prometheus.NewRegistry(), func() error { return nil })
	mux.Handle("/route", handler)
	listener, err := httpserver.Listen(httpserver.Config{Address: serverAddress, OpenSocket: network.Listen})
	require.NoError(t, err)
	transport, served := &http.Transport{DialContext: network.DialContext}, make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), listener, mux) }()
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		require.NoError(t, <-served)
		time.Sleep(time.Minute) // Every timer of the bubble must end.
	})
	return transport
}

func dialServer(t *testing.T, transport *http.Transport) net.Conn {
	connection, err := transport.DialContext(context.Background(), "tcp", serverAddress)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestRouteRegisteredOutsideAGateStillWaitsForAWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int32
		httpClient := &http.Client{Transport: serveInMemory(t, func(http.ResponseWriter, *http.Request) {
			assert.EqualValues(t, 1, activeCount.Add(1))
			time.Sleep(time.Second)
			activeCount.Add(-1)
		})}
		fetchPath := func(path string) {
			if response, err := httpClient.Head("http://" + serverAddress + path); assert.NoError(t, err) {
				assert.NoError(t, response.Body.Close())
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		for range 10 {
			requests.Go(func() { fetchPath("/route") })
		}
		synctest.Wait()
		startTime := time.Now()
		fetchPath("/readyz")
		require.Less(t, time.Since(startTime), time.Second, "a probe does not wait for pages")
	})
}

func TestUnreadPagesAndRedirectsAreAborted(t *testing.T) {
	for _, path := range []string{"/route", "/./" + strings.Repeat("a", 8000)} {
		synctest.Test(t, func(t *testing.T) {
			transport := serveInMemory(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 8000)) })
			transport.Protocols, transport.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
			transport.Protocols.SetUnencryptedHTTP2(true)
			request, err := http.NewRequest(http.MethodGet, "http://"+serverAddress+path, nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			time.Sleep(stallTimeout + time.Second)
			_, err = io.ReadAll(response.Body)
			require.ErrorContains(t, err, "stream error")
		})
	}
}

func TestUnreadTrailerIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trailerBytes = 16 * mebibyte
		connection := dialServer(t, serveInMemory(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(http.TrailerPrefix+"Message", strings.Repeat("a", trailerBytes))
		}))
		_, err := io.WriteString(connection, "GET /route HTTP/1.1\r\nHost: server\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		time.Sleep(stallTimeout + time.Second)
		receivedBytes, _ := io.Copy(io.Discard, connection)
		require.Less(t, receivedBytes, int64(trailerBytes))
	})
}

func TestUnknownProcedureIsNotFoundWhateverItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		httpClient := &http.Client{Transport: serveInMemory(t, http.NotFound)}
		response, err := httpClient.Post("http://"+serverAddress+"/bcr.v1.Missing/Call", "application/proto", strings.NewReader(strings.Repeat("a", 100_000)))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode)
	})
}
