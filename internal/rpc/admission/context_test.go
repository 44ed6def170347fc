package admission

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkTaskLetsOtherGoroutinesRunBetweenItsSlices(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var hasRun atomic.Bool
	require.NoError(t, runInSlices(t.Context(), newWorkers()[bulkWorkers], func(_ func() error, suspend Suspender) error {
		go hasRun.Store(true)
		for range 3 { // The runtime sometimes resumes a goroutine that has yielded before any other.
			require.NoError(t, suspend(func() {}))
		}
		require.True(t, hasRun.Load())
		return nil
	}, "host"))
}
