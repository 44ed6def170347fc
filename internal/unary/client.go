// Package unary calls unary procedures by the Connect protocol, with binary messages over HTTP/1.1.
//
// It exists for callers that make tens of thousands of calls a second. Unlike connect-go on http.Transport, it
// writes and reads on the caller's goroutine and does not copy proofs: see journal/verdict-reads.md. It never
// resends a request.
package unary

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// Client calls one server, with one connection for each concurrent call. It is safe for concurrent use.
type Client struct {
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	address    string
	host       string
	pathPrefix string

	// pools maps each procedure to its *pool. A replica serves a connection faster as long as it carries only
	// GetVerdict.
	pools sync.Map
}

// NewClient returns a client of the server at baseURL. dialer supplies only its two dial functions, which must
// have a timeout.
func NewClient(baseURL *url.URL, dialer *http.Transport) *Client {
	client := &Client{
		dial:       dialer.DialContext,
		address:    net.JoinHostPort(baseURL.Hostname(), cmp.Or(baseURL.Port(), baseURL.Scheme)),
		host:       baseURL.Host,
		pathPrefix: strings.TrimSuffix(baseURL.EscapedPath(), "/"),
	}
	if baseURL.Scheme == "https" {
		client.dial = dialer.DialTLSContext
	}
	return client
}

// Call sends request to procedure and fills in response. The server's error is a *connect.Error; any other
// error means that there is no answer. timeout applies to the wait for a connection and again to its use, because a
// call that times out closes its connection. The time to upload a large claim that the server has admitted is added, and
// the progress of a large response restarts it.
func (c *Client) Call(ctx context.Context, procedure string, timeout time.Duration, request, response proto.Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	connections := c.getPool(procedure)
	acquired, err := connections.acquireConnection(ctx, timeout)
	if err != nil {
		return err
	}
	acquired.restartTimeout(timeout)
	stopWatching := context.AfterFunc(ctx, func() { acquired.Close() })
	answer, err := acquired.exchange(ctx, procedure, timeout, request) //nolint:bodyclose // exchange has read and closed it.
	isOpen := stopWatching()
	if err != nil {
		acquired.Close()
		if isOpen && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.CloseIdle() // The server has probably exited, and each idle connection would fail a call.
		}
		return cmp.Or(ctx.Err(), err)
	}
	err = decodeResponse(answer, acquired.body.Bytes(), response)
	if isOpen && !answer.Close {
		connections.releaseConnection(acquired)
	} else {
		acquired.Close()
	}
	return err
}

// CloseIdle closes the idle connections.
func (c *Client) CloseIdle() {
	for _, connections := range c.pools.Range {
		connections.(*pool).closeIdle()
	}
}

func (c *Client) getPool(procedure string) *pool {
	connections, exists := c.pools.Load(procedure)
	if !exists {
		connections, _ = c.pools.LoadOrStore(procedure, newPool(c.openConnection))
	}
	return connections.(*pool)
}

func (c *Client) openConnection(ctx context.Context) (*connection, error) {
	socket, err := c.dial(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: socket, client: c, reader: bufio.NewReader(socket)}, nil
}
