package httpserver

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	// maxDecodedBytes bounds the wire size of the large bodies that are in decoded form at once. A filter of empty
	// clauses grows 64-fold when it is decoded.
	maxDecodedBytes = 2 << 20
	// encodingSizeFactor covers a response as Go values and in JSON, relative to its binary size.
	encodingSizeFactor = 3
	// A request's overhead covers a body and a response up to these sizes, so they never wait for large ones.
	smallBodyBytes     = 4 << 10
	smallResponseBytes = 64 << 10
	decodeQueueTimeout = time.Second
	evictionInterval   = 250 * time.Millisecond
)

var (
	errDecodeBudget   = apierror.New(apierror.Overloaded, "the server is at its memory limit for large requests of this kind")
	errResponseBudget = apierror.New(apierror.Overloaded, "the server is at its memory limit for large responses of this kind")
)

// Budget bounds the memory of one class of requests, from before the body is read until the client has received the
// response, and aborts the requests of stalled clients. A replica's API has its own classes in package server.
type Budget struct {
	gate *admission.Gate
	// decodedBytes is held from the decoding of a large body until the handler's first output.
	decodedBytes *semaphore.Weighted
	// decodeTurns has one worker, which waits for decodedBytes.
	decodeTurns *admission.Scheduler
	// maxResponseCharge is the charge of the gate from which large responses are refused.
	maxResponseCharge   int
	responseMutex       sync.Mutex
	requestCount        atomic.Int64
	isEvictionScheduled atomic.Bool
}

// NewBudget returns a budget of 256 MiB, for methods with large requests or responses.
func NewBudget(maxRequestBytes int) *Budget {
	return newBudget(admission.Limits{CapacityBytes: 256 << 20, OverheadBytes: 128 << 10, MaxRequestBytes: maxRequestBytes})
}

// NewSmallBudget returns a budget of 32 MiB, for methods with requests of at most 1 KiB and small responses.
func NewSmallBudget() *Budget {
	return newBudget(admission.Limits{CapacityBytes: 32 << 20, OverheadBytes: 16 << 10, MaxRequestBytes: 1 << 10})
}

func newBudget(limits admission.Limits) *Budget {
	return &Budget{
		gate:              admission.NewGate(limits),
		decodedBytes:      semaphore.NewWeighted(int64(max(maxDecodedBytes, limits.MaxRequestBytes))),
		decodeTurns:       admission.NewScheduler(1),
		maxResponseCharge: limits.CapacityBytes / 4 * 3,
	}
}

// WithBudget returns the options, in addition to WithDefaults, of a Connect handler that is passed to Budget.Wrap.
func WithBudget() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithInterceptors(connect.UnaryInterceptorFunc(chargeResponse)),
		connect.WithCompression("gzip", nil, nil), // A request must not expand after it is charged.
	)
}

// Wrap returns a handler that passes the admitted requests to next, and refuses the others with a Connect error.
func (b *Budget) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if refusal := b.serveRequest(next, writer, request); refusal != nil {
			WriteRefusal(writer, request, refusal)
		}
	})
}

// serveRequest returns an error only if it has written nothing.
func (b *Budget) serveRequest(next http.Handler, writer http.ResponseWriter, request *http.Request) error {
	b.requestCount.Add(1)
	defer b.requestCount.Add(-1)
	b.scheduleEviction()
	exchange, err := b.gate.Admit(writer, request)
	if err != nil {
		return err
	}
	defer exchange.Close()
	call := &admittedCall{Exchange: exchange, budget: b}
	if len(exchange.Body) > smallBodyBytes {
		call.decodedBytes = int64(len(exchange.Body))
		ctx, cancel := context.WithTimeout(request.Context(), decodeQueueTimeout)
		defer cancel()
		if b.decodeTurns.Run(request.RemoteAddr, func() error { return b.decodedBytes.Acquire(ctx, call.decodedBytes) }) != nil {
			return errDecodeBudget
		}
	}
	defer call.releaseMessages()
	admitted := request.WithContext(context.WithValue(request.Context(), admittedCallKey{}, call))
	admitted.Body = io.NopCloser(bytes.NewReader(exchange.Body))
	next.ServeHTTP(call, admitted)
	return nil
}

// scheduleEviction evicts stalled requests periodically while any request is in progress.
func (b *Budget) scheduleEviction() {
	if !b.isEvictionScheduled.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(evictionInterval, func() {
		b.gate.EvictStalled()
		b.isEvictionScheduled.Store(false)
		if b.requestCount.Load() > 0 {
			b.scheduleEviction()
		}
	})
}

type admittedCallKey struct{}

// admittedCall is the http.ResponseWriter of an admitted request, with the charges for its messages.
type admittedCall struct {
	*admission.Exchange
	budget        *Budget
	decodedBytes  int64
	responseBytes int
}

// Write implements http.ResponseWriter. Only the encoded response is still referenced, which the Exchange charges.
func (c *admittedCall) Write(data []byte) (int, error) {
	c.releaseMessages()
	return c.Exchange.Write(data)
}

func (c *admittedCall) releaseMessages() {
	c.budget.decodedBytes.Release(c.decodedBytes)
	_ = c.Reserve(-c.responseBytes) // Only an increase can fail.
	c.decodedBytes, c.responseBytes = 0, 0
}

// reserveResponse leaves the last quarter of the budget to requests with small responses.
func (c *admittedCall) reserveResponse(binaryBytes int) error {
	if binaryBytes <= smallResponseBytes {
		return nil
	}
	c.budget.responseMutex.Lock()
	defer c.budget.responseMutex.Unlock()
	if c.budget.gate.GetUsedBytes() >= c.budget.maxResponseCharge {
		return errResponseBudget
	}
	c.responseBytes = encodingSizeFactor * binaryBytes
	return c.Reserve(c.responseBytes)
}

// chargeResponse charges a response before Connect encodes it.
func chargeResponse(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, ctx.Value(admittedCallKey{}).(*admittedCall).reserveResponse(proto.Size(response.Any().(proto.Message)))
	}
}
