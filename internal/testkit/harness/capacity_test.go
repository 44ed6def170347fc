package harness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// searchSimulatedCluster searches from 10,000 claims a second.
func searchSimulatedCluster(t *testing.T, trueCapacity float64) Capacity {
	capacity, err := searchCapacity(10_000, func(rate float64) (*Report, error) {
		report := &Report{OfferedClaimsPerSecond: rate, SealedPerSecond: rate}
		if rate > trueCapacity {
			report.DetectionLatency.Max = latencyLimitMs + 1
		}
		return report, nil
	})
	require.NoError(t, err)
	return capacity
}

func TestSearchConvergesFromAboveAndBelow(t *testing.T) {
	for _, trueCapacity := range []float64{0, 3, 700, 25_000} {
		capacity := searchSimulatedCluster(t, trueCapacity)
		require.LessOrEqual(t, capacity.ClaimsPerSecond, trueCapacity)
		require.GreaterOrEqual(t, capacity.ClaimsPerSecond*searchPrecision+1, trueCapacity)
	}
}

func TestSearchEndsAtAViolation(t *testing.T) {
	capacity, err := searchCapacity(100, func(float64) (*Report, error) { return &Report{ViolationCount: 2}, nil })
	require.NoError(t, err)
	require.Len(t, capacity.Trials, 1)
	require.Equal(t, 2, capacity.ViolationCount)
}

func TestSearchFromANearRateNeedsTwoTrials(t *testing.T) {
	for _, trueCapacity := range []float64{9_500, 10_500} {
		require.Len(t, searchSimulatedCluster(t, trueCapacity).Trials, 2)
	}
}
