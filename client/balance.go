package client

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/outlier"
)

// failurePenalty is how long calls avoid a replica after it has failed. It then gets one call for each failurePenalty
// until it answers.
const failurePenalty = 2 * time.Second

// slowPenalty is how long balanced calls avoid a replica whose latency is an outlier, before it gets calls that measure it again.
const slowPenalty = time.Second

// balancer selects the replica of each attempt. It is safe for concurrent use. It has no lock, at which
// thousands of calls could wait between their selection and startAttempt, all for the same replica.
type balancer struct {
	replicas []replicaLoad
	// latencyLimit is the time.Duration above which a readLatency is an outlier.
	latencyLimit atomic.Int64
}

type replicaLoad struct {
	attemptCount atomic.Int64
	// avoidedUntil is nil unless the replica has failed since its last answer.
	avoidedUntil atomic.Pointer[time.Time]
	// readLatency is that of the batches of reads, the last of which ended at sampleTime. A sequential caller has none.
	readLatency outlier.Mean
	sampleTime  atomic.Pointer[time.Time]
}

// selectReplica returns a replica whose element of isExcluded is false or missing, and an avoided one only if there is no
// other. If balancesLoad, it is the one with the fewest attempts in flight, unless that is slow. Ties go to the first from firstIndex on.
func (b *balancer) selectReplica(firstIndex int64, isExcluded []bool, balancesLoad bool) (selectedIndex int64, isAvoided bool) {
	const avoidedCost, slowCost = math.MaxInt32 / 2, math.MaxInt32 / 4
	now := time.Now()
	minCost := math.MaxInt
	for offset := range int64(len(b.replicas)) {
		index, cost := (firstIndex+offset)%int64(len(b.replicas)), 0
		if balancesLoad {
			if cost = int(b.replicas[index].attemptCount.Load()); b.isSlow(&b.replicas[index]) {
				cost += slowCost
			}
		}
		if until := b.replicas[index].avoidedUntil.Load(); until != nil && now.Before(*until) {
			cost += avoidedCost
		}
		if cost < minCost && (isExcluded == nil || !isExcluded[index]) {
			selectedIndex, minCost = index, cost
		}
	}
	if until := b.replicas[selectedIndex].avoidedUntil.Load(); until != nil && minCost < avoidedCost {
		b.replicas[selectedIndex].avoidedUntil.CompareAndSwap(until, new(now.Add(failurePenalty)))
	}
	return selectedIndex, minCost >= avoidedCost
}

// isOverloaded reports whether the replica at index has over maxExcessCount more attempts in flight than one that has not failed, and is not slow.
func (b *balancer) isOverloaded(index int, maxExcessCount int64) bool {
	attemptCount := b.replicas[index].attemptCount.Load()
	for i := range b.replicas {
		if other := &b.replicas[i]; other.avoidedUntil.Load() == nil && other.attemptCount.Load()+maxExcessCount < attemptCount && !b.isSlow(other) {
			return true
		}
	}
	return false
}

func (b *balancer) isSlow(replica *replicaLoad) bool {
	return replica.readLatency.Get() > time.Duration(b.latencyLimit.Load()) && time.Since(*replica.sampleTime.Load()) < slowPenalty
}

// recordReadLatency takes the duration of a batch of reads that the replica at index has answered.
func (b *balancer) recordReadLatency(index int, latency time.Duration) {
	b.replicas[index].sampleTime.Store(new(time.Now()))
	b.replicas[index].readLatency.RecordSample(latency)
	means := []time.Duration{b.replicas[index].readLatency.Get()}
	for i := range b.replicas {
		if other := &b.replicas[i]; i != index && other.avoidedUntil.Load() == nil {
			means = append(means, other.readLatency.Get())
		}
	}
	b.latencyLimit.Store(int64(outlier.ComputeLimit(means)))
}

func (b *balancer) startAttempt(index int64) {
	b.replicas[index].attemptCount.Add(1)
}

func (b *balancer) finishAttempt(index int64, hasSucceeded bool) {
	if b.replicas[index].attemptCount.Add(-1); hasSucceeded {
		b.replicas[index].avoidedUntil.Store(nil)
	}
}

func (b *balancer) recordFailure(index int64) {
	b.replicas[index].avoidedUntil.Store(new(time.Now().Add(failurePenalty)))
}
