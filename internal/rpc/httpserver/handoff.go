package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// directListener passes each connection through serveDirect, and returns from Accept only those that need
// http.Server.
type directListener struct {
	net.Listener
	handoffs chan handoff
	// closed ends with Close, after which no connection starts another direct request.
	closed     <-chan struct{}
	markClosed func()
	abort      func()
	goroutines sync.WaitGroup
}

// handoff is a result of Accept.
type handoff struct {
	connection net.Conn
	err        error
}

// ServeWithDirectPath is Serve with less overhead for small requests to directPath, whose handler must be a
// unary procedure that does not rely on cancellation. listener must be a result of Listen.
func ServeWithDirectPath(ctx context.Context, listener net.Listener, handler http.Handler, directPath string) error {
	direct := newDirectListener(context.WithoutCancel(ctx), listener, directPath, allowAllOrigins(handler))
	defer direct.goroutines.Wait()
	return Serve(ctx, direct, handler)
}

func newDirectListener(ctx context.Context, listener net.Listener, path string, handler http.Handler) *directListener {
	requestCtx, abort := context.WithCancel(ctx)
	idleCtx, markClosed := context.WithCancel(ctx)
	l := &directListener{Listener: listener, handoffs: make(chan handoff), closed: idleCtx.Done(), markClosed: markClosed, abort: abort}
	l.goroutines.Go(func() {
		l.acceptConnections(func(socket net.Conn) net.Conn { return serveDirect(idleCtx, requestCtx, socket, path, handler) })
	})
	return l
}

func (l *directListener) acceptConnections(serve func(net.Conn) net.Conn) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			// http.Server backs off after a temporary error, and with it this loop.
			if !l.sendHandoff(handoff{err: err}) || errors.Is(err, net.ErrClosed) {
				return
			}
			continue
		}
		l.goroutines.Go(func() {
			remainder := serve(socket)
			if remainder == nil || socket.SetDeadline(time.Time{}) != nil || !l.sendHandoff(handoff{connection: remainder}) {
				socket.Close()
			}
		})
	}
}

// sendHandoff reports false if the listener is closed first.
func (l *directListener) sendHandoff(next handoff) bool {
	select {
	case l.handoffs <- next:
		return true
	case <-l.closed:
		return false
	}
}

// Accept implements net.Listener.
func (l *directListener) Accept() (net.Conn, error) {
	select {
	case next := <-l.handoffs:
		return next.connection, next.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. Direct requests in progress get drainTimeout to finish.
func (l *directListener) Close() error {
	l.markClosed()
	time.AfterFunc(drainTimeout, l.abort)
	return l.Listener.Close()
}

// halfCloser is a TCP or TLS connection. http.Server uses CloseWrite to deliver a response before a reset.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// replayedConnection is a connection whose reads start with bytes that serveDirect has read.
type replayedConnection struct {
	halfCloser
	unread []byte
}

// Read implements net.Conn.
func (c *replayedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil // Frees the buffer.
		return c.halfCloser.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}
