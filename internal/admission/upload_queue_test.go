package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testUploadBytes    = 4 << 20
	testUploadDuration = time.Minute
	immediateCount     = maxHostUploadBytes / testUploadBytes
	maxBacklogCount    = maxHostBacklogBytes / testUploadBytes
)

// slowUploads counts the outcomes of uploads that each take testUploadDuration.
type slowUploads struct {
	sync.WaitGroup
	startedCount, refusedCount atomic.Int64
}

func startSlowUploads(ctx context.Context, gate *Gate, host string, count int) *slowUploads {
	uploads := new(slowUploads)
	receive := func() error {
		uploads.startedCount.Add(1)
		time.Sleep(testUploadDuration)
		return nil
	}
	for range count {
		uploads.Go(func() {
			if gate.uploads.runUpload(ctx, host, testUploadBytes, receive) != nil {
				uploads.refusedCount.Add(1)
			}
		})
	}
	synctest.Wait()
	return uploads
}

func TestUploadsWithinTheBacklogLimitAreDelayedButNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := startSlowUploads(t.Context(), NewGate(Limits{}), "host", maxBacklogCount)
		require.EqualValues(t, immediateCount, uploads.startedCount.Load())
		time.Sleep(uploadQueueTimeout)
		synctest.Wait()
		require.EqualValues(t, maxBacklogCount, uploads.startedCount.Load())
		uploads.Wait()
	})
}

func TestHostPastTheBacklogLimitIsRefusedUntilItsQueueIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limits{})
		excessive := startSlowUploads(t.Context(), gate, "host", maxBacklogCount+1)
		otherHost := startSlowUploads(t.Context(), gate, "other", maxBacklogCount)
		time.Sleep(2 * uploadQueueTimeout)
		require.EqualValues(t, maxBacklogCount+1-immediateCount, excessive.refusedCount.Load())
		require.EqualValues(t, maxBacklogCount, otherHost.startedCount.Load())

		beforeEmpty := startSlowUploads(t.Context(), gate, "host", 1)
		excessive.Wait()
		require.EqualValues(t, 1, beforeEmpty.refusedCount.Load())

		afterEmpty := startSlowUploads(t.Context(), gate, "host", maxBacklogCount)
		afterEmpty.Wait()
		require.Zero(t, afterEmpty.refusedCount.Load())
		require.Empty(t, gate.uploads.hosts)
	})
}

func TestCanceledUploadLeavesTheQueueWithoutStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		uploads := startSlowUploads(ctx, NewGate(Limits{}), "host", immediateCount+1)
		cancel()
		uploads.Wait()
		require.EqualValues(t, immediateCount, uploads.startedCount.Load())
	})
}
