package client

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/endpoint"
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
	demotion     endpoint.Demotion
	// readLatency is that of the batches of reads, the last of which ended at sampleTime. A sequential caller has none.
	readLatency outlier.Mean
	sampleTime  atomic.Pointer[time.Time]
}

// selectReplica returns a replica whose element of isExcluded is false or missing, and an avoided one only if there is no
// other. If balancesLoad, it is the one with the fewest attempts in flight, unless that is slow. Ties go to the first from firstIndex on.
func (b *balancer) selectReplica(firstIndex int64, isExcluded []bool, balancesLoad bool) (selectedIndex int64, isAvoided bool) {
	now := time.Now()
	minRank := endpoint.Rank{FailureCost: math.MaxInt64}
	for offset := range int64(len(b.replicas)) {
		index := (firstIndex + offset) % int64(len(b.replicas))
		if rank := b.getRank(&b.replicas[index], now, balancesLoad); rank.Compare(minRank) < 0 && (isExcluded == nil || !isExcluded[index]) {
			selectedIndex, minRank = index, rank
		}
	}
	if minRank.FailureCost == 0 {
		b.replicas[selectedIndex].demotion.Renew(now, failurePenalty)
	}
	return selectedIndex, minRank.FailureCost > 0
}

func (b *balancer) getRank(replica *replicaLoad, now time.Time, balancesLoad bool) endpoint.Rank {
	rank := endpoint.Rank{FailureCost: min(int64(replica.demotion.GetRemaining(now)), 1)}
	if balancesLoad {
		if rank.Load = replica.attemptCount.Load(); b.isSlow(replica) {
			rank.Penalty = 1
		}
	}
	return rank
}

// isOverloaded reports whether the replica at index has over maxExcessCount more attempts in flight than one that has not failed, and is not slow.
func (b *balancer) isOverloaded(index int, maxExcessCount int64) bool {
	attemptCount := b.replicas[index].attemptCount.Load()
	for i := range b.replicas {
		if other := &b.replicas[i]; !other.demotion.HasFailure() && other.attemptCount.Load()+maxExcessCount < attemptCount && !b.isSlow(other) {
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
		if other := &b.replicas[i]; i != index && !other.demotion.HasFailure() {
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
		b.replicas[index].demotion.Clear()
	}
}

func (b *balancer) recordFailure(index int64) {
	b.replicas[index].demotion.Start(time.Now(), failurePenalty)
}
