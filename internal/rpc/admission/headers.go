package admission

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
)

const (
	// headerCapacityBytes bounds the parsed request headers of a listener, beyond freeHeaderBytes for each request.
	headerCapacityBytes, freeHeaderBytes = 128 * mib, 16 * kib
	// maxRefutationHeaderBytes keeps every valid refutation within freeHeaderBytes, because a refusal for lack of header memory
	// does not stop the challenge clock. The margin covers the delimiters of HTTP/1.1 and the fields that net/http removes.
	maxRefutationHeaderBytes = freeHeaderBytes - kib
	// A parsed header field takes headerFieldBytes besides its text, which can be 3 bytes.
	headerFieldBytes = 96
	// readAheadBytes is the size of the buffer through which net/http reads HTTP/1.1.
	readAheadBytes = 4 * kib

	http2Preface      = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	plaintextResponse = "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS.\n"
)

// headerListener makes each connection a headerConnection.
type headerListener struct{ net.Listener }

// Accept implements net.Listener.
func (l headerListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	carrier := socket
	if encrypted, ok := socket.(*tls.Conn); ok {
		carrier = encrypted.NetConn()
	}
	return &headerConnection{Conn: socket, carrier: carrier.(*connection)}, nil
}

// headerConnection charges the headers of an HTTP/1.1 request from their first byte, because net/http parses them before any
// handler runs. It must see the plaintext, so it hides TLS from net/http, which then recognizes HTTP/2 by its preface.
type headerConnection struct {
	net.Conn
	carrier *connection

	mutex sync.Mutex
	// prefix is the start of the connection, up to the length of http2Preface.
	prefix           string
	isReadingHeaders bool
	// headerBytes is the memory of the current request's headers. lastReadBytes is that of the latest read, if it were headers:
	// it may include the start of the next request.
	headerBytes, lastReadBytes int
	// memory is nil until headerBytes exceeds freeHeaderBytes, and then holds chargedBytes.
	memory       *lease
	chargedBytes int
}

// Read implements net.Conn.
func (c *headerConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if invalid, ok := errors.AsType[tls.RecordHeaderError](err); ok && invalid.Conn != nil {
		_, _ = io.WriteString(invalid.Conn, plaintextResponse) // These calls fail only if the client has gone.
		_ = invalid.Conn.Close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.prefix += string(buffer[:min(count, len(http2Preface)-len(c.prefix))]); c.prefix == http2Preface {
		return count, err
	}
	tail := buffer[max(0, count-readAheadBytes):count]
	if len(buffer) > 1 { // During a handler, net/http reads one byte to detect a close.
		c.lastReadBytes = measureHeaderText(tail)
	}
	if c.isReadingHeaders && !c.chargeHeaders(measureHeaderText(trimBody(tail))) {
		return 0, net.ErrClosed
	}
	return count, err
}

// measureHeaderText returns the memory of text once it is parsed as headers.
func measureHeaderText(text []byte) int {
	return len(text) + headerFieldBytes*bytes.Count(text, []byte{'\n'})
}

// trimBody returns text up to the empty line that ends a request's headers, if it has one. Otherwise a refutation with many line
// feeds in its body would need header memory. net/http skips empty lines before a request.
func trimBody(text []byte) []byte {
	headers, _, _ := bytes.Cut(bytes.TrimLeft(text, "\r\n"), []byte("\r\n\r\n"))
	return headers
}

// chargeHeaders adds byteCount to headerBytes, or else resets the connection. It requires c.mutex.
func (c *headerConnection) chargeHeaders(byteCount int) bool {
	c.headerBytes += byteCount
	unchargedBytes := c.headerBytes - freeHeaderBytes - c.chargedBytes
	if unchargedBytes <= 0 {
		return true
	}
	if c.memory == nil {
		c.memory = c.carrier.headerMemory.openLease(c.carrier.getPrincipal())
	}
	if !c.memory.extendAmount(unchargedBytes) {
		c.carrier.sendReset()
		return false
	}
	c.chargedBytes += unchargedBytes
	return true
}

// setState follows http.Server.ConnState. A request's headers stay charged until its connection is idle or closed.
func (c *headerConnection) setState(state http.ConnState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReadingHeaders = state == http.StateNew || state == http.StateIdle
	if state == http.StateActive {
		return
	}
	if c.memory != nil {
		c.memory.close()
	}
	c.memory, c.headerBytes, c.chargedBytes = nil, 0, 0
	if state == http.StateIdle {
		c.chargeHeaders(c.lastReadBytes)
	}
}

// CloseWrite lets net/http deliver a response before it closes a connection with an unread body.
func (c *headerConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// measureHeaders returns the memory of parsed headers.
func measureHeaders(header http.Header) (byteCount int) {
	for name, values := range header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	return byteCount
}
