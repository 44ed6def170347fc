package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxDirectRequestBytes bounds the header and body of a direct request.
const maxDirectRequestBytes = 4 << 10

// directConnection serves the direct requests at the start of one HTTP/1.1 connection. A request is direct if it is
// a POST to one given path and a single read returns exactly all of it. Its handler is the usual one, but it runs
// without http.Server's goroutine, contexts and timers for each request, and so does not learn of a disconnect.
// journal/verdict-reads.md has the gain.
//
// One goroutine owns a directConnection, which is also the http.ResponseWriter of its current request.
type directConnection struct {
	net.Conn
	parser        directParser
	output        *bufio.Writer
	header        http.Header
	hasSentHeader bool
}

// serveDirect serves socket until it ends or idleCtx does. If another kind of request comes first, it returns the
// connection on which http.Server must continue. requestCtx is the context of the requests.
func serveDirect(idleCtx, requestCtx context.Context, socket net.Conn, path string, handler http.Handler) net.Conn {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	// Setting a deadline fails only on a closed connection, as the next read then does.
	_ = socket.SetDeadline(time.Now().Add(readHeaderTimeout))
	defer context.AfterFunc(requestCtx, func() { socket.Close() })()
	defer context.AfterFunc(idleCtx, func() { _ = socket.SetReadDeadline(time.Now()) })()
	// http.Server reports a failed handshake.
	if secure, ok := socket.(*tls.Conn); ok && (secure.HandshakeContext(requestCtx) != nil || secure.ConnectionState().NegotiatedProtocol == "h2") {
		return socket
	}
	c := &directConnection{Conn: socket, parser: newDirectParser(path), header: http.Header{}}
	buffer, remoteAddress := make([]byte, maxDirectRequestBytes), socket.RemoteAddr().String()
	for idleCtx.Err() == nil {
		byteCount, _ := socket.Read(buffer) // The next read repeats an error that came with data.
		if byteCount == 0 {
			break
		}
		request := c.parser.parseRequest(buffer[:byteCount])
		if request == nil {
			return &replayedConnection{halfCloser: socket.(halfCloser), unread: buffer[:byteCount]}
		}
		request.RemoteAddr = remoteAddress
		_ = socket.SetDeadline(time.Now().Add(idleTimeout))
		if c.serveRequest(handler, request.WithContext(requestCtx)) != nil {
			break
		}
	}
	return nil
}

func (c *directConnection) serveRequest(handler http.Handler, request *http.Request) error {
	if c.output == nil {
		c.output = bufio.NewWriter(c.Conn)
	}
	clear(c.header)
	c.hasSentHeader = false
	handler.ServeHTTP(c, request)
	c.WriteHeader(http.StatusOK)
	_, _ = c.output.WriteString("0\r\n\r\n") // Here and in WriteHeader, Flush returns the error.
	return c.output.Flush()
}

// SetReadDeadline ignores a handler's deadline for the body, which has been read.
func (*directConnection) SetReadDeadline(time.Time) error { return nil }

// Header implements http.ResponseWriter.
func (c *directConnection) Header() http.Header { return c.header }

// WriteHeader implements http.ResponseWriter.
func (c *directConnection) WriteHeader(status int) {
	if c.hasSentHeader {
		return
	}
	c.hasSentHeader = true
	fmt.Fprintf(c.output, "HTTP/1.1 %d %s\r\nTransfer-Encoding: chunked\r\n", status, http.StatusText(status))
	_ = c.header.Write(c.output)
	_, _ = c.output.WriteString("\r\n")
}

// Write implements http.ResponseWriter.
func (c *directConnection) Write(data []byte) (int, error) {
	c.WriteHeader(http.StatusOK)
	return httputil.NewChunkedWriter(c.output).Write(data)
}

// directParser recognizes direct requests.
type directParser struct {
	requestLine []byte
	input       bytes.Reader
	reader      bufio.Reader
}

func newDirectParser(path string) directParser {
	return directParser{requestLine: []byte("POST " + path + " HTTP/1.1\r\n")}
}

// parseRequest returns nil unless input is exactly one direct request. The request's body aliases input, and is
// valid until the next call.
func (p *directParser) parseRequest(input []byte) *http.Request {
	if !bytes.HasPrefix(input, p.requestLine) {
		return nil
	}
	p.input.Reset(input)
	p.reader.Reset(&p.input)
	request, err := http.ReadRequest(&p.reader)
	bodyBytes := p.reader.Buffered() + p.input.Len()
	if err != nil || request.ContentLength != int64(bodyBytes) || request.Close || request.Host == "" || request.Header["Expect"] != nil {
		return nil
	}
	if strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") { // A direct response has no trailers.
		return nil
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) { // A proxy may have taken "Transfer-Encoding :" for a framing header.
			return nil
		}
	}
	return request
}
