package admission

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	// largeBytes is the size above which a body or response waits for its principal's link.
	largeBytes = 64 * kib
	// maxTransitBytes fills a link of 200 MB/s with a round trip of 80 ms.
	maxTransitBytes = 16 * mib
	// Up to maxBacklogBytes of uploads that accept heartbeats wait for upload.MaxQueueTime.
	maxBacklogBytes   = 8 * maxTransitBytes
	heartbeatInterval = 200 * time.Millisecond
	// memoryPollInterval is how often such an upload asks for memory, once it has its turn on the link.
	memoryPollInterval = 10 * time.Millisecond
)

var errLinkBusy = apierror.New(apierror.Overloaded,
	"up to %d bytes of large messages are already in transit between this host and the server", maxTransitBytes)

// link bounds the large bodies that are in transit for one principal. More would not arrive sooner: they would fill its TCP
// memory and the queue of its network link, until its other requests time out.
type link struct{ uploads, uploadBacklog, downloads *semaphore.Weighted }

func (l *lease) getLink() *link {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.holder.link == nil {
		l.holder.link = &link{semaphore.NewWeighted(maxTransitBytes), semaphore.NewWeighted(maxBacklogBytes), semaphore.NewWeighted(maxTransitBytes)}
	}
	return l.holder.link
}

// awaitsContinue reports whether request has a large body that its client has yet to send. A client that does not wait for
// "100 Continue" is already sending, and on HTTP/2 its unread body would block the connection's other streams.
func awaitsContinue(request *http.Request) bool {
	return request.ContentLength > largeBytes && request.Header.Get("Expect") != ""
}

// waitToUpload holds back "100 Continue" until the body fits the principal's link, and acquireMemory has succeeded. Only an
// upload that accepts heartbeats waits for the latter. Unless waitToUpload fails, the caller must call release.
func (e *exchange) waitToUpload(request *http.Request, acquireMemory func() bool) (release func(), err error) {
	byteCount := request.ContentLength
	if !awaitsContinue(request) {
		if !acquireMemory() {
			return nil, errFull
		}
		return func() {}, nil
	}
	shared, timeout := e.memory.getLink(), queueTimeout
	// On HTTP/2, a body that is sent too early would stay in uncharged memory during the wait.
	sendsHeartbeats := request.Proto == "HTTP/1.1" && httpguts.HeaderValuesContainsToken(request.Header["Prefer"], upload.HeartbeatPreference) &&
		shared.uploadBacklog.TryAcquire(byteCount)
	if sendsHeartbeats {
		defer shared.uploadBacklog.Release(byteCount)
		timeout = upload.MaxQueueTime
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer time.AfterFunc(timeout, func() { cancel(errLinkBusy) }).Stop()
	acquired := make(chan error)
	go func() { acquired <- shared.acquireUpload(ctx, byteCount, acquireMemory, sendsHeartbeats) }()
	for heartbeats := time.Tick(heartbeatInterval); ; {
		select {
		case err := <-acquired:
			if err != nil {
				return nil, err
			}
			return func() { shared.uploads.Release(byteCount) }, nil
		case <-heartbeats:
			if err := e.gate.checkRequest(request); err != nil {
				cancel(err)
			} else if sendsHeartbeats { // If the write fails, net/http cancels the request's context.
				e.memory.setAbort(e.abortWrite, true)
				e.WriteHeader(http.StatusProcessing)
				e.memory.setAbort(nil, false)
			}
		}
	}
}

// acquireUpload takes byteCount of l.uploads, and then calls acquireMemory. With waitsForMemory it repeats that call, and
// keeps its part of the link meanwhile, so that the principal's newer uploads queue behind it.
func (l *link) acquireUpload(ctx context.Context, byteCount int64, acquireMemory func() bool, waitsForMemory bool) error {
	if l.uploads.Acquire(ctx, byteCount) != nil {
		return context.Cause(ctx)
	}
	for !acquireMemory() {
		if !waitsForMemory || wait.Sleep(ctx, memoryPollInterval) != nil {
			l.uploads.Release(byteCount)
			if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, errLinkBusy) {
				return cause
			}
			return errFull
		}
	}
	return nil
}

// waitToDownload waits until a response of byteCount bytes fits the principal's link.
func (e *exchange) waitToDownload(ctx context.Context, byteCount int) error {
	downloads, weight := e.memory.getLink().downloads, int64(min(byteCount, maxTransitBytes))
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if downloads.Acquire(ctx, weight) != nil {
		return errLinkBusy
	}
	// A download counts for a limited time, or slow readers behind one proxy would exclude its other clients.
	expiry := time.AfterFunc(stallTimeout, func() { downloads.Release(weight) })
	e.releaseDownload = func() {
		if expiry.Stop() {
			downloads.Release(weight)
		}
	}
	return nil
}
