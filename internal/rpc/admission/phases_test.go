package admission

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
)

const (
	testListenerAddress = "127.0.0.1:1"
	// testListenerCapacity keeps a connection with one stream within its host's share.
	testListenerCapacity = 2 * shareCount
	testHeaderTimeout    = 10 * time.Second
	// testTransitTime is the injected time within which a message arrives.
	testTransitTime = 20 * time.Millisecond
)

// testServer serves each connection as a host of its own.
type testServer struct {
	*listener
	network memnet.Network
}

// startTestServer serves refuteProcedure, a large page at /large, a slow handler at /slow, and /ungated outside every Gate.
func startTestServer(t *testing.T) *testServer {
	started := new(testServer)
	socket, err := started.network.Listen(testListenerAddress)
	require.NoError(t, err)
	started.listener = &listener{Listener: &distinctHostListener{Listener: socket}, connections: newResource(testListenerCapacity), headerMemory: newResource(mib)}
	pages, routes := http.NewServeMux(), http.NewServeMux()
	pages.Handle(refuteProcedure, NewGate(Config{}).WrapProcedure(refuteProcedure, false, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	pages.HandleFunc("/large", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 8*kib)) })
	routes.Handle("/", WrapRoutes(pages))
	routes.HandleFunc("/ungated", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("/slow", func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(3 * testHeaderTimeout)
		_, _ = io.Copy(writer, request.Body)
	})
	server := &http.Server{Protocols: new(http.Protocols), Handler: routes, ReadHeaderTimeout: testHeaderTimeout, IdleTimeout: testHeaderTimeout}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(ConfigureServer(server, started.listener)) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // The goroutines of the connections must end within the bubble.
	})
	return started
}

// sendText writes text to a new connection, and discards what the server sends.
func (s *testServer) sendText(t *testing.T, text string) {
	socket, err := s.network.DialContext(t.Context(), "tcp", testListenerAddress)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	_, err = io.WriteString(socket, text)
	require.NoError(t, err)
	time.Sleep(testTransitTime)
}

// postBody sends body to path on a new connection, and returns the body of the response.
func (s *testServer) postBody(path string, isHTTP2 bool, body string) ([]byte, error) {
	return s.postWithHeader(path, isHTTP2, http.Header{"Content-Type": {"text/plain"}}, body)
}

func (s *testServer) postWithHeader(path string, isHTTP2 bool, header http.Header, body string) ([]byte, error) {
	transport := &http.Transport{DialContext: s.network.DialContext, Protocols: new(http.Protocols)}
	defer transport.CloseIdleConnections()
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	transport.Protocols.SetHTTP1(!isHTTP2)
	request, err := http.NewRequest(http.MethodPost, "http://"+testListenerAddress+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// fillConnections leaves freeCount slots, and makes the others that are unused irrevocable.
func (s *testServer) fillConnections(freeCount int) {
	usedCount, _ := s.connections.public.getUsage()
	s.connections.openLease(newHost(0)).chargeAmount(testListenerCapacity - usedCount - freeCount)
}

// encodeUnreadStream returns the start of an HTTP/2 connection with one request, whose response has no flow-control window.
func encodeUnreadStream(t *testing.T, path string, extraFields ...hpack.HeaderField) string {
	var block, frames bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&frames, nil)
	fields := []hpack.HeaderField{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "server"}, {Name: ":path", Value: path}}
	for _, field := range append(fields, extraFields...) {
		require.NoError(t, encoder.WriteField(field))
	}
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	return http2Preface + frames.String()
}

func TestClientThatStallsInAnyPhaseIsRevocableAndTimesOut(t *testing.T) {
	const withheldBody = " HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\n"
	for name, text := range map[string]string{
		"no bytes":               "",
		"partial preface":        http2Preface[:16],
		"no settings":            http2Preface,
		"partial headers":        "GET / HTTP/1.1\r\n",
		"OPTIONS *":              "OPTIONS *" + withheldBody,
		"route outside a Gate":   "OPTIONS /ungated" + withheldBody,
		"ignored body":           "GET /missing" + withheldBody,
		"large page":             "GET /large" + withheldBody,
		"refused request":        "POST " + refuteProcedure + " HTTP/1.1\r\nHost: server\r\nContent-Length: 100000\r\n\r\n",
		"withheld trailer":       "POST /ungated HTTP/1.1\r\nHost: server\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n",
		"unknown expectation":    "POST / HTTP/1.1\r\nHost: server\r\nExpect: unknown\r\nContent-Length: 1\r\n\r\n",
		"preface after HTTP/1.1": "GET /ungated HTTP/1.1\r\nHost: server\r\n\r\nPRI * HTTP/2.0\r\nHost: server\r\nContent-Length: 1\r\n\r\n",
		"unread HTTP/2 response": encodeUnreadStream(t, "/missing"),
		"invalid HTTP/2 request": encodeUnreadStream(t, "/", hpack.HeaderField{Name: "connection", Value: "close"}),
	} {
		t.Run(name+" is revocable", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := startTestServer(t)
				server.sendText(t, text)
				server.fillConnections(0)
				time.Sleep(contendedStallTimeout)
				_, err := server.postBody(refuteProcedure, false, "proof")
				require.NoError(t, err)
			})
		})
		t.Run(name+" times out", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := startTestServer(t)
				server.sendText(t, text)
				time.Sleep(3 * testHeaderTimeout)
				usedCount, _ := server.connections.public.getUsage()
				require.Zero(t, usedCount)
			})
		})
	}
}

func TestHandlerOutlastsTheTimeoutsOfRequestsWithoutOne(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			body := strings.Repeat("a", 8*mib) // The server buffers only a part.
			if !isHTTP2 {
				body = "a" // net/http discards the rest of an HTTP/1.1 body once the response starts.
			}
			response, err := startTestServer(t).postBody("/slow", isHTTP2, body)
			require.NoError(t, err)
			require.Len(t, response, len(body))
		})
	}
}

func TestLastFreeSlotAdmitsARefutationOverEitherProtocol(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := startTestServer(t)
			server.fillConnections(1)
			_, err := server.postBody(refuteProcedure, isHTTP2, "proof")
			require.NoError(t, err)
			require.False(t, IsListenerShedding(server.listener))
		})
	}
}

func TestRefusedConnectionWithinTheGuaranteedShareIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startTestServer(t)
		server.fillConnections(0)
		_, err := server.postBody(refuteProcedure, true, "proof")
		require.Error(t, err)
		require.True(t, IsListenerShedding(server.listener))
		time.Sleep(shedDuration)
		require.False(t, IsListenerShedding(server.listener))
	})
}

func TestRefusedStreamWithinTheGuaranteedShareIsShed(t *testing.T) {
	admitted := NewListener(new(net.TCPListener), new(tls.Config))
	connections := admitted.(tlsListener).bounded.connections
	connections.openLease(newHost(0)).chargeAmount(maxConnections * 9 / 8)
	require.False(t, connections.openLease(newHost(0)).acquireStream())
	require.False(t, IsListenerShedding(admitted))
	require.False(t, connections.openLease(newHost(1)).acquireStream())
	require.NotZero(t, connections.public.lastShedTime)
}

func TestLineFeedsInARefutationNeedNoHeaderMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startTestServer(t)
		server.headerMemory.openLease(newHost(0)).chargeAmount(mib)
		_, err := server.postBody(refuteProcedure, false, strings.Repeat("\n", 256))
		require.NoError(t, err)
	})
}

func TestAcceptanceOfARefutationDoesNotDependOnHeaderMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, full := startTestServer(t), startTestServer(t)
		full.headerMemory.openLease(newHost(0)).chargeAmount(mib)
		for _, isHTTP2 := range []bool{false, true} {
			for _, valueBytes := range []int{1, 400} {
				header := http.Header{}
				for isAccepted := true; isAccepted; {
					header.Add("A", strings.Repeat("b", valueBytes))
					refusal, err := idle.postWithHeader(refuteProcedure, isHTTP2, header, "proof")
					require.NoError(t, err)
					if isAccepted = len(refusal) == 0; isAccepted {
						_, err = full.postWithHeader(refuteProcedure, isHTTP2, header, "proof")
						require.NoError(t, err, "%d fields of %d bytes", len(header["A"]), valueBytes)
					} else {
						require.Contains(t, string(refusal), "the limit is 15360")
						require.Greater(t, measureHeaders(header), 14*kib)
					}
				}
			}
		}
	})
}
