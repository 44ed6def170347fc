package httpserver

import (
	"net/http"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// streamLimiter bounds the HTTP/2 streams in progress. No budget covers a stream whose refusal, or the buffered end
// of whose response, is blocked by flow control, and each connection can have maxConcurrentStreams of them.
type streamLimiter struct {
	next http.Handler
	// From total streams on, a new one is reset if its host has fairShare. No other host is ever refused, so a refusal
	// need not stop the challenge clock.
	total, fairShare int

	mutex      sync.Mutex
	openCount  int
	hostCounts map[string]int
}

func limitStreams(next http.Handler, total, fairShare int) http.Handler {
	return &streamLimiter{next: next, total: total, fairShare: fairShare, hostCounts: map[string]int{}}
}

// ServeHTTP implements http.Handler.
func (l *streamLimiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor != 2 {
		l.next.ServeHTTP(writer, request)
		return
	}
	host := admission.GetHost(request.RemoteAddr)
	if !l.addStream(host) {
		panic(http.ErrAbortHandler) // Unlike a response, a reset is not subject to flow control.
	}
	defer l.removeStream(host)
	l.next.ServeHTTP(writer, request)
	// These calls fail only if the client has gone or stalled. net/http would buffer an open body during the flush.
	controller := http.NewResponseController(writer)
	_ = request.Body.Close()
	_ = controller.SetWriteDeadline(time.Now().Add(admission.StallTimeout))
	_ = controller.Flush()
}

func (l *streamLimiter) addStream(host string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount >= l.total && l.hostCounts[host] >= l.fairShare {
		return false
	}
	l.openCount++
	l.hostCounts[host]++
	return true
}

func (l *streamLimiter) removeStream(host string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openCount--
	if l.hostCounts[host]--; l.hostCounts[host] == 0 {
		delete(l.hostCounts, host)
	}
}
