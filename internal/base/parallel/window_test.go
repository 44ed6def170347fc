package parallel_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

// Expected to fail: the window of ClaimBook does not grow while a call starves on an uplink that connections share unequally.
func TestKnownIssueWindowGrowsWhileACallStarves(t *testing.T) {
	const maxSlotCount = 64
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		window := parallel.NewWindow(2, maxSlotCount)
		require.True(t, window.AcquireSlot(ctx))
		time.Sleep(time.Minute)
		for range maxSlotCount {
			require.True(t, window.AcquireSlot(ctx))
			window.ReleaseSlot(false)
		}
		freeCount := 0
		for window.AcquireSlot(ctx) {
			freeCount++
		}
		require.Equal(t, maxSlotCount-1, freeCount)
	})
}
