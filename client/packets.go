package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/wuyan-lending/bcr/internal/base/cork"
)

// This file sends a request in as few packets as it fits in. The measurements are in journal/fewer-packets.md.

// writeBufferBytes is the most that a connection writes at once.
const writeBufferBytes = 32 << 10

// joiningTransport sends a small body with its headers. net/http sends those ahead of any body that it does not know to be in memory.
type joiningTransport struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (t joiningTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	// A body that can be read again is in memory, so reading it does not block.
	if request.GetBody == nil || request.ContentLength <= 0 || request.ContentLength > writeBufferBytes {
		return t.Transport.RoundTrip(request)
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	if request.Body.Close(); err != nil {
		return nil, err
	}
	buffered := *request
	buffered.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	buffered.Body, _ = buffered.GetBody()
	return t.Transport.RoundTrip(&buffered)
}

// joinPackets makes each connection of dial a joiningConnection.
func joinPackets(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return joiningConnection{socket}, nil
	}
}

// joiningConnection is a TLS connection that does not end a packet with each record.
type joiningConnection struct{ net.Conn }

func (c joiningConnection) Write(data []byte) (count int, err error) {
	if len(data) <= cork.RecordBytes {
		return c.Conn.Write(data)
	}
	cork.JoinWrites(c.Conn, func() { count, err = c.Conn.Write(data) })
	return count, err
}

var copyBuffers = sync.Pool{New: func() any { return new([writeBufferBytes]byte) }}

// ReadFrom receives the rest of a large body of known length from net/http.
func (c joiningConnection) ReadFrom(body io.Reader) (count int64, err error) {
	buffer := copyBuffers.Get().(*[writeBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	cork.JoinWrites(c.Conn, func() { count, err = io.CopyBuffer(c.Conn, body, buffer[:]) })
	return count, err
}
