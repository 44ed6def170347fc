package client

import (
	"context"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const uploadQueuePollInterval = 20 * time.Millisecond

// uploadQueue limits how many verdict streams send their request at once after a timeout. Requests that share a slow link would
// otherwise time out together, in every attempt. The zero value is ready to use.
type uploadQueue struct {
	mutex sync.Mutex
	// The limit on activeCount is 1 plus extraSlotCount, which is the number of quick uploads since the last timeout.
	activeCount, extraSlotCount int
	// openedCount is the number of uploads that got a response.
	openedCount uint64
}

// acquireSlot follows a timeout. stalledTime is the time of the wait. If isStarting, the stream has no verdict that could become
// outdated, so only the part since another upload got a response counts. It returns without a slot once stalledTime exceeds
// maxStalledTime, or when ctx ends.
func (q *uploadQueue) acquireSlot(ctx context.Context, maxStalledTime time.Duration, isStarting bool) (stalledTime time.Duration, hasSlot bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.extraSlotCount = 0; q.activeCount > q.extraSlotCount; {
		openedCount := q.openedCount
		q.mutex.Unlock()
		err := wait.Sleep(ctx, uploadQueuePollInterval)
		q.mutex.Lock()
		// Counting intervals instead of elapsed time excludes a pause of this process.
		if stalledTime += uploadQueuePollInterval; isStarting && q.openedCount != openedCount {
			stalledTime = 0
		}
		if err != nil || stalledTime > maxStalledTime {
			return stalledTime, false
		}
	}
	q.activeCount++
	return stalledTime, true
}

// releaseSlot ends an upload. isOpened reports that it got a response, and isQuick that the link can carry more uploads at once.
func (q *uploadQueue) releaseSlot(isOpened, isQuick bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	if isOpened {
		q.openedCount++
	}
	if isOpened && isQuick {
		q.extraSlotCount++
	}
}
