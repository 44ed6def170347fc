package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	// maxHostUploadBytes fills a link of 200 MB/s with a round trip of 80 ms.
	maxHostUploadBytes = 16 << 20
	// uploadQueueTimeout is below the 1 s after which common clients send a body without "100 Continue".
	uploadQueueTimeout = 750 * time.Millisecond
)

var errHostUploading = apierror.New(apierror.Overloaded, "this host is already uploading up to %d bytes to the server", maxHostUploadBytes)

// uploadQueues bounds the bodies that each host sends at once after "100 Continue". More would not arrive sooner:
// they would fill the host's TCP memory and the queue of its link, until its other requests time out.
type uploadQueues struct {
	mutex sync.Mutex
	hosts map[string]*uploadQueue
}

type uploadQueue struct {
	bytes *semaphore.Weighted
	// requestCount counts the waiting and the arriving bodies. uploadQueues.mutex guards it.
	requestCount int
}

// runUpload waits until host may send byteCount more bytes, in order of arrival, and then calls receive.
func (q *uploadQueues) runUpload(ctx context.Context, host string, byteCount int64, receive func() error) error {
	queue := q.joinQueue(host)
	defer q.leaveQueue(host)
	ctx, cancel := context.WithTimeout(ctx, uploadQueueTimeout)
	defer cancel()
	if queue.bytes.Acquire(ctx, byteCount) != nil {
		return errHostUploading
	}
	defer queue.bytes.Release(byteCount)
	return receive()
}

func (q *uploadQueues) joinQueue(host string) *uploadQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts[host] == nil {
		q.hosts[host] = &uploadQueue{bytes: semaphore.NewWeighted(maxHostUploadBytes)}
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
