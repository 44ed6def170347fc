// Package unary calls unary procedures by the Connect protocol, with binary messages over HTTP/1.1.
//
// It exists for callers that make tens of thousands of calls a second. Unlike connect-go on http.Transport, it
// writes and reads on the caller's goroutine and does not copy proofs: see journal/verdict-reads.md. It never
// resends a request.
package unary

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	maxIdleCount = 1024
	// maxIdleTime is below the servers' idle timeout.
	maxIdleTime = 30 * time.Second
)

// Client calls one server, with one connection for each concurrent call. It is safe for concurrent use.
type Client struct {
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	address    string
	host       string
	pathPrefix string

	mutex sync.Mutex
	// idle holds each procedure's idle connections, the most recently used last. A replica serves a connection
	// faster as long as it carries only GetVerdict.
	idle map[string][]*connection
}

// NewClient returns a client of the server at baseURL. dialer supplies only its two dial functions.
func NewClient(baseURL *url.URL, dialer *http.Transport) *Client {
	client := &Client{
		dial:       dialer.DialContext,
		address:    net.JoinHostPort(baseURL.Hostname(), cmp.Or(baseURL.Port(), baseURL.Scheme)),
		idle:       map[string][]*connection{},
		host:       baseURL.Host,
		pathPrefix: strings.TrimSuffix(baseURL.EscapedPath(), "/"),
	}
	if baseURL.Scheme == "https" {
		client.dial = dialer.DialTLSContext
	}
	return client
}

// Call sends request to procedure and fills in response. The server's error is a *connect.Error; any other
// error means that there is no answer. The time to upload a large claim that the server has admitted is added to
// timeout.
func (c *Client) Call(ctx context.Context, procedure string, timeout time.Duration, request, response proto.Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	deadline := time.Now().Add(timeout)
	acquired, err := c.acquireConnection(ctx, procedure, deadline)
	if err != nil {
		return err
	}
	_ = acquired.SetDeadline(deadline) // It fails only on a closed connection, as the write then does.
	stopWatching := context.AfterFunc(ctx, func() { acquired.Close() })
	answer, err := acquired.exchange(procedure, timeout, request) //nolint:bodyclose // exchange has read and closed it.
	isOpen := stopWatching()
	if err != nil {
		acquired.Close()
		if isOpen {
			c.CloseIdle() // The server has probably exited, and each idle connection would fail a call.
		}
		return cmp.Or(ctx.Err(), err)
	}
	err = decodeResponse(answer, acquired.body.Bytes(), response)
	if !isOpen || answer.Close || !c.addIdle(procedure, acquired) {
		acquired.Close()
	}
	return err
}

// CloseIdle closes the idle connections.
func (c *Client) CloseIdle() {
	c.mutex.Lock()
	closing := slices.Concat(slices.Collect(maps.Values(c.idle))...)
	clear(c.idle)
	c.mutex.Unlock()
	for _, idle := range closing {
		idle.Close()
	}
}

func (c *Client) acquireConnection(ctx context.Context, procedure string, deadline time.Time) (*connection, error) {
	for idle := c.takeIdle(procedure); idle != nil; idle = c.takeIdle(procedure) {
		if time.Since(idle.idleSince) < maxIdleTime {
			return idle, nil
		}
		idle.Close()
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	dialed, err := c.dial(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	return newConnection(c, dialed), nil
}

// takeIdle removes and returns the most recently used idle connection, or returns nil.
func (c *Client) takeIdle(procedure string) (taken *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if idle := c.idle[procedure]; len(idle) > 0 {
		taken, c.idle[procedure] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	return taken
}

// addIdle keeps released for a later call, unless procedure has maxIdleCount idle connections.
func (c *Client) addIdle(procedure string, released *connection) bool {
	released.markIdle()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle[procedure]) == maxIdleCount {
		return false
	}
	c.idle[procedure] = append(c.idle[procedure], released)
	return true
}
