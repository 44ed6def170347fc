package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
)

const (
	// maxHostTransitBytes fills a link of 200 MB/s with a round trip of 80 ms.
	maxHostTransitBytes = 16 << 20
	// transferQueueTimeout is below the 1 s after which common clients send a body without "100 Continue".
	transferQueueTimeout = 750 * time.Millisecond
	// A request that accepts heartbeats has upload.MaxQueueTime, if its host's backlog is within maxHostBacklogBytes.
	maxHostBacklogBytes = 128 << 20
	heartbeatInterval   = 500 * time.Millisecond
)

var errHostTransferring = apierror.New(apierror.Overloaded,
	"up to %d bytes of large messages are already in transit between this host and the server", maxHostTransitBytes)

// transferQueues bounds the large bodies that are in transit for each host, in one direction. More would not arrive
// sooner: they would fill the host's TCP memory and the queue of its link, until its other requests time out.
// See journal/admission.md.
type transferQueues struct {
	mutex sync.Mutex
	hosts map[string]*transferQueue
}

type transferQueue struct {
	bytes *semaphore.Weighted
	// backlogBytes is the size of the waiting and arriving bodies with upload.MaxQueueTime.
	backlogBytes *semaphore.Weighted
	// requestCount counts the bodies that wait or are in transit. transferQueues.mutex guards it.
	requestCount int
}

// acquireBytes waits until byteCount more bytes may be in transit for host, in order of arrival. sendHeartbeat is nil if
// the client accepts none. If ctx ends during the wait, the error is its cause. The caller must call release, also
// after an error.
func (q *transferQueues) acquireBytes(ctx context.Context, host string, byteCount int64, sendHeartbeat func()) (release func(), err error) {
	byteCount = min(byteCount, maxHostTransitBytes)
	queue, timeout := q.joinQueue(host), transferQueueTimeout
	var heldBytes, heldBacklogBytes int64
	release = func() {
		queue.backlogBytes.Release(heldBacklogBytes)
		queue.bytes.Release(heldBytes)
		q.leaveQueue(host)
	}
	var heartbeats <-chan time.Time
	if sendHeartbeat != nil && queue.backlogBytes.TryAcquire(byteCount) {
		heldBacklogBytes, timeout, heartbeats = byteCount, upload.MaxQueueTime, time.Tick(heartbeatInterval)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errHostTransferring)
	defer cancel()
	acquired := make(chan error)
	go func() { acquired <- queue.bytes.Acquire(ctx, byteCount) }()
	for {
		select {
		case <-heartbeats:
			sendHeartbeat()
		case err := <-acquired:
			if err != nil {
				return release, context.Cause(ctx)
			}
			heldBytes = byteCount
			return release, nil
		}
	}
}

func (q *transferQueues) joinQueue(host string) *transferQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts[host] == nil {
		q.hosts[host] = &transferQueue{bytes: semaphore.NewWeighted(maxHostTransitBytes), backlogBytes: semaphore.NewWeighted(maxHostBacklogBytes)}
	}
	q.hosts[host].requestCount++
	return q.hosts[host]
}

func (q *transferQueues) leaveQueue(host string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts[host].requestCount--; q.hosts[host].requestCount == 0 {
		delete(q.hosts, host)
	}
}
