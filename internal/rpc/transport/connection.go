package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// heartbeatTimeout is the time without data after which a peer counts as unresponsive.
	heartbeatTimeout = 800 * time.Millisecond
	// laneIdleTimeout is the time without progress after which a lane connection counts as failed.
	laneIdleTimeout   = 2 * time.Second
	streamIdleTimeout = 30 * time.Second
	maxQueuedBytes    = 64 << 20
	maxQueuedFrames   = 1 << 16
	bufferBytes       = 64 << 10
)

var errQueueFull = errors.New("the send queue is full")

// connection is one end of a lane. Any goroutine may queue frames. One goroutine writes them, as many for
// each flush as are queued, and one reads.
type connection struct {
	socket *secureSocket
	wake   chan struct{}

	mutex       sync.Mutex
	queue       []frame
	queuedBytes int
	closed      bool
}

func newConnection(socket *secureSocket) *connection {
	return &connection{socket: socket, wake: make(chan struct{}, 1)}
}

// enqueueFrame never blocks. After an error the frame is certainly not sent.
func (c *connection) enqueueFrame(outgoing frame) error {
	if err := outgoing.checkLimits(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	if c.queuedBytes >= maxQueuedBytes || len(c.queue) >= maxQueuedFrames {
		return errQueueFull
	}
	c.queue = append(c.queue, outgoing)
	c.queuedBytes += outgoing.getPayloadBytes()
	setSignal(c.wake)
	return nil
}

// exchangeFrames passes each incoming frame to handle, in order, until ctx ends or the connection fails. The context
// that handle receives ends with the connection.
func (c *connection) exchangeFrames(ctx context.Context, handle func(context.Context, frame) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.writeFrames(ctx) })
	group.Go(func() error { return c.readFrames(ctx, handle) })
	<-ctx.Done()
	c.mutex.Lock()
	c.closed, c.queue = true, nil
	c.mutex.Unlock()
	c.socket.Close()
	return group.Wait()
}

func (c *connection) readFrames(ctx context.Context, handle func(context.Context, frame) error) error {
	for {
		incoming, err := readFrame(c.socket)
		if err == nil && incoming.kind != frameHeartbeat {
			err = handle(ctx, incoming)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) writeFrames(ctx context.Context) error {
	writer := bufio.NewWriterSize(c.socket, bufferBytes)
	heartbeats := time.NewTimer(getHeartbeatDelay())
	var batch []frame
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-heartbeats.C:
			heartbeats.Reset(getHeartbeatDelay())
			batch = append(batch, frame{kind: frameHeartbeat})
		case <-c.wake:
			c.mutex.Lock()
			batch, c.queue, c.queuedBytes = c.queue, batch, 0
			c.mutex.Unlock()
		}
		for _, outgoing := range batch {
			if err := writeFrame(writer, outgoing); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		clear(batch)
		batch = batch[:0]
	}
}

// getHeartbeatDelay aligns the heartbeats of all connections, so that an idle process wakes up once for them.
func getHeartbeatDelay() time.Duration {
	return heartbeatInterval - time.Duration(time.Now().UnixNano())%heartbeatInterval
}

// setSignal sets a signal channel of capacity 1 without blocking.
func setSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
