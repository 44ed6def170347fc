package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyClientUsesOtherHealthyReplicas(t *testing.T) {
	load := balancer{replicas: make([]replicaLoad, 4)}
	load.recordFailure(2)
	attemptCounts := make([]int, 4)
	startAttempts := func(count int) {
		for range count {
			index := load.selectReplica(1)
			load.startAttempt(index)
			attemptCounts[index]++
		}
	}
	startAttempts(minBalancedCount + 1)
	require.Equal(t, []int{0, minBalancedCount, 0, 1}, attemptCounts)
	startAttempts(900 - minBalancedCount - 1)
	require.Equal(t, []int{300, 300, 0, 300}, attemptCounts)
}
