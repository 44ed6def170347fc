// Package responselimit bounds what an untrusted server can make its caller request, or read into memory.
package responselimit

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path"
	"sync/atomic"

	"connectrpc.com/connect"
)

const (
	defaultMaxBytes = 1 << 20
	// maxErrorBytes is low because the JSON of an error can grow 60-fold when it is decoded.
	maxErrorBytes = 64 << 10
	// maxOpenBytes bounds what has been read of all the responses of one server that are still open.
	maxOpenBytes = 256 << 20
)

// RefuseRedirect is an http.Client.CheckRedirect that returns a redirect to the caller as the response.
func RefuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Client is a connect.HTTPClient for the unary calls to one server. It is safe for concurrent use.
type Client struct {
	next             connect.HTTPClient
	maxBytesByMethod map[string]int64
	openBytes        atomic.Int64
}

// NewClient returns a Client that fails a response past the limit for its method name, or past 1 MiB if none is given.
func NewClient(next connect.HTTPClient, maxBytesByMethod map[string]int64) *Client {
	return &Client{next: next, maxBytesByMethod: maxBytesByMethod}
}

// Do implements connect.HTTPClient.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	response, err := c.next.Do(request)
	if err != nil {
		return nil, err
	}
	body := &limitedBody{ReadCloser: response.Body, client: c, maxBytes: maxErrorBytes}
	if response.StatusCode == http.StatusOK {
		body.maxBytes = cmp.Or(c.maxBytesByMethod[path.Base(request.URL.Path)], defaultMaxBytes)
	}
	response.Body = body
	return response, nil
}

type limitedBody struct {
	io.ReadCloser
	client    *Client
	maxBytes  int64
	readBytes atomic.Int64
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	switch readBytes, openBytes := b.readBytes.Add(int64(count)), b.client.openBytes.Add(int64(count)); {
	case readBytes > b.maxBytes:
		return 0, fmt.Errorf("the response exceeds the limit of %d bytes", b.maxBytes)
	case openBytes > maxOpenBytes && readBytes > maxErrorBytes:
		return 0, fmt.Errorf("the unfinished responses of the server exceed the limit of %d bytes", maxOpenBytes)
	default:
		return count, err
	}
}

func (b *limitedBody) Close() error {
	b.client.openBytes.Add(-b.readBytes.Swap(0))
	return b.ReadCloser.Close()
}
