package admission

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"
)

// listener admits connections to a resource. A host at its limit replaces its own oldest connection, because the new one
// may be a designated account's, which shows only in its first request.
type listener struct {
	net.Listener
	connections, headerMemory resource
}

// tlsListener serves TLS on the connections of bounded.
type tlsListener struct {
	net.Listener
	bounded *listener
}

// IsListenerShedding reports whether admitted, which must come from NewListener, recently refused a connection or an HTTP/2
// stream of a principal within its guaranteed share.
func IsListenerShedding(admitted net.Listener) bool {
	if encrypted, ok := admitted.(tlsListener); ok {
		admitted = encrypted.bounded
	}
	return admitted.(*listener).connections.isShedding()
}

// NewListener bounds the connections of socket and, unless config is nil, serves TLS with a bounded rate of handshakes.
func NewListener(socket net.Listener, config *tls.Config) net.Listener {
	bounded := &listener{Listener: socket, connections: newResource(maxConnections), headerMemory: newResource(headerCapacityBytes)}
	if config == nil {
		return bounded
	}
	config.GetConfigForClient = limitHandshakes(newPacer(handshakesPerProcessor*runtime.GOMAXPROCS(0), shareCount))
	return tlsListener{tls.NewListener(bounded, config), bounded}
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		slot := l.connections.openLease(getHost(socket.RemoteAddr().String()))
		accepted := &connection{Conn: socket, connections: l.connections, headerMemory: l.headerMemory, slot: slot}
		if slot.acquireAmount(1) || slot.replaceOldest() {
			slot.setAbort(accepted.sendReset, false)
			slot.setWaiting(true)
			return accepted, nil
		}
		accepted.sendReset()
		slot.close()
	}
}

// connection holds a lease until it is closed.
type connection struct {
	net.Conn
	connections, headerMemory resource

	mutex    sync.Mutex
	slot     *lease
	isClosed bool
	// handlerCount is the number of requests in a handler.
	handlerCount int
}

// sendReset tells a refusal from an orderly close. Its calls fail only if the connection is closed already.
func (c *connection) sendReset() {
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0)
	}
	_ = c.Conn.Close()
}

// CloseWrite lets net/http deliver a response before it closes a connection with an unread body.
func (c *connection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.isClosed = true
		c.slot.close()
	}
	return c.Conn.Close()
}

// assignTo moves an anonymous connection to the reserved capacity of account, if it fits.
func (c *connection) assignTo(account principal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.slot.holder.isDesignated {
		return
	}
	slot := c.connections.openLease(account)
	if slot.acquireAmount(1) {
		slot.setAbort(c.sendReset, false)
		c.slot, slot = slot, c.slot
	}
	slot.close()
}

// addHandlers adds delta to handlerCount. A connection without a handler waits for its client, whatever net/http does with it.
func (c *connection) addHandlers(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlerCount += delta
	c.slot.setWaiting(c.handlerCount == 0)
}

// setWaiting reports whether the handler of an HTTP/1.1 connection waits for the body of its request.
func (c *connection) setWaiting(isWaiting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slot.setWaiting(isWaiting)
}

func (c *connection) getPrincipal() principal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.slot.holder.principal
}

type (
	connectionKey struct{}
	// streamSlotKey holds the *lease that counts an HTTP/2 stream as a connection.
	streamSlotKey struct{}
)

// setAwaitingBody makes the connection or HTTP/2 stream of the request with ctx count as stalled from now on, so that a full
// listener can revoke it. abortRead ends the read of the body. If it is nil, the wait has ended.
func setAwaitingBody(ctx context.Context, abortRead func()) {
	if slot, ok := ctx.Value(streamSlotKey{}).(*lease); ok {
		slot.setAbort(abortRead, false)
		slot.setWaiting(abortRead != nil)
	} else if carrier, ok := ctx.Value(connectionKey{}).(*connection); ok {
		carrier.setWaiting(abortRead != nil)
	}
}

// ConfigureServer connects the requests of server to admitted, which must come from NewListener, and returns the listener
// to serve. server must accept unencrypted HTTP/2, as which it sees HTTP/2 over TLS too.
func ConfigureServer(server *http.Server, admitted net.Listener) net.Listener {
	server.Handler, server.DisableGeneralOptionsHandler = limitStreams(server.Handler), true
	// These timeouts bound the requests that net/http refuses without a handler. limitStreams clears them for all others.
	server.ReadTimeout, server.WriteTimeout = server.ReadHeaderTimeout+stallTimeout, stallTimeout
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, socket.(*headerConnection).carrier)
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) { socket.(*headerConnection).setState(state) }
	return headerListener{admitted}
}

// limitStreams counts each HTTP/2 stream as a connection. No class covers a stream whose refusal, or the buffered end of
// whose response, is blocked by flow control. It also sets the timeouts for what net/http reads and writes after the handler has returned.
func limitStreams(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == "PRI" { // net/http passes on an HTTP/2 preface within an HTTP/1.1 connection, with ProtoMajor 2.
			panic(http.ErrAbortHandler)
		}
		carrier := request.Context().Value(connectionKey{}).(*connection)
		carrier.addHandlers(1)
		defer carrier.addHandlers(-1)
		controller := http.NewResponseController(writer) // Its calls fail only if the client has gone or stalled.
		_ = controller.SetReadDeadline(time.Time{})
		_ = controller.SetWriteDeadline(time.Time{})
		if request.ProtoMajor != 2 {
			next.ServeHTTP(writer, request)
			if request.ContentLength != 0 { // net/http reads the rest of a small body.
				_ = controller.SetReadDeadline(time.Now().Add(stallTimeout))
			}
			_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout))
			return
		}
		slot := carrier.connections.openLease(carrier.getPrincipal())
		defer slot.close()
		if !slot.acquireStream() {
			panic(http.ErrAbortHandler) // Unlike a response, a reset is not subject to flow control.
		}
		if excessBytes := measureHeaders(request.Header) - freeHeaderBytes; excessBytes > 0 {
			memory := carrier.headerMemory.openLease(carrier.getPrincipal())
			defer memory.close()
			if !memory.extendAmount(excessBytes) {
				panic(http.ErrAbortHandler)
			}
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), streamSlotKey{}, slot)))
		// The abort runs under the pool's mutex, and the reset of one stream would wait for the connection's goroutine.
		slot.startFinalWait(carrier.sendReset)
		_ = request.Body.Close() // net/http would buffer an open body during the flush.
		_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout))
		_ = controller.Flush()
	})
}

// limitHandshakes returns a tls.Config.GetConfigForClient, which runs before any cryptography. Without it, clients that
// reconnect after a failure starve consensus: see journal/connections.md.
func limitHandshakes(handshakes pacer) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(context.Background(), queueTimeout)
		defer cancel()
		return nil, handshakes.waitForTokens(ctx, hello.Conn.RemoteAddr().String(), "", 1)
	}
}
