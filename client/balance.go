package client

import (
	"math"
	"sync"
	"time"
)

const (
	// minBalancedCount attempts in progress keep one replica busy, so further calls start at the others.
	minBalancedCount = 128
	// failurePenalty is how long after a failed attempt a replica gets none of those calls.
	failurePenalty = 10 * time.Second
)

// balancer spreads the calls of a busy client over the replicas. It is safe for concurrent use.
type balancer struct {
	mutex    sync.Mutex
	replicas []replicaLoad
}

type replicaLoad struct {
	attemptCount    int
	lastFailureTime time.Time
}

// selectReplica returns the first replica from currentIndex on that is not busy, or else the least busy one.
func (b *balancer) selectReplica(currentIndex int64) (selectedIndex int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	minCount := math.MaxInt
	for offset := 0; offset < len(b.replicas) && minCount >= minBalancedCount; offset++ {
		index := (currentIndex + int64(offset)) % int64(len(b.replicas))
		if load := b.replicas[index]; load.attemptCount < minCount && (offset == 0 || time.Since(load.lastFailureTime) > failurePenalty) {
			selectedIndex, minCount = index, load.attemptCount
		}
	}
	return selectedIndex
}

func (b *balancer) startAttempt(index int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicas[index].attemptCount++
}

func (b *balancer) finishAttempt(index int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicas[index].attemptCount--
}

func (b *balancer) recordFailure(index int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicas[index].lastFailureTime = time.Now()
}
