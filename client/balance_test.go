package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/encoding/multiplexcodec"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startAttempts returns how many of count balanced attempts each replica gets.
func (b *balancer) startAttempts(count int) []int {
	attemptCounts := make([]int, len(b.replicas))
	for range count {
		index, _ := b.selectReplica(1, nil, true)
		b.startAttempt(index)
		attemptCounts[index]++
	}
	return attemptCounts
}

func TestCallsGoToTheReplicaWithTheFewestAttemptsInFlight(t *testing.T) {
	load := balancer{replicas: make([]replicaLoad, 3)}
	require.Equal(t, []int{0, 1, 0}, load.startAttempts(1))
	require.Equal(t, []int{10, 9, 10}, load.startAttempts(29))
	for range 5 {
		load.finishAttempt(2, true)
	}
	require.Equal(t, []int{0, 0, 5}, load.startAttempts(5))
}

func TestFailedReplicaGetsOneCallForEachPenaltyUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := balancer{replicas: make([]replicaLoad, 3)}
		load.recordFailure(2)
		require.Equal(t, []int{10, 10, 0}, load.startAttempts(20))
		time.Sleep(failurePenalty)
		require.Equal(t, []int{10, 10, 1}, load.startAttempts(21))
		load.finishAttempt(2, true)
		require.Equal(t, []int{0, 0, 20}, load.startAttempts(20))
	})
}

func TestSlowReplicaIsAvoidedOnlyWhileItIsAnOutlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := balancer{replicas: make([]replicaLoad, 3)}
		for index, latency := range []time.Duration{40, 50, 100} {
			load.recordReadLatency(index, latency*time.Millisecond)
		}
		require.Equal(t, []int{300, 300, 0}, load.startAttempts(600))
		require.False(t, load.isOverloaded(0, multiplex.MaxCallCount), "a slow replica is idle, but no alternative")
		time.Sleep(slowPenalty)
		require.Equal(t, []int{0, 0, 10}, load.startAttempts(10), "it is measured again")
		load.recordReadLatency(2, 100*time.Millisecond)
		require.Equal(t, []int{5, 5, 0}, load.startAttempts(10))
		load.recordReadLatency(1, 200*time.Millisecond)
		require.Equal(t, []int{0, 0, 10}, load.startAttempts(10), "the others have become as slow")
	})
}

func TestOpenBatchAttractsCallsOnlyWithinOneBatchOfTheOtherReplicas(t *testing.T) {
	const procedure = "/procedure"
	replicas := replicaSet{load: balancer{replicas: make([]replicaLoad, 2)}, multiplexers: map[string][]*multiplexer{procedure: {{}, {}}}}
	replicas.multiplexers[procedure][0].open.Store(new(batch[multiplexcodec.Call, bcrv1.CallResult]))
	for range multiplex.MaxCallCount + 1 {
		require.Equal(t, 0, replicas.findOpenBatch(procedure))
		replicas.load.startAttempt(0)
	}
	require.Equal(t, -1, replicas.findOpenBatch(procedure))
	replicas.load.recordFailure(1)
	require.Equal(t, 0, replicas.findOpenBatch(procedure), "a failed replica is idle, but no alternative")
}
