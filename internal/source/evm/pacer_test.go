package evm

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerStaysNearARateLimitAndLeavesItOnceLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paced pacer
		// sendFor offers 8,000 calls a second.
		sendFor := func(duration time.Duration, isRefused func(int) bool) (acceptedCount, refusedCount int) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
				require.NoError(t, paced.waitForTurn(t.Context(), maxBlocksPerBatch))
				if isRefused(maxBlocksPerBatch) {
					paced.recordRateLimit()
					refusedCount += maxBlocksPerBatch
				} else {
					paced.recordSuccess(time.Now(), maxBlocksPerBatch)
					acceptedCount += maxBlocksPerBatch
				}
			}
			return acceptedCount, refusedCount
		}
		isOverLimit := limitByWindow(400, 0)
		sendFor(5*time.Second, isOverLimit)
		for range 10 {
			acceptedCount, refusedCount := sendFor(5*time.Second, isOverLimit)
			require.Greater(t, acceptedCount, 5*340)
			require.Less(t, refusedCount, acceptedCount/20)
		}
		acceptedCount, _ := sendFor(pacingDuration+time.Second, func(int) bool { return false })
		require.Greater(t, acceptedCount, 100_000)
	})
}
