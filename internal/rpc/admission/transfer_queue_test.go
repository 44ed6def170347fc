package admission

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/upload"
)

const (
	testUploadBytes = 4 << 20
	immediateCount  = maxHostTransitBytes / testUploadBytes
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
	for range count {
		u.Go(func() {
			release, err := gate.uploads.acquireBytes(ctx, host, testUploadBytes, u.sendHeartbeat)
			defer release()
			if err == nil {
				u.startedCount.Add(1)
				time.Sleep(u.duration)
			} else if errors.Is(err, errHostTransferring) {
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
		uploads.requireCountsAfter(t, transferQueueTimeout, 2*immediateCount, 1)
		uploads.Wait()
		require.Empty(t, gate.uploads.hosts)
	})
}

func TestUploadsWithHeartbeatsWaitUpToTheBacklogLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heartbeatCount atomic.Int64
		gate, uploads := NewGate(Limits{}), slowUploads{duration: 2 * transferQueueTimeout, sendHeartbeat: func() { heartbeatCount.Add(1) }}
		uploads.startUploads(t.Context(), gate, "host", maxBacklogCount+1)
		uploads.requireCountsAfter(t, transferQueueTimeout, immediateCount, 1)
		require.EqualValues(t, maxBacklogCount-immediateCount, heartbeatCount.Load())

		uploads.requireCountsAfter(t, transferQueueTimeout, 2*immediateCount, 1)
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
		release, err := gate.uploads.acquireBytes(ctx, "host", 1, uploads.sendHeartbeat)
		release()
		require.ErrorIs(t, err, errFull)
		uploads.Wait()
	})
}

func TestLargeResponseWaitsForTheEarlierOnesToItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limits{CapacityBytes: 1 << 20})
		startResponse := func(address string, byteCount int) (*Exchange, error) {
			request := httptest.NewRequest(http.MethodPost, "/", nil)
			request.RemoteAddr = address
			exchange, err := gate.Admit(httptest.NewRecorder(), request)
			require.NoError(t, err)
			return exchange, exchange.WaitToRespond(t.Context(), byteCount)
		}
		first, err := startResponse("host:1", 2*maxHostTransitBytes)
		require.NoError(t, err)
		_, err = startResponse("host:2", largeBytes+1)
		require.ErrorIs(t, err, errHostTransferring)
		_, err = startResponse("host:3", largeBytes)
		require.NoError(t, err)
		_, err = startResponse("other:1", maxHostTransitBytes)
		require.NoError(t, err)
		time.AfterFunc(transferQueueTimeout/2, first.Close)
		slow, err := startResponse("host:4", maxHostTransitBytes)
		require.NoError(t, err)
		time.Sleep(StallTimeout)
		_, err = startResponse("host:5", maxHostTransitBytes)
		require.NoError(t, err)
		slow.Close()
		_, err = startResponse("host:6", maxHostTransitBytes)
		require.ErrorIs(t, err, errHostTransferring)
	})
}
