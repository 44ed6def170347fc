package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	// maxHostUploadBytes fills a link of 200 MB/s with a round trip of 80 ms.
	maxHostUploadBytes = 16 << 20
	// maxHostBacklogBytes is what a replica's default budget admits of arriving bodies.
	maxHostBacklogBytes = 128 << 20
	// uploadQueueTimeout is below the 1 s after which common clients send a body without "100 Continue".
	uploadQueueTimeout = 750 * time.Millisecond
)

var errHostUploading = apierror.New(apierror.Overloaded,
	"this host started more than %d bytes of uploads at once, which its link does not deliver in time", maxHostBacklogBytes)

// uploadQueues bounds the bodies that each host sends at once after "100 Continue". More would not arrive sooner:
// they would fill the host's TCP memory and the queue of its link, until its other requests time out.
//
// A slow link alone is no overload, so a host that bounds its own backlog is only delayed. See journal/admission.md.
type uploadQueues struct {
	mutex sync.Mutex
	hosts map[string]*uploadQueue
}

type uploadQueue struct {
	bytes *semaphore.Weighted
	// backlogBytes is the size of the waiting and the arriving bodies. uploadQueues.mutex guards it.
	backlogBytes int64
	// hasOverflowed stays set until the queue is empty, because refusals alone keep the backlog below its limit.
	hasOverflowed atomic.Bool
}

// runUpload waits until host may send byteCount more bytes, in order of arrival, and then calls receive. After
// uploadQueueTimeout it calls receive anyway, unless the host has exceeded maxHostBacklogBytes. byteCount is positive.
func (q *uploadQueues) runUpload(ctx context.Context, host string, byteCount int64, receive func() error) error {
	queue := q.addBacklog(host, byteCount)
	defer q.addBacklog(host, -byteCount)
	waitCtx, cancel := context.WithTimeout(ctx, uploadQueueTimeout)
	defer cancel()
	if queue.bytes.Acquire(waitCtx, byteCount) == nil {
		defer queue.bytes.Release(byteCount)
	} else if ctx.Err() != nil || queue.hasOverflowed.Load() {
		return errHostUploading
	}
	return receive()
}

// addBacklog adds byteCount, which may be negative, to the backlog of host. A queue exists while it has a backlog.
func (q *uploadQueues) addBacklog(host string, byteCount int64) *uploadQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.hosts[host]
	if queue == nil {
		queue = &uploadQueue{bytes: semaphore.NewWeighted(maxHostUploadBytes)}
		q.hosts[host] = queue
	}
	if queue.backlogBytes += byteCount; queue.backlogBytes > maxHostBacklogBytes {
		queue.hasOverflowed.Store(true)
	} else if queue.backlogBytes == 0 {
		delete(q.hosts, host)
	}
	return queue
}
