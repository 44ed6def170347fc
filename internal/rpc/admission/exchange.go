package admission

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
)

// expiredDeadline makes pending and future I/O fail.
var expiredDeadline = time.Unix(1, 0)

// Exchange is an admitted request with its complete body. It is also the request's http.ResponseWriter, through
// which the Gate detects a client that stops reading. It belongs to the handler's goroutine.
type Exchange struct {
	http.ResponseWriter
	// Body is valid until Close.
	Body []byte

	gate    *Gate
	ticket  *ticket
	buffer  *[]byte
	workers *Scheduler
	// scheduler is set while the request holds one of its workers.
	scheduler *Scheduler
	// releaseDownload is set by WaitToRespond.
	releaseDownload func()
}

// Admit charges the request by its Content-Length, and only then reads its body. A body of unknown length is
// charged as it arrives. An error is a refusal. The caller must close the Exchange before its handler returns.
func (g *Gate) Admit(writer http.ResponseWriter, request *http.Request) (*Exchange, error) {
	if err := g.checkLength(request.ContentLength); err != nil {
		return nil, err
	}
	// A client that does not wait for "100 Continue" is already sending. On HTTP/2 its unread body would block the
	// connection's other streams.
	if request.ContentLength <= largeBytes || request.Header.Get("Expect") == "" {
		return g.receiveRequest(writer, request)
	}
	var sendHeartbeat func()
	// On HTTP/2, a body that is sent too early would stay in uncharged memory during the wait.
	if request.Proto == "HTTP/1.1" && httpguts.HeaderValuesContainsToken(request.Header["Prefer"], upload.HeartbeatPreference) {
		sendHeartbeat = func() { writeProcessing(writer) }
	}
	release, err := g.uploads.acquireBytes(request.Context(), GetHost(request.RemoteAddr), request.ContentLength, sendHeartbeat)
	defer release()
	if err != nil {
		return nil, err
	}
	return g.receiveRequest(writer, request)
}

// writeProcessing sends "102 Processing". If the write fails, net/http cancels the request's context.
func writeProcessing(writer http.ResponseWriter) {
	controller := http.NewResponseController(writer) // Its calls fail only if the connection is closed.
	_ = controller.SetWriteDeadline(time.Now().Add(StallTimeout))
	writer.WriteHeader(http.StatusProcessing)
	_ = controller.SetWriteDeadline(time.Time{})
}

func (g *Gate) receiveRequest(writer http.ResponseWriter, request *http.Request) (*Exchange, error) {
	// The spare byte lets the last read report io.EOF without a larger buffer.
	bufferBytes := roundBufferSize(int(request.ContentLength) + 1)
	admitted, err := g.admit(request.RemoteAddr, bufferBytes)
	if err != nil {
		return nil, err
	}
	exchange := &Exchange{ResponseWriter: writer, gate: g, ticket: admitted, buffer: getBuffer(bufferBytes)}
	err = exchange.readBody(request.Body)
	if evicted := g.unblock(admitted); evicted {
		err = errStalled
	}
	if err != nil {
		exchange.Close()
		return nil, err
	}
	return exchange, nil
}

func (g *Gate) checkLength(byteCount int64) error {
	if byteCount > int64(g.limits.MaxRequestBytes) {
		return apierror.New(apierror.LimitExceeded, "the request body exceeds the limit of %d bytes", g.limits.MaxRequestBytes)
	}
	return nil
}

func (e *Exchange) readBody(body io.Reader) error {
	for length, nextProgress := 0, 0; ; {
		if length >= nextProgress {
			e.gate.block(e.ticket, e.abortRead)
			nextProgress = length + progressBytes
		}
		if length == len(*e.buffer) {
			if err := e.doubleBuffer(); err != nil {
				return err
			}
		}
		count, readErr := body.Read((*e.buffer)[length:])
		length += count
		if err := e.gate.checkLength(int64(length)); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) {
			e.Body = (*e.buffer)[:length:length]
			return nil
		}
		if readErr != nil {
			return apierror.New(apierror.Unavailable, "read the request body: %v", readErr)
		}
	}
}

func (e *Exchange) doubleBuffer() error {
	if err := e.gate.grow(e.ticket, len(*e.buffer)); err != nil {
		return err
	}
	larger := getBuffer(2 * len(*e.buffer))
	copy(*larger, *e.buffer)
	putBuffer(e.buffer)
	e.buffer = larger
	return nil
}

// GetAddress returns the client's host:port.
func (e *Exchange) GetAddress() string { return e.ticket.address }

// AcquireWorker waits for a worker of scheduler, for work that cannot be passed to Scheduler.Run because it
// happens inside an RPC framework. The request holds the worker until ReleaseWorker, its first output or Close.
func (e *Exchange) AcquireWorker(scheduler *Scheduler) {
	scheduler.acquireWorker(e.ticket.address)
	e.scheduler = scheduler
}

// ReleaseWorker releases the worker that the request holds, if any.
func (e *Exchange) ReleaseWorker() {
	if e.scheduler != nil {
		e.scheduler.releaseWorker()
		e.scheduler = nil
	}
}

// Reserve charges byteCount more until Close, for building a large response. An error is a refusal.
func (e *Exchange) Reserve(byteCount int) error {
	if !e.gate.adjust(e.ticket, byteCount) {
		return errFull
	}
	return nil
}

// WaitToRespond waits until a response of byteCount bytes may be in transit to the client's host. An error is a
// refusal. Call it at most once.
func (e *Exchange) WaitToRespond(ctx context.Context, byteCount int) error {
	if byteCount <= largeBytes {
		return nil
	}
	release, err := e.gate.downloads.acquireBytes(ctx, GetHost(e.ticket.address), int64(byteCount), nil)
	// A download counts for a limited time, or slow readers behind one proxy would exclude its other clients.
	expiry := time.AfterFunc(StallTimeout, release)
	e.releaseDownload = func() {
		if expiry.Stop() {
			release()
		}
	}
	return err
}

// Write implements http.ResponseWriter. Large data is charged until the client has received it.
func (e *Exchange) Write(data []byte) (int, error) {
	e.ReleaseWorker()
	if len(data) > largeBytes {
		e.gate.adjust(e.ticket, len(data))
		defer e.gate.adjust(e.ticket, -len(data))
	}
	defer e.gate.unblock(e.ticket)
	written := 0
	for chunk := range slices.Chunk(data, progressBytes) {
		e.gate.block(e.ticket, e.abortWrite)
		count, err := e.ResponseWriter.Write(chunk)
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush implements http.Flusher. A failure surfaces in the next Write.
func (e *Exchange) Flush() {
	e.ReleaseWorker()
	e.gate.block(e.ticket, e.abortWrite)
	defer e.gate.unblock(e.ticket)
	_ = http.NewResponseController(e.ResponseWriter).Flush()
}

// Close returns the request's charge and recycles Body.
func (e *Exchange) Close() {
	e.ReleaseWorker()
	if e.releaseDownload != nil {
		e.releaseDownload()
	}
	e.gate.release(e.ticket)
	putBuffer(e.buffer)
}

// abortRead and abortWrite run on the evicting goroutine. They fail only if the connection is already closed.
func (e *Exchange) abortRead() {
	_ = http.NewResponseController(e.ResponseWriter).SetReadDeadline(expiredDeadline)
}

func (e *Exchange) abortWrite() {
	_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(expiredDeadline)
}
