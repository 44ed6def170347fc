package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/upload"
)

const (
	// maxHostUploadBytes fills a link of 200 MB/s with a round trip of 80 ms.
	maxHostUploadBytes = 16 << 20
	// uploadQueueTimeout is below the 1 s after which common clients send a body without "100 Continue".
	uploadQueueTimeout = 750 * time.Millisecond
	// A request that accepts heartbeats has upload.MaxQueueTime, if its host's backlog is within maxHostBacklogBytes.
	maxHostBacklogBytes = 128 << 20
	heartbeatInterval   = 500 * time.Millisecond
)

var errHostUploading = apierror.New(apierror.Overloaded, "this host is already uploading up to %d bytes to the server", maxHostUploadBytes)

// uploadQueues bounds the bodies that each host sends at once after "100 Continue". More would not arrive sooner:
// they would fill the host's TCP memory and the queue of its link, until its other requests time out.
// See journal/admission.md.
type uploadQueues struct {
	mutex sync.Mutex
	hosts map[string]*uploadQueue
}

type uploadQueue struct {
	bytes *semaphore.Weighted
	// backlogBytes is the size of the waiting and arriving bodies with upload.MaxQueueTime.
	backlogBytes *semaphore.Weighted
	// requestCount counts the waiting and the arriving bodies. uploadQueues.mutex guards it.
	requestCount int
}

// runUpload waits until host may send byteCount more bytes, in order of arrival, and then calls receive.
// sendHeartbeat is nil if the client accepts none. If ctx ends during the wait, the error is its cause.
func (q *uploadQueues) runUpload(ctx context.Context, host string, byteCount int64, sendHeartbeat func(), receive func() error) error {
	queue := q.joinQueue(host)
	defer q.leaveQueue(host)
	timeout := uploadQueueTimeout
	var heartbeats <-chan time.Time
	if sendHeartbeat != nil && queue.backlogBytes.TryAcquire(byteCount) {
		defer queue.backlogBytes.Release(byteCount)
		timeout, heartbeats = upload.MaxQueueTime, time.Tick(heartbeatInterval)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errHostUploading)
	defer cancel()
	acquired := make(chan error)
	go func() { acquired <- queue.bytes.Acquire(ctx, byteCount) }()
	for {
		select {
		case <-heartbeats:
			sendHeartbeat()
		case err := <-acquired:
			if err != nil {
				return context.Cause(ctx)
			}
			defer queue.bytes.Release(byteCount)
			return receive()
		}
	}
}

func (q *uploadQueues) joinQueue(host string) *uploadQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts[host] == nil {
		q.hosts[host] = &uploadQueue{bytes: semaphore.NewWeighted(maxHostUploadBytes), backlogBytes: semaphore.NewWeighted(maxHostBacklogBytes)}
	}
	q.hosts[host].requestCount++
	return q.hosts[host]
}

func (q *uploadQueues) leaveQueue(host string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts[host].requestCount--; q.hosts[host].requestCount == 0 {
		delete(q.hosts, host)
	}
}
