package admission

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/cork"
	"github.com/wuyan-lending/bcr/internal/base/upload"
)

// net/http sends a response of up to bufferedBytes, and its headers, with one write.
const bufferedBytes = 3 * kib

var (
	errFull    = apierror.New(apierror.Overloaded, "the server is at its admission limit for this kind of request")
	errStalled = apierror.New(apierror.Overloaded, "the request body arrived too slowly")

	// expiredDeadline makes pending and future I/O fail.
	expiredDeadline = time.Unix(1, 0)
)

// exchange is one request in a Gate. It is also the handler's http.ResponseWriter, through which the Gate detects a client
// that stops reading. It belongs to the request's goroutine.
type exchange struct {
	http.ResponseWriter
	gate      *Gate
	class     *class
	principal principal
	address   string
	procedure string
	ctx       context.Context
	// startTime is that of the request's first attempt, according to its client.
	startTime time.Time
	// carrier is nil unless the request has its connection to itself.
	carrier *connection

	memory *lease
	// skipsSlotQueue means that the principal was within its guaranteed share of memory, or that the request has queued.
	skipsSlotQueue bool
	// slotsMutex guards slots and slotCount: the first output of a multiplexed request can come from another goroutine.
	slotsMutex sync.Mutex
	buffer     *[]byte
	body       bytes.Reader
	payload    []byte
	// The request holds these until its first output. Each may be zero.
	slots         *scheduler
	slotCount     int
	worker        *scheduler
	reservedBytes int
	// abortStream is nil for a unary request. A stream never ends by itself, so it is always revocable.
	abortStream     func()
	releaseDownload func()
	// The calls of a multiplexed request update these from their own goroutines.
	runningCallCount, largeResultBytes atomic.Int64
}

// serveRequest calls next, or returns a refusal without having written a response.
func (e *exchange) serveRequest(request *http.Request, isStream bool, next http.Handler) error {
	if e.class.ignoresBody {
		request = e.discardBody(request)
	}
	if err := cmp.Or(e.gate.checkRequest(request), e.checkHeaderSize(request), e.checkLength(request.ContentLength)); err != nil {
		return err
	}
	e.principal, e.address, e.procedure = e.gate.identifyPrincipal(request), request.RemoteAddr, request.URL.Path
	e.startTime = time.Now().Add(-upload.ParseAge(request.Header))
	e.memory = e.class.memory.openLease(e.principal)
	defer e.close()
	e.skipsSlotQueue = !e.memory.exceedsShare()
	body, err := e.receiveBody(request)
	if err == nil && e.gate.config.SplitBody != nil {
		body, e.payload, err = e.gate.config.SplitBody(request, body)
	}
	if err != nil {
		return err
	}
	if err := e.acquireSlots(request.Context(), e.class, 1); err != nil {
		return err
	}
	ctx := e.bindContext(request.Context())
	if isStream {
		e.Header().Set("X-Accel-Buffering", "no") // By default nginx forwards a response only in full buffers.
	}
	if isStream && !e.class.isMultiplexed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		e.abortStream = func() { cancel(); e.abortRead(); e.abortWrite() }
		e.memory.setAbort(e.abortStream, false)
	}
	if err := e.waitToDecode(ctx, len(body)+len(request.URL.RawQuery)); err != nil { // A GET has its message in the query.
		return err
	}
	if request.Method == http.MethodGet {
		e.Header().Set("Cache-Control", "no-store") // A cached read would not be linearizable.
	}
	if e.ctx = ctx; request.ProtoMajor == 1 {
		e.carrier, _ = ctx.Value(connectionKey{}).(*connection)
	}
	admitted := request.WithContext(ctx)
	e.body.Reset(body)
	admitted.Body = io.NopCloser(&e.body)
	if e.class.isBidirectional {
		admitted.Body = http.MaxBytesReader(e.ResponseWriter, request.Body, int64(e.class.maxRequestBytes))
	}
	next.ServeHTTP(e, admitted)
	return nil
}

// discardBody returns a copy of request without a body, and keeps net/http from buffering the body or waiting for it.
func (e *exchange) discardBody(request *http.Request) *http.Request {
	// These calls fail only if the client has gone.
	if request.ProtoMajor == 2 {
		_ = request.Body.Close()
	} else if request.ContentLength != 0 {
		_ = http.NewResponseController(e.ResponseWriter).SetReadDeadline(time.Now().Add(stallTimeout))
		setAwaitingBody(request.Context(), e.abortRead) // net/http reads the body before it sends a large response.
	}
	stripped := *request
	stripped.Body, stripped.ContentLength = http.NoBody, 0
	return &stripped
}

// bindContext returns the context of the handler.
func (e *exchange) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, exchangeKey{}, e)
}

func (e *exchange) checkHeaderSize(request *http.Request) error {
	if e.class.maxHeaderBytes == 0 {
		return nil
	}
	if byteCount := len(request.Host) + len(request.RequestURI) + measureHeaders(request.Header); byteCount > e.class.maxHeaderBytes {
		return apierror.New(apierror.LimitExceeded, "the URL and headers take %d bytes, including %d for each field; the limit is %d",
			byteCount, headerFieldBytes, e.class.maxHeaderBytes)
	}
	return nil
}

func (e *exchange) checkLength(byteCount int64) error {
	if byteCount > int64(e.class.maxRequestBytes) {
		return apierror.New(apierror.LimitExceeded, "the request body exceeds the limit of %d bytes", e.class.maxRequestBytes)
	}
	return nil
}

// receiveBody charges the request by its Content-Length, and only then reads its body. A body of unknown length, or of a
// class with chargesOnArrival, is charged as it arrives.
func (e *exchange) receiveBody(request *http.Request) ([]byte, error) {
	// The spare byte lets the last read report io.EOF without a larger buffer.
	bufferBytes := roundBufferSize(int(request.ContentLength) + 1)
	if e.class.chargesOnArrival {
		bufferBytes = minBufferBytes
	}
	// HTTP/2 buffers a body that its client sends without "100 Continue", so such a request is charged while it waits.
	isChargedEarly := request.ProtoMajor == 2
	if isChargedEarly && !e.memory.acquireAmount(e.class.overheadBytes+bufferBytes) {
		return nil, errFull
	}
	// A large request is refused before its upload, or not at all. It holds no slot while it waits for its client.
	if awaitsContinue(request) {
		if err := e.acquireSlots(request.Context(), e.class, 1); err != nil {
			return nil, err
		}
		e.releaseSlots()
		e.skipsSlotQueue = true
	}
	releaseUpload, err := e.waitToUpload(request, func() bool {
		return isChargedEarly || e.memory.acquireAmount(e.class.overheadBytes+bufferBytes)
	})
	if err != nil {
		return nil, err
	}
	defer releaseUpload()
	if e.class.isBidirectional || e.class.ignoresBody {
		return nil, nil
	}
	e.buffer = getBuffer(bufferBytes)
	body, err := e.readBody(request.Context(), request.Body)
	if !e.memory.setAbort(nil, false) {
		// If the abort followed the last read, net/http has canceled the context of every later request on the connection.
		if request.ProtoMajor == 1 {
			e.Header().Set("Connection", "close")
		}
		return nil, errStalled
	}
	return body, err
}

func (e *exchange) readBody(ctx context.Context, body io.Reader) ([]byte, error) {
	defer setAwaitingBody(ctx, nil)
	for length, nextProgress := 0, 0; ; {
		if length >= nextProgress {
			e.memory.setAbort(e.abortRead, true)
			setAwaitingBody(ctx, e.abortRead)
			nextProgress = length + progressBytes
		}
		if length == len(*e.buffer) {
			if !e.memory.extendAmount(length) {
				return nil, errFull
			}
			larger := getBuffer(2 * length)
			copy(*larger, *e.buffer)
			putBuffer(e.buffer)
			e.buffer = larger
		}
		count, readErr := body.Read((*e.buffer)[length:])
		length += count
		if err := e.checkLength(int64(length)); err != nil {
			return nil, err
		}
		if errors.Is(readErr, io.EOF) {
			return (*e.buffer)[:length:length], nil
		}
		if readErr != nil {
			return nil, apierror.New(apierror.Unavailable, "read the request body: %v", readErr)
		}
	}
}

func (e *exchange) getWorkers(group workerGroup) *scheduler {
	if e.principal.isDesignated {
		return e.gate.reservedWorkers[group]
	}
	if isBusy := e.gate.config.IsBusy; group == bulkReadWorkers && isBusy != nil {
		workerCount := e.gate.workers[bulkWorkers].capacity // It never changes.
		if isBusy() {
			workerCount = (workerCount + busyBulkReadDivisor - 1) / busyBulkReadDivisor
		}
		e.gate.workers[group].setCapacity(workerCount)
	}
	return e.gate.workers[group]
}

// holdWorker takes a worker for decoding or encoding, which happen inside Connect.
func (e *exchange) holdWorker(ctx context.Context, group workerGroup) error {
	workers := e.getWorkers(group)
	err := e.waitForWorker(ctx, workers)
	if err == nil {
		e.worker = workers
	}
	return err
}

// waitForWorker takes one of workers. An error is a refusal.
func (e *exchange) waitForWorker(ctx context.Context, workers *scheduler) error {
	if !e.class.revokesQueued {
		return workers.acquireWorker(ctx, e.principal, e.address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.memory.setAbort(cancel, false)
	err := workers.acquireWorker(ctx, e.principal, e.address)
	if isValid := e.memory.setAbort(nil, false); isValid {
		return err
	}
	if err == nil {
		workers.addIdle(1)
	}
	return errFull
}

func (e *exchange) releaseWorker() {
	if e.worker != nil {
		e.worker.addIdle(1)
		e.worker = nil
	}
}

// finishProcessing releases what the request needed to build its response.
func (e *exchange) finishProcessing() {
	e.releaseWorker()
	e.releaseSlots()
	if e.reservedBytes > 0 && e.abortStream == nil { // A stream needs its reservation for its later messages.
		e.memory.chargeAmount(-e.reservedBytes)
	}
	e.reservedBytes = 0
}

// Write implements http.ResponseWriter. Large data is charged until the client has received it.
func (e *exchange) Write(data []byte) (written int, err error) {
	// Connect writes a unary response at once. A prefix of it may be a valid message, and a proxy that speaks HTTP/1.0
	// cannot detect a truncation without the length.
	isUnary := e.Header().Get("Content-Type") == "application/proto"
	if isUnary {
		e.Header().Set("Content-Length", strconv.Itoa(len(data)))
	}
	if len(data) > progressBytes {
		e.memory.chargeAmount(len(data))
		defer e.memory.chargeAmount(-len(data))
		if err := e.paceFeed(len(data)); err != nil {
			return 0, err
		}
	}
	e.finishProcessing()
	defer e.memory.setAbort(e.abortStream, false)
	if e.carrier == nil || len(data) <= bufferedBytes {
		return e.writeChunks(data)
	}
	cork.JoinWrites(e.carrier.Conn, func() {
		if written, err = e.writeChunks(data); err == nil && isUnary {
			err = http.NewResponseController(e.ResponseWriter).Flush()
		}
	})
	return written, err
}

func (e *exchange) writeChunks(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, progressBytes) {
		e.startWriteTimeout()
		count, err := e.ResponseWriter.Write(chunk)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush implements http.Flusher. A failure surfaces in the next Write.
func (e *exchange) Flush() {
	_ = e.paceFeed(largeBytes) // A message costs as much CPU time as these bytes. Only an ended stream fails.
	if e.class.isMultiplexed && e.runningCallCount.Load() == 0 {
		return // The last results and the end of the stream then share one system call.
	}
	e.finishProcessing()
	defer e.memory.setAbort(e.abortStream, false)
	e.startWriteTimeout()
	_ = http.NewResponseController(e.ResponseWriter).Flush()
}

// paceFeed waits until an anonymous feed may send byteCount bytes. Each subscriber multiplies what is written to the registry.
func (e *exchange) paceFeed(byteCount int) error {
	if e.class.limits != defaultStream || e.principal.isDesignated {
		return nil
	}
	return e.gate.feedBytes.waitForTokens(e.ctx, e.address, e.procedure, byteCount)
}

func (e *exchange) startWriteTimeout() {
	abort := e.abortStream
	if abort == nil {
		abort = e.abortWrite
	}
	e.memory.startWrite(abort)
}

func (e *exchange) close() {
	e.finishProcessing()
	if e.releaseDownload != nil {
		e.releaseDownload()
	}
	e.memory.close()
	if e.buffer != nil {
		putBuffer(e.buffer)
	}
}

// abortRead and abortWrite run on the revoking goroutine. They fail only if the connection is already closed.
func (e *exchange) abortRead() {
	_ = http.NewResponseController(e.ResponseWriter).SetReadDeadline(expiredDeadline)
}

func (e *exchange) abortWrite() {
	_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(expiredDeadline)
}
