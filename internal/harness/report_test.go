package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyUsesNearestRank(t *testing.T) {
	var samples []time.Duration
	for milliseconds := 200; milliseconds > 0; milliseconds-- {
		samples = append(samples, time.Duration(milliseconds)*time.Millisecond)
	}
	require.Equal(t, Latency{P50: 100, P99: 198, Max: 200, Count: 200}, SummarizeLatency(samples))
}

func TestMaxGapIncludesGapsThatOnlyOverlapTheRange(t *testing.T) {
	times := []float64{0, 50, 51, 60, 61, 100}
	require.Equal(t, 9.0, findMaxGap(times, 55, 56))
	require.Equal(t, 39.0, findMaxGap(times, 55, 62))
}
