package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
)

var errDisconnected = errors.New("no connection")

// link is the dialing end of one lane to one peer. One goroutine runs maintainConnection.
type link struct {
	transport *Transport
	peerID    uint64
	address   string
	lane      lanes.Lane
	// redial ends the delay before the next connection attempt.
	redial chan struct{}
	// attempted is closed when the first connection attempt has succeeded or failed.
	attempted     chan struct{}
	markAttempted func()

	mutex        sync.Mutex
	connection   *connection // nil while disconnected
	lastCallID   uint64
	pendingCalls map[uint64]chan frame
}

func newLink(transport *Transport, peerID uint64, address string, lane lanes.Lane) *link {
	attempted := make(chan struct{})
	return &link{
		transport:     transport,
		peerID:        peerID,
		address:       address,
		lane:          lane,
		redial:        make(chan struct{}, 1),
		attempted:     attempted,
		markAttempted: sync.OnceFunc(func() { close(attempted) }),
		pendingCalls:  make(map[uint64]chan frame),
	}
}

func (l *link) maintainConnection(ctx context.Context) {
	opening := frame{kind: frameOpenLane, method: laneNames[l.lane], payload: []byte(l.transport.config.Address)}
	backoff := wait.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for {
		if socket, err := l.transport.connectPeer(ctx, l.peerID, l.address, opening); err == nil {
			l.serveConnection(ctx, newConnection(socket))
			backoff.Reset()
		}
		l.markAttempted()
		select {
		case <-ctx.Done():
			return
		case <-l.redial:
		case <-time.After(backoff.DrawDelay()):
		}
	}
}

// serveConnection uses established until it fails, and then fails the calls that it has not answered.
func (l *link) serveConnection(ctx context.Context, established *connection) {
	l.mutex.Lock()
	l.connection = established
	l.mutex.Unlock()
	l.markAttempted()
	l.transport.metrics.connectedLanes.Inc()
	defer l.transport.metrics.connectedLanes.Dec()

	err := established.exchangeFrames(ctx, func(_ context.Context, result frame) error {
		if results := l.removeCall(result.callID); results != nil {
			results <- result
		}
		return nil
	})
	if ctx.Err() == nil && l.lane == lanes.Raft {
		l.transport.config.Logger.Info("peer connection lost", "peer_id", l.peerID, "error", err)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection = nil
	for _, results := range l.pendingCalls {
		close(results)
	}
	clear(l.pendingCalls)
}

func (l *link) getConnection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection
}

func (l *link) callMethod(ctx context.Context, method string, request []byte) ([]byte, error) {
	select {
	case <-l.attempted:
	case <-ctx.Done():
	}
	results := make(chan frame, 1)
	callID, err := l.startCall(ctx, frame{kind: frameRequest, method: method, payload: request}, results)
	if err != nil {
		return nil, fmt.Errorf("call %s on replica %d: %w: %w", method, l.peerID, ErrNotSent, err)
	}
	l.transport.metrics.sentBytes[l.lane].Add(float64(len(request)))
	select {
	case result, answered := <-results:
		if !answered {
			return nil, fmt.Errorf("call %s on replica %d: connection lost before the response", method, l.peerID)
		}
		return decodeResult(result)
	case <-ctx.Done():
		l.removeCall(callID)
		return nil, fmt.Errorf("call %s on replica %d: %w", method, l.peerID, ctx.Err())
	}
}

func (l *link) startCall(ctx context.Context, request frame, results chan frame) (uint64, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil {
		return 0, errDisconnected
	}
	l.lastCallID++
	request.callID = l.lastCallID
	if err := l.connection.enqueueFrame(request); err != nil {
		return 0, err
	}
	l.pendingCalls[request.callID] = results
	return request.callID, nil
}

// removeCall returns the result channel of a pending call, or nil if the call has ended.
func (l *link) removeCall(callID uint64) chan frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	results := l.pendingCalls[callID]
	delete(l.pendingCalls, callID)
	return results
}
