// Package transport carries messages, calls and byte streams between replicas over mutual TLS.
//
// A replica dials one connection for each lane to each peer, so traffic on one lane never queues behind
// another's. A stream, such as a snapshot, has a connection of its own. Both ends of a lane send heartbeats,
// so a silent partition is detected, and the lane redialed, without waiting for TCP's timeouts.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
)

// ErrNotSent marks a call that certainly did not reach the peer, so the caller may report a refusal. After any
// other error that is not the handler's, the peer may or may not have run the call.
var ErrNotSent = errors.New("request not sent")

// DialFunc opens a plain connection to a peer.
type DialFunc func(ctx context.Context, peerID uint64, address string) (net.Conn, error)

// DialTCP is the default DialFunc.
func DialTCP(ctx context.Context, _ uint64, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Config configures a Transport.
type Config struct {
	Identity *pki.PeerIdentity
	// Listener accepts plain connections. The Transport closes it. A gateway has none, and does not call Start.
	Listener net.Listener
	// Address is where peers that have not configured this replica can reach Listener.
	Address string
	// RulesVersion is that of the state machine. Peers of different versions do not connect, so a replica never
	// receives an entry that it would apply differently.
	RulesVersion uint32
	// Fingerprint is sent on each outbound connection. An error of the peer's CheckFingerprint, which is optional,
	// refuses the connection.
	Fingerprint      []byte
	CheckFingerprint func(peerFingerprint []byte) error
	// Dial, Logger and Metrics are optional.
	Dial    DialFunc
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// getProtocolName returns the ALPN identifier, which has the versions of the wire format and of the rules.
func (c *Config) getProtocolName() string { return fmt.Sprintf("bcr-peer/3.%d", c.RulesVersion) }

// Transport is a replica's endpoint. It is safe for concurrent use.
//
// Send and Call repeat nothing, and wait for no reconnection: a message arrives at most once, and only ErrNotSent shows that a
// call did not run. Close cancels ctx under mutex, so no peer starts goroutines after it has begun to wait for them.
type Transport struct {
	config     Config
	serverTLS  *tls.Config
	warnings   rate.Sometimes
	metrics    metrics
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	handshakes handshakeSet

	// authorities are those of config.Identity, newest first.
	authorities []*authority
	// acceptsOlderGateways is set by AcceptOlderGateways.
	acceptsOlderGateways atomic.Bool

	peerHandlers, gatewayHandlers laneHandlers
	streamHandlers                handlerTable[StreamHandler]
	readerCheck                   atomic.Pointer[func(peerID uint64) error]

	mutex             sync.RWMutex
	peers             map[uint64]*peer
	disconnectHandler func(peerID uint64)
}

// New returns a Transport without peers.
func New(config Config) *Transport {
	if config.Dial == nil {
		config.Dial = DialTCP
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	serverTLS := config.Identity.NewServerConfig()
	serverTLS.NextProtos = []string{config.getProtocolName()}
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		config:    config,
		serverTLS: serverTLS,
		warnings:  rate.Sometimes{Interval: time.Second},
		metrics:   newMetrics(config.Metrics),
		ctx:       ctx,
		cancel:    cancel,
		peers:     make(map[uint64]*peer),

		authorities: newAuthorities(config.Identity),
	}
}

// Start begins accepting connections.
func (t *Transport) Start() { t.goroutines.Go(t.acceptConnections) }

// Close ends all connections and waits for the running handlers.
func (t *Transport) Close() (err error) {
	t.mutex.Lock() // Excludes startPeer, which adds goroutines.
	t.cancel()
	t.mutex.Unlock()
	if t.config.Listener != nil {
		err = t.config.Listener.Close()
	}
	t.goroutines.Wait()
	return err
}

// ID returns this replica's id.
func (t *Transport) ID() uint64 { return t.config.Identity.ReplicaID }

// Send queues a message, whose payload is head followed by tail, without blocking. The caller must modify neither afterwards. It returns false if the lane is
// disconnected or full. Queued messages arrive in order, unless the connection fails.
func (t *Transport) Send(to uint64, lane lanes.Lane, method string, head, tail []byte) bool {
	established, message := t.findConnection(to, lane), frame{kind: frameMessage, method: method, payload: head, tail: tail}
	if established == nil || established.enqueueFrame(message) != nil {
		t.metrics.droppedMessages.Inc()
		return false
	}
	t.metrics.sentBytes[lane].Add(float64(message.getPayloadBytes()))
	return true
}

// Call sends a request, which the caller must not modify afterwards, and waits for the response. It fails at
// once with ErrNotSent if the lane is disconnected or full. An error of the handler is an *apierror.Error.
func (t *Transport) Call(ctx context.Context, to uint64, lane lanes.Lane, method string, request []byte) ([]byte, error) {
	laneLink := t.findLink(to, lane)
	if laneLink == nil {
		return nil, fmt.Errorf("call %s: %w: replica %d is not a peer", method, ErrNotSent, to)
	}
	return laneLink.callMethod(ctx, method, request)
}

// OpenStream connects to a peer's StreamHandler. The stream is closed when ctx ends, and a read or write fails
// after 30 s without progress. A failed handler also causes io.EOF, so the content needs its own end marker.
func (t *Transport) OpenStream(ctx context.Context, to uint64, method string) (io.ReadWriteCloser, error) {
	laneLink := t.findLink(to, lanes.Raft)
	if laneLink == nil {
		return nil, fmt.Errorf("open stream %s: replica %d is not a peer", method, to)
	}
	socket, err := t.connectPeer(ctx, to, laneLink.address, frame{kind: frameOpenStream, method: method})
	if err != nil {
		return nil, fmt.Errorf("open stream %s to replica %d: %w", method, to, err)
	}
	socket.plain.idleTimeout = streamIdleTimeout
	return &stream{secureSocket: socket, detach: context.AfterFunc(ctx, func() { socket.Close() })}, nil
}

// stream is a socket that is closed when a context ends.
type stream struct {
	*secureSocket
	detach func() bool
}

func (s *stream) Close() error {
	s.detach()
	return s.secureSocket.Close()
}

// connectPeer dials a peer and waits until it accepts the opening frame. In TLS 1.3 the client completes its
// handshake before the server has checked the client's certificate, so only that response shows success.
func (t *Transport) connectPeer(ctx context.Context, peerID uint64, address string, opening frame) (*secureSocket, error) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := t.config.Dial(dialCtx, peerID, address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	clientTLS := t.config.Identity.NewClientConfig(peerID)
	clientTLS.NextProtos = []string{t.config.getProtocolName()}
	socket, err := t.completeHandshake(ctx, plain, tls.Client, clientTLS)
	if err == nil {
		err = t.exchangeOpening(socket, opening)
	}
	if isMisconfiguration(err) {
		t.warnings.Do(func() {
			t.config.Logger.Warn("the peer has another genesis file, has an invalid certificate or runs an incompatible release",
				"peer_id", peerID, "address", address, "protocol", t.config.getProtocolName(), "error", err)
		})
	}
	if err != nil {
		plain.Close()
		return nil, err
	}
	return socket, nil
}

// isMisconfiguration reports whether a connection failed on the peer's certificate, on its TLS alert, or on the fingerprint.
func isMisconfiguration(err error) bool {
	_, isRejected := errors.AsType[*tls.CertificateVerificationError](err)
	operation, ok := errors.AsType[*net.OpError](err)
	return isRejected || ok && operation.Op == "remote error" || apierror.ReasonOf(err) == apierror.WrongRegistry
}

func (t *Transport) exchangeOpening(socket *secureSocket, opening frame) error {
	if err := writeFrame(socket, frame{kind: frameFingerprint, payload: t.config.Fingerprint}); err != nil {
		return err
	}
	if err := writeFrame(socket, opening); err != nil {
		return err
	}
	result, err := readFrame(socket)
	if err == nil {
		_, err = decodeResult(result)
	}
	return err
}
