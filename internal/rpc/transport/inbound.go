package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const (
	maxCallsPerConnection = 1 << 15
	acceptRetryDelay      = 50 * time.Millisecond
)

type (
	// MessageHandler receives a message and owns its payload. It runs on the connection's reader, so it sees
	// the messages of one peer and lane in order, and delays that lane while it blocks.
	MessageHandler = func(from uint64, payload []byte)
	// CallHandler answers a call on a goroutine of its own. ctx ends with the connection. An error reaches
	// the caller as an *apierror.Error.
	CallHandler = func(ctx context.Context, from uint64, request []byte) ([]byte, error)
	// StreamHandler serves a stream, which is closed when it returns. An error is only logged.
	StreamHandler = func(ctx context.Context, from uint64, stream io.ReadWriter) error
)

// handlerTable maps method names to handlers. It is safe for concurrent use.
type handlerTable[Handler any] struct{ handlers sync.Map }

func (h *handlerTable[Handler]) findHandler(method string) (Handler, error) {
	value, _ := h.handlers.Load(method)
	handler, found := value.(Handler)
	if !found {
		return handler, apierror.New(apierror.Recovering, "the peer does not serve method %q yet", method)
	}
	return handler, nil
}

// laneHandlers are the handlers that one role of certificate reaches.
type laneHandlers struct {
	messages handlerTable[MessageHandler]
	calls    handlerTable[CallHandler]
}

// HandleMessage sets the handler of a method's messages. Until then they are dropped.
func (t *Transport) HandleMessage(method string, handler MessageHandler) {
	t.peerHandlers.messages.handlers.Store(method, handler)
}

// HandleCall sets the handler of a method's calls. Until then they fail with apierror.Recovering.
func (t *Transport) HandleCall(method string, handler CallHandler) {
	t.peerHandlers.calls.handlers.Store(method, handler)
}

// HandleMemberCall is like HandleCall, for a method that changes stored data. It refuses a replica that SetPeers does
// not name, because a certificate stays valid after its replica was removed.
func (t *Transport) HandleMemberCall(method string, handler CallHandler) {
	t.HandleCall(method, func(ctx context.Context, from uint64, request []byte) ([]byte, error) {
		if !t.isConfigured(from) {
			return nil, apierror.New(apierror.Unavailable, "replica %d does not know replica %d as a member", t.ID(), from)
		}
		return handler(ctx, from, request)
	})
}

// HandleReadCall is like HandleCall, for a method that returns stored data. It refuses a replica that fails the check of SetReaderCheck.
func (t *Transport) HandleReadCall(method string, handler CallHandler) {
	t.HandleCall(method, func(ctx context.Context, from uint64, request []byte) ([]byte, error) {
		if checkReader := t.readerCheck.Load(); checkReader != nil {
			if err := (*checkReader)(from); err != nil {
				return nil, err
			}
		}
		return handler(ctx, from, request)
	})
}

// SetReaderCheck sets the function that admits the callers of HandleReadCall. Until then every replica is admitted.
func (t *Transport) SetReaderCheck(checkReader func(peerID uint64) error) {
	t.readerCheck.Store(&checkReader)
}

// HandleGatewayCall sets the handler of a method that gateways may call. Its second argument is the gateway's id.
//
// A gateway has a Transport with a gateway identity and no Listener. It is not a peer of the replicas that it dials: it
// can open no stream, its messages are dropped, and it reaches no handler of HandleCall.
func (t *Transport) HandleGatewayCall(method string, handler CallHandler) {
	t.gatewayHandlers.calls.handlers.Store(method, handler)
}

// HandleStream sets the handler of a method's streams. Until then they fail with apierror.Recovering.
func (t *Transport) HandleStream(method string, handler StreamHandler) {
	t.streamHandlers.handlers.Store(method, handler)
}

// HandleDisconnect sets the function that is called when a peer closes or resets its lanes.Raft connection to
// this replica, which is the earliest sign of a crash. A timeout is not reported.
func (t *Transport) HandleDisconnect(handler func(peerID uint64)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.disconnectHandler = handler
}

func (t *Transport) reportDisconnect(peerID uint64) {
	t.mutex.RLock()
	handler := t.disconnectHandler
	t.mutex.RUnlock()
	if handler != nil {
		handler(peerID)
	}
}

func (t *Transport) acceptConnections() {
	for t.ctx.Err() == nil {
		plain, err := t.config.Listener.Accept()
		if err == nil {
			t.handshakes.addConnection(plain)
			t.goroutines.Go(func() {
				err := t.serveConnection(plain)
				t.config.Logger.Debug("inbound peer connection ended", "remote_address", plain.RemoteAddr(), "error", err)
			})
		} else if t.ctx.Err() == nil {
			t.config.Logger.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (t *Transport) serveConnection(plain net.Conn) error {
	defer plain.Close()
	defer context.AfterFunc(t.ctx, func() { plain.Close() })()
	socket, err := t.completeHandshake(t.ctx, plain, tls.Server, t.serverTLS)
	t.handshakes.removeConnection(plain)
	if err != nil {
		t.metrics.failedHandshakes.Inc()
		return err
	}
	opening, err := t.readOpening(socket)
	if err != nil {
		return err
	}
	certificate := socket.secure.ConnectionState().PeerCertificates[0]
	if gatewayID := pki.ParseGatewayID(certificate); gatewayID != 0 && opening.kind == frameOpenLane {
		return t.serveLane(&t.gatewayHandlers, gatewayID, false, socket)
	}
	from, err := pki.ParseReplicaID(certificate)
	switch {
	case err != nil:
		return err
	case opening.kind == frameOpenLane && from != t.ID():
		defer t.retainPeer(from, string(opening.payload))()
		return t.serveLane(&t.peerHandlers, from, opening.method == laneNames[lanes.Raft], socket)
	case opening.kind == frameOpenStream:
		return t.serveStream(from, opening.method, socket)
	default:
		return fmt.Errorf("replica %d opened a connection with a frame of kind %d", from, opening.kind)
	}
}

// readOpening returns the opening frame, or sends the refusal of the fingerprint that precedes it or of a gateway's authority.
func (t *Transport) readOpening(socket *secureSocket) (frame, error) {
	fingerprint, err := readFrame(socket)
	if err != nil {
		return frame{}, err
	}
	opening, err := readFrame(socket)
	if err != nil {
		return frame{}, err
	}
	refusal := t.checkGatewayAuthority(socket)
	if t.config.CheckFingerprint != nil {
		refusal = cmp.Or(t.config.CheckFingerprint(fingerprint.payload), refusal)
	}
	if refusal != nil {
		return frame{}, errors.Join(refusal, writeFrame(socket, encodeResult(0, nil, refusal)))
	}
	return opening, nil
}

func (t *Transport) serveStream(from uint64, method string, socket *secureSocket) error {
	handler, refusal := t.streamHandlers.findHandler(method)
	if err := writeFrame(socket, encodeResult(0, nil, refusal)); err != nil || refusal != nil {
		return err
	}
	socket.plain.idleTimeout = streamIdleTimeout
	if err := httpserver.RecoverPanic(func() error { return handler(t.ctx, from, socket) }); err != nil {
		t.config.Logger.Warn("peer stream failed", "peer_id", from, "method", method, "error", err)
	}
	return nil
}

func (t *Transport) serveLane(handlers *laneHandlers, from uint64, reportsDisconnect bool, socket *secureSocket) error {
	if err := writeFrame(socket, frame{kind: frameResponse}); err != nil {
		return err
	}
	lane := &inboundLane{handlers: handlers, from: from, connection: newConnection(socket)}
	lane.calls.SetLimit(maxCallsPerConnection)
	err := lane.connection.exchangeFrames(t.ctx, lane.dispatchFrame)
	if reportsDisconnect && t.ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.reportDisconnect(from)
	}
	if callErr := lane.calls.Wait(); callErr != nil {
		return callErr
	}
	return err
}

// inboundLane is the accepting end of a lane.
type inboundLane struct {
	handlers   *laneHandlers
	from       uint64
	connection *connection
	calls      errgroup.Group
}

func (l *inboundLane) dispatchFrame(ctx context.Context, incoming frame) error {
	switch incoming.kind {
	case frameMessage:
		if handler, err := l.handlers.messages.findHandler(incoming.method); err == nil {
			handler(l.from, incoming.payload)
		}
		return nil
	case frameRequest:
		if l.calls.TryGo(func() error { return l.answerCall(ctx, incoming) }) {
			return nil
		}
		refusal := apierror.New(apierror.Overloaded, "the peer has %d calls in progress", maxCallsPerConnection)
		return l.connection.enqueueFrame(encodeResult(incoming.callID, nil, refusal))
	default:
		return fmt.Errorf("unexpected frame of kind %d", incoming.kind)
	}
}

// answerCall closes the connection if it cannot queue the result, so that the caller never waits for it.
func (l *inboundLane) answerCall(ctx context.Context, request frame) error {
	var response []byte
	handler, err := l.handlers.calls.findHandler(request.method)
	if err == nil {
		err = httpserver.RecoverPanic(func() (err error) {
			response, err = handler(ctx, l.from, request.payload)
			return err
		})
	}
	if err := l.connection.enqueueFrame(encodeResult(request.callID, response, err)); err != nil {
		l.connection.socket.Close()
		return fmt.Errorf("answer method %q: %w", request.method, err)
	}
	return nil
}
