package unary

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// MaxConcurrentDials bounds the connections to one server that a client opens at once. A server that is slow to
	// accept them thus receives fewer, and not one for each call that is waiting.
	MaxConcurrentDials = 32
	maxIdleCount       = 1024
	// maxIdleTime is below the servers' idle timeout.
	maxIdleTime = 30 * time.Second
	// maxUnusedTime is below the servers' timeout for the header of a connection's first request.
	maxUnusedTime = 5 * time.Second
)

// pool holds connections to one server. It is safe for concurrent use.
type pool struct {
	// dial must have a timeout of its own.
	dial      func(context.Context) (*connection, error)
	dialSlots chan struct{}
	// handoffs passes a released connection to a waiting call.
	handoffs chan *connection

	mutex sync.Mutex
	idle  []*connection // The most recently used is last.
}

type dialResult struct {
	connection *connection
	err        error
}

func newPool(dial func(context.Context) (*connection, error)) *pool {
	return &pool{dial: dial, dialSlots: make(chan struct{}, MaxConcurrentDials), handoffs: make(chan *connection)}
}

// acquireConnection returns an idle connection, or else the first that is released or dialed. Its error is a
// *net.OpError of a dial.
func (p *pool) acquireConnection(ctx context.Context, timeout time.Duration) (*connection, error) {
	for idle := p.takeIdle(); idle != nil; idle = p.takeIdle() {
		if idleTime := time.Since(idle.idleSince); idleTime < maxUnusedTime || (idle.hasSentRequest && idleTime < maxIdleTime) {
			return idle, nil
		}
		idle.Close()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	acquired, err := p.waitForConnection(ctx)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Err: err}
	}
	return acquired, nil
}

// waitForConnection requires the caller to end ctx afterwards.
func (p *pool) waitForConnection(ctx context.Context) (*connection, error) {
	for dialSlots, results := p.dialSlots, make(chan dialResult); ; dialSlots = nil {
		select {
		case dialSlots <- struct{}{}:
			go p.runDial(ctx, results)
		case result := <-results:
			return result.connection, result.err
		case released := <-p.handoffs:
			return released, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// runDial completes a dial even if ctx ends first, so that its handshake serves a later call.
func (p *pool) runDial(ctx context.Context, results chan<- dialResult) {
	dialed, err := p.dial(context.WithoutCancel(ctx))
	<-p.dialSlots
	select {
	case results <- dialResult{dialed, err}:
	case <-ctx.Done():
		if err == nil {
			p.releaseConnection(dialed)
		}
	}
}

func (p *pool) releaseConnection(released *connection) {
	select {
	case p.handoffs <- released:
	default:
		if !p.addIdle(released) {
			released.Close()
		}
	}
}

// takeIdle removes and returns the most recently used idle connection, or returns nil.
func (p *pool) takeIdle() (taken *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		taken, p.idle = p.idle[last], p.idle[:last]
	}
	return taken
}

// addIdle keeps released for a later call, unless there are maxIdleCount idle connections.
func (p *pool) addIdle(released *connection) bool {
	released.markIdle()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleCount {
		return false
	}
	p.idle = append(p.idle, released)
	return true
}

func (p *pool) closeIdle() {
	p.mutex.Lock()
	closing := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, idle := range closing {
		idle.Close()
	}
}
