package bodysync

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// demotionPeriod is how long a peer is asked last after it failed to answer.
const demotionPeriod = time.Minute

// peerSelector directs fetches away from slow and stalled peers. Unlike hedging, it sends no body twice over a slow link.
// It is safe for concurrent use.
type peerSelector struct {
	mutex         sync.Mutex
	pendingCounts map[uint64]int
	failureTimes  map[uint64]time.Time
}

func newPeerSelector() *peerSelector {
	return &peerSelector{pendingCounts: map[uint64]int{}, failureTimes: map[uint64]time.Time{}}
}

// startFetch selects one of peerIDs: without a recent failure if possible, and then with the fewest pending fetches.
func (p *peerSelector) startFetch(peerIDs []uint64) (peerID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.failureTimes, func(_ uint64, failureTime time.Time) bool { return time.Since(failureTime) > demotionPeriod })
	peerID = slices.MinFunc(peerIDs, func(left, right uint64) int {
		return cmp.Or(p.failureTimes[left].Compare(p.failureTimes[right]), cmp.Compare(p.pendingCounts[left], p.pendingCounts[right]))
	})
	p.pendingCounts[peerID]++
	return peerID
}

// finishFetch must follow each startFetch.
func (p *peerSelector) finishFetch(peerID uint64, hasAnswered bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCounts[peerID]--
	if hasAnswered {
		delete(p.failureTimes, peerID)
	} else {
		p.failureTimes[peerID] = time.Now()
	}
}
