package sealing

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsTheLatency(t *testing.T) {
	for latency, expectedInterval := range map[time.Duration]time.Duration{
		time.Millisecond: minBatchInterval, 60 * time.Millisecond: 60 * time.Millisecond / targetBatchCount, time.Second: maxBatchInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			var batchCount atomic.Int64
			batcher := Batcher[int]{Send: func([]int) {
				batchCount.Add(1)
				time.Sleep(latency)
			}}
			addForDuration := func(duration time.Duration) {
				for range duration / time.Millisecond {
					batcher.Add(0, createCandidate(0, 0))
					time.Sleep(time.Millisecond)
				}
			}
			addForDuration(3 * time.Second)
			batchCount.Store(0)
			addForDuration(time.Second)
			require.InDelta(t, float64(time.Second/expectedInterval), batchCount.Load(), 2, "latency %v", latency)

			time.Sleep(2 * time.Second)
			batchCount.Store(0)
			batcher.Add(0, createCandidate(0, 0))
			synctest.Wait()
			require.EqualValues(t, 1, batchCount.Load(), "a lone candidate must not wait")
			time.Sleep(latency)
		})
	}
}
