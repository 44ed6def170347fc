package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testDirectPath = "/direct"

func formatRequest(path, extraHeader, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\n%sContent-Length: %d\r\n\r\n%s", path, extraHeader, len(body), body)
}

// echoBody answers with the request's body, after "direct:" or "server:" according to what serves the request.
func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if _, isDirect := writer.(*directConnection); isDirect {
		fmt.Fprintf(writer, "direct:%s", body)
	} else {
		fmt.Fprintf(writer, "server:%s", body)
	}
}

// testConnection is a client's connection to a server of its own.
type testConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func newTestConnection(t *testing.T, socket net.Conn) *testConnection {
	t.Cleanup(func() { socket.Close() })
	return &testConnection{Conn: socket, t: t, reader: bufio.NewReader(socket)}
}

func startDirectServer(ctx context.Context, t *testing.T, listener net.Listener, handler http.HandlerFunc) {
	served := make(chan error)
	go func() { served <- ServeWithDirectPath(ctx, listener, handler, testDirectPath) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
}

func connectToDirectServer(ctx context.Context, t *testing.T, handler http.HandlerFunc) *testConnection {
	listener, err := Listen(Config{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	startDirectServer(ctx, t, listener, handler)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	return newTestConnection(t, socket)
}

func (c *testConnection) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

func (c *testConnection) requireBody(expected string) (status int, header http.Header) {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(body))
	return response.StatusCode, response.Header
}

func (c *testConnection) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func TestConnectionIsDirectUntilItsFirstOtherRequest(t *testing.T) {
	connection := connectToDirectServer(t.Context(), t, echoBody)
	for _, step := range []struct{ path, expected string }{
		{testDirectPath, "direct:body"}, {testDirectPath, "direct:body"}, {"/other", "server:body"}, {testDirectPath, "server:body"},
	} {
		connection.sendText(formatRequest(step.path, "", "body"))
		connection.requireBody(step.expected)
	}
}

func TestUnusualFramingGoesToTheServerIntact(t *testing.T) {
	large := strings.Repeat("x", maxDirectRequestBytes)
	for text, bodies := range map[string][]string{
		formatRequest(testDirectPath, "", large):                                                       {large},
		formatRequest(testDirectPath, "", "a") + formatRequest(testDirectPath, "", "b"):                {"a", "b"},
		formatRequest(testDirectPath, "Connection: close\r\n", "a"):                                    {"a"},
		"POST /direct HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n": {"a"},
	} {
		connection := connectToDirectServer(t.Context(), t, echoBody)
		connection.sendText(text)
		for _, body := range bodies {
			connection.requireBody("server:" + body)
		}
	}
}

func TestIncompleteRequestIsNotDirect(t *testing.T) {
	parser, text := newDirectParser(testDirectPath), formatRequest(testDirectPath, "", "body")
	for length := range len(text) {
		require.Nil(t, parser.parseRequest([]byte(text[:length])))
	}
	require.NotNil(t, parser.parseRequest([]byte(text)))
}

func TestMalformedHeaderNameIsNotDirect(t *testing.T) {
	parser := newDirectParser(testDirectPath)
	require.Nil(t, parser.parseRequest([]byte(formatRequest(testDirectPath, "Transfer-Encoding : chunked\r\n", "body"))))
}

func TestGRPCOverHTTP1KeepsItsTrailers(t *testing.T) {
	connection := connectToDirectServer(t.Context(), t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	})
	connection.sendText(formatRequest(testDirectPath, "Content-Type: application/grpc\r\n", "body"))
	response, err := http.ReadResponse(connection.reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "0", response.Trailer.Get("Grpc-Status"))
}

func TestDirectResponseKeepsStatusHeadersAndALargeBody(t *testing.T) {
	large := strings.Repeat("x", 1<<20)
	connection := connectToDirectServer(t.Context(), t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(writer, large)
	})
	connection.sendText(formatRequest(testDirectPath, "Origin: http://localhost\r\n", ""))
	status, header := connection.requireBody(large)
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))
}

func TestShutdownLetsADirectRequestFinish(t *testing.T) {
	ctx, shutDown := context.WithCancel(t.Context())
	defer shutDown()
	connection := connectToDirectServer(ctx, t, func(writer http.ResponseWriter, request *http.Request) {
		shutDown()
		echoBody(writer, request)
	})
	connection.sendText(formatRequest(testDirectPath, "", "body"))
	connection.requireBody("direct:body")
	connection.requireClosed()
}

func TestPanicInADirectRequestClosesItsConnection(t *testing.T) {
	connection := connectToDirectServer(t.Context(), t, func(http.ResponseWriter, *http.Request) { panic("test") })
	connection.sendText(formatRequest(testDirectPath, "", ""))
	connection.requireClosed()
}

func TestTLSListenerServesHTTP1DirectlyAndHTTP2ThroughTheServer(t *testing.T) {
	template := httptest.NewUnstartedServer(nil)
	template.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}, GetConfigForClient: newHandshakeLimiter(testHandshakeRate, 1).admitHandshake}
	template.StartTLS() // It supplies a certificate, and a client that trusts it.
	defer template.Close()
	listener, err := Listen(Config{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	startDirectServer(t.Context(), t, tls.NewListener(listener, template.TLS), echoBody)

	config := template.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	socket, err := tls.Dial("tcp", listener.Addr().String(), config)
	require.NoError(t, err)
	connection := newTestConnection(t, socket)
	connection.sendText(formatRequest(testDirectPath, "", "body"))
	connection.requireBody("direct:body")
	connection.sendText(formatRequest("/other", "", "body"))
	connection.requireBody("server:body")

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	response, err := client.Post("https://"+listener.Addr().String()+testDirectPath, "text/plain", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, 2, response.ProtoMajor)
}

func FuzzDirectRequestEndsWithItsInput(f *testing.F) {
	f.Add(formatRequest(testDirectPath, "Content-Type: application/proto\r\n", "body"))
	parser := newDirectParser(testDirectPath)
	f.Fuzz(func(t *testing.T, input string) {
		if request := parser.parseRequest([]byte(input)); request != nil {
			body, err := io.ReadAll(request.Body)
			require.NoError(t, err)
			require.True(t, strings.HasSuffix(input, "\n"+string(body)))
			require.Nil(t, parser.parseRequest([]byte(input+"x")))
		}
	})
}
