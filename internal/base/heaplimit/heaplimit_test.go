package heaplimit_test

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/heaplimit"
)

const targetBytes = 64 << 20

// readLimit returns the limit after a collection and an adjustment.
func readLimit() int64 {
	runtime.GC()
	time.Sleep(time.Second)
	return debug.SetMemoryLimit(-1)
}

func TestLimitExceedsTheTargetOnlyWhileTheLiveHeapNeedsIt(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	synctest.Test(t, func(t *testing.T) {
		go heaplimit.Maintain(t.Context(), targetBytes)
		require.EqualValues(t, targetBytes, readLimit())
		table := make([]byte, targetBytes)
		require.Greater(t, readLimit(), int64(targetBytes*5/4))
		runtime.KeepAlive(table)
		require.EqualValues(t, targetBytes, readLimit())
	})
}

func TestExistingLimitStays(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 * targetBytes))
	heaplimit.Maintain(context.Background(), targetBytes)
	require.EqualValues(t, 2*targetBytes, debug.SetMemoryLimit(-1))
}
