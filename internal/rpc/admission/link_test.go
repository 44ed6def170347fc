package admission

import (
	"context"
	"errors"
	"io"
	"net/http"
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
	immediateCount  = maxTransitBytes / testUploadBytes
	maxBacklogCount = maxBacklogBytes / testUploadBytes
)

// slowUploads runs uploads that each take duration, and counts their outcomes. It is their body and ResponseWriter.
type slowUploads struct {
	sync.WaitGroup
	discardedResponse
	handler                                    http.Handler
	duration                                   time.Duration
	preference                                 string
	isDraining                                 atomic.Bool
	startedCount, refusedCount, heartbeatCount atomic.Int64
}

func newSlowUploads(duration time.Duration, preference string) *slowUploads {
	u := &slowUploads{duration: duration, preference: preference}
	u.handler = NewGate(Config{
		CountRefusal: func(string, string, error) { u.refusedCount.Add(1) },
		CheckRequest: func(*http.Request) error {
			if u.isDraining.Load() {
				return errors.New("draining")
			}
			return nil
		},
	}).WrapProcedure(claimProcedure, false, http.NotFoundHandler())
	return u
}

func (u *slowUploads) Read([]byte) (int, error) {
	u.startedCount.Add(1)
	time.Sleep(u.duration)
	return 0, io.EOF
}

func (u *slowUploads) Header() http.Header { return http.Header{} }

func (u *slowUploads) WriteHeader(status int) {
	if status == http.StatusProcessing {
		u.heartbeatCount.Add(1)
	}
}

func (u *slowUploads) startUploads(host string, count int) {
	for range count {
		request := newRequest(context.Background(), host+":1")
		request.Body, request.ContentLength = io.NopCloser(u), testUploadBytes
		request.Header = http.Header{"Expect": {"100-continue"}, "Prefer": {u.preference}}
		u.Go(func() { u.handler.ServeHTTP(u, request) })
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
		uploads := newSlowUploads(time.Second, "")
		uploads.startUploads("host", immediateCount+1)
		uploads.startUploads("other", immediateCount)
		uploads.requireCountsAfter(t, queueTimeout, 2*immediateCount, 1)
		uploads.Wait()
	})
}

func TestUploadsWithHeartbeatsWaitUpToTheBacklogLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := newSlowUploads(2*queueTimeout, upload.HeartbeatPreference)
		uploads.startUploads("host", immediateCount+maxBacklogCount+1)
		uploads.requireCountsAfter(t, queueTimeout, immediateCount, 1)
		require.EqualValues(t, maxBacklogCount*(queueTimeout/heartbeatInterval), uploads.heartbeatCount.Load())

		uploads.requireCountsAfter(t, queueTimeout, 2*immediateCount, 1)
		uploads.startUploads("host", immediateCount)
		uploads.Wait()
		uploads.requireCountsAfter(t, 0, maxBacklogCount+2*immediateCount, 1)
	})
}

func TestWaitWithHeartbeatsEndsAtItsTimeoutOrWithARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := newSlowUploads(time.Hour, upload.HeartbeatPreference)
		uploads.startUploads("host", immediateCount+1)
		uploads.requireCountsAfter(t, upload.MaxQueueTime-time.Millisecond, immediateCount, 0)
		uploads.requireCountsAfter(t, time.Millisecond, immediateCount, 1)

		uploads.startUploads("host", 1)
		uploads.isDraining.Store(true)
		uploads.requireCountsAfter(t, heartbeatInterval, immediateCount, 2)
		uploads.Wait()
	})
}

func TestUploadWithHeartbeatsWaitsForTheMemoryOfEarlierClaims(t *testing.T) {
	const uploadCount, sealTime = 32, 5 * time.Second
	for preference, isRefused := range map[string]bool{upload.HeartbeatPreference: false, "": true} {
		synctest.Test(t, func(t *testing.T) {
			uploads := &slowUploads{preference: preference}
			gate := NewGate(Config{CountRefusal: func(string, string, error) { uploads.refusedCount.Add(1) }})
			uploads.handler = gate.WrapProcedure(claimProcedure, false, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(sealTime) }))
			uploads.startUploads("host", uploadCount)
			require.Less(t, uploads.startedCount.Load(), int64(uploadCount))
			uploads.Wait()
			require.Equal(t, isRefused, uploads.refusedCount.Load() > 0)
			require.Empty(t, gate.classes[claims].memory.public.holders)
		})
	}
}

func TestLargeResponseWaitsForTheEarlierOnesToItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		target := gate.openClass(&limits{capacityBytes: 1024 * mib, queuesDownloads: true})
		startResponse := func(address string, byteCount int) (*exchange, error) {
			started := &exchange{gate: gate, class: target, memory: target.memory.openLease(getHost(address))}
			defer started.finishProcessing()
			return started, started.admitResponse(context.WithValue(t.Context(), exchangeKey{}, started), byteCount)
		}
		first, err := startResponse("host:1", 2*maxTransitBytes)
		require.NoError(t, err)
		_, err = startResponse("host:2", largeBytes+1)
		require.ErrorIs(t, err, errLinkBusy)
		_, err = startResponse("host:3", largeBytes)
		require.NoError(t, err)
		_, err = startResponse("other:1", maxTransitBytes)
		require.NoError(t, err)
		time.AfterFunc(queueTimeout/2, first.close)
		slow, err := startResponse("host:4", maxTransitBytes)
		require.NoError(t, err)
		time.Sleep(stallTimeout)
		_, err = startResponse("host:5", maxTransitBytes)
		require.NoError(t, err)
		slow.close()
		_, err = startResponse("host:6", maxTransitBytes)
		require.ErrorIs(t, err, errLinkBusy)
	})
}
