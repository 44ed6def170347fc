package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/upload"
)

const (
	testUploadBytes = 4 << 20
	immediateCount  = maxHostUploadBytes / testUploadBytes
	maxBacklogCount = maxHostBacklogBytes / testUploadBytes
)

// slowUploads runs uploads that each take duration, and counts their outcomes.
type slowUploads struct {
	sync.WaitGroup
	duration                   time.Duration
	sendHeartbeat              func()
	startedCount, refusedCount atomic.Int64
}

func (u *slowUploads) startUploads(ctx context.Context, gate *Gate, host string, count int) {
	receive := func() error {
		u.startedCount.Add(1)
		time.Sleep(u.duration)
		return ctx.Err()
	}
	for range count {
		u.Go(func() {
			if errors.Is(gate.uploads.runUpload(ctx, host, testUploadBytes, u.sendHeartbeat, receive), errHostUploading) {
				u.refusedCount.Add(1)
			}
		})
		synctest.Wait()
	}
}

func (u *slowUploads) requireCountsAfter(t *testing.T, delay time.Duration, startedCount, refusedCount int64) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	require.Equal(t, startedCount, u.startedCount.Load(), "started")
	require.Equal(t, refusedCount, u.refusedCount.Load(), "refused")
}

func TestUploadWithoutHeartbeatsIsRefusedBehindItsOwnHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, uploads := NewGate(Limits{}), slowUploads{duration: time.Second}
		uploads.startUploads(t.Context(), gate, "host", immediateCount+1)
		uploads.startUploads(t.Context(), gate, "other", immediateCount)
		uploads.requireCountsAfter(t, uploadQueueTimeout, 2*immediateCount, 1)
		uploads.Wait()
		require.Empty(t, gate.uploads.hosts)
	})
}

func TestUploadsWithHeartbeatsWaitUpToTheBacklogLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heartbeatCount atomic.Int64
		gate, uploads := NewGate(Limits{}), slowUploads{duration: 2 * uploadQueueTimeout, sendHeartbeat: func() { heartbeatCount.Add(1) }}
		uploads.startUploads(t.Context(), gate, "host", maxBacklogCount+1)
		uploads.requireCountsAfter(t, uploadQueueTimeout, immediateCount, 1)
		require.EqualValues(t, maxBacklogCount-immediateCount, heartbeatCount.Load())

		uploads.requireCountsAfter(t, uploadQueueTimeout, 2*immediateCount, 1)
		uploads.startUploads(t.Context(), gate, "host", immediateCount)
		uploads.Wait()
		uploads.requireCountsAfter(t, 0, maxBacklogCount+immediateCount, 1)
	})
}

func TestWaitWithHeartbeatsEndsAtItsTimeoutOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, uploads := NewGate(Limits{}), slowUploads{duration: time.Hour, sendHeartbeat: func() {}}
		uploads.startUploads(t.Context(), gate, "host", immediateCount+1)
		uploads.requireCountsAfter(t, upload.MaxQueueTime-time.Millisecond, immediateCount, 0)
		uploads.requireCountsAfter(t, time.Millisecond, immediateCount, 1)

		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, errFull)
		defer cancel()
		require.ErrorIs(t, gate.uploads.runUpload(ctx, "host", 1, uploads.sendHeartbeat, nil), errFull)
		uploads.Wait()
	})
}
