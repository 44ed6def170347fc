// Package memnet is a network in memory, on which testing/synctest can advance time.
package memnet

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// latency makes time pass while clients send requests in a loop.
	latency = time.Millisecond
	// Each direction of a connection buffers bufferBytes, in up to maxSegments writes of up to segmentBytes.
	bufferBytes, segmentBytes, maxSegments = 1 << 20, 32 << 10, 2048
)

// Network connects clients on 127.0.0.1 to listeners. Its zero value is ready for use.
type Network struct {
	listeners sync.Map
	portCount atomic.Uint32
}

type listener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

// Listen opens a listener at a numeric host:port.
func (n *Network) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	opened := &listener{address: net.TCPAddrFromAddrPort(parsed), connections: make(chan net.Conn)}
	opened.ctx, opened.cancel = context.WithCancel(context.Background())
	n.listeners.Store(address, opened)
	return opened, nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error { l.cancel(); return nil }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.connections:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// DialContext has the signature of net.Dialer.DialContext.
func (n *Network) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	if stored, ok := n.listeners.Load(address); ok {
		target := stored.(*listener)
		dialed := &connection{localAddress: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.portCount.Add(1))}, remoteAddress: target.address}
		accepted := &connection{localAddress: target.address, remoteAddress: dialed.localAddress}
		accepted.reader, dialed.writer = openBufferedPipe()
		dialed.reader, accepted.writer = openBufferedPipe()
		select {
		case target.connections <- accepted:
			return dialed, nil
		case <-target.ctx.Done():
			dialed.Close()
			accepted.Close()
		}
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

// openBufferedPipe returns the ends of one direction of a connection.
func openBufferedPipe() (reader, writer net.Conn) {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	writer, input := net.Pipe()
	output, reader := net.Pipe()
	segments, space := make(chan segment, maxSegments), semaphore.NewWeighted(bufferBytes)
	go func() {
		defer close(segments)
		buffer := make([]byte, segmentBytes)
		for length, err := input.Read(buffer); err == nil; length, err = input.Read(buffer) {
			_ = space.Acquire(context.Background(), int64(length)) // Only an ended context fails.
			segments <- segment{bytes.Clone(buffer[:length]), time.Now().Add(latency)}
		}
	}()
	go func() {
		defer output.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivalTime))
			if _, err := output.Write(next.data); err != nil {
				input.Close()
			}
			space.Release(int64(len(next.data)))
		}
	}()
	return reader, writer
}

type connection struct {
	reader, writer              net.Conn
	localAddress, remoteAddress net.Addr
}

func (c *connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
func (c *connection) Write(data []byte) (int, error)  { return c.writer.Write(data) }
func (c *connection) CloseWrite() error               { return c.writer.Close() }
func (c *connection) Close() error                    { return errors.Join(c.reader.Close(), c.writer.Close()) }
func (c *connection) LocalAddr() net.Addr             { return c.localAddress }
func (c *connection) RemoteAddr() net.Addr            { return c.remoteAddress }
func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.reader.SetReadDeadline(deadline)
}
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.writer.SetWriteDeadline(deadline)
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
