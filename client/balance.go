package client

import (
	"math"
	"sync"
	"time"
)

// failurePenalty is how long calls avoid a replica after it has failed. It then gets one call for each failurePenalty
// until it answers.
const failurePenalty = 2 * time.Second

// balancer selects the replica of each attempt. It is safe for concurrent use.
type balancer struct {
	mutex    sync.Mutex
	replicas []replicaLoad
}

type replicaLoad struct {
	attemptCount int
	// avoidedUntil is zero unless the replica has failed since its last answer.
	avoidedUntil time.Time
}

// selectReplica returns a replica whose element of isExcluded is false or missing, and an avoided one only if there is no
// other. If balancesLoad, it is the one with the fewest attempts in flight. Ties go to the first from firstIndex on.
func (b *balancer) selectReplica(firstIndex int64, isExcluded []bool, balancesLoad bool) (selectedIndex int64, isAvoided bool) {
	const avoidedCost = math.MaxInt32 / 2
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	minCost := math.MaxInt
	for offset := range int64(len(b.replicas)) {
		index, cost := (firstIndex+offset)%int64(len(b.replicas)), 0
		if balancesLoad {
			cost = b.replicas[index].attemptCount
		}
		if now.Before(b.replicas[index].avoidedUntil) {
			cost += avoidedCost
		}
		if cost < minCost && (isExcluded == nil || !isExcluded[index]) {
			selectedIndex, minCost = index, cost
		}
	}
	if selected := &b.replicas[selectedIndex]; !selected.avoidedUntil.IsZero() && minCost < avoidedCost {
		selected.avoidedUntil = now.Add(failurePenalty)
	}
	return selectedIndex, minCost >= avoidedCost
}

func (b *balancer) startAttempt(index int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicas[index].attemptCount++
}

func (b *balancer) finishAttempt(index int64, hasSucceeded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.replicas[index].attemptCount--; hasSucceeded {
		b.replicas[index].avoidedUntil = time.Time{}
	}
}

func (b *balancer) recordFailure(index int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicas[index].avoidedUntil = time.Now().Add(failurePenalty)
}
