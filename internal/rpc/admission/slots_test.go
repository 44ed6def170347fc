package admission

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/upload"
)

// fillClaimSlots returns a handler whose slots one host holds, the number of requests that have reached it, and a function
// that ends one of those.
func fillClaimSlots(t *testing.T) (handler http.Handler, startedCount *atomic.Int64, finishOne func()) {
	startedCount = new(atomic.Int64)
	handler = NewGate(Config{}).WrapProcedure(claimProcedure, false, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		startedCount.Add(1)
		waitForCancellation(writer, request)
	}))
	stalled := newRequest(t.Context(), "busy:1")
	stalled.Body, _ = io.Pipe()
	t.Cleanup(func() { stalled.Body.Close() })
	startRequest(handler, stalled)
	firstCtx, finishOne := context.WithCancel(t.Context())
	startRequest(handler, newRequest(firstCtx, "busy:1"))
	for range maxConcurrentClaims - 1 {
		startRequest(handler, newRequest(t.Context(), "busy:1"))
	}
	require.EqualValues(t, maxConcurrentClaims, startedCount.Load(), "a request that waits for its client holds no slot")
	return handler, startedCount, finishOne
}

func TestRequestWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, startedCount, finishOne := fillClaimSlots(t)
		startRequest(handler, newRequest(t.Context(), "busy:1"))
		time.Sleep(slotTimeout - time.Millisecond)
		require.EqualValues(t, maxConcurrentClaims, startedCount.Load())
		finishOne()
		synctest.Wait()
		require.EqualValues(t, maxConcurrentClaims+1, startedCount.Load())
	})
}

func TestLargeRequestWithoutASlotIsRefusedBeforeItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _, _ := fillClaimSlots(t)
		request, response, startTime := newRequest(t.Context(), "busy:1"), httptest.NewRecorder(), time.Now()
		request.Header.Set("Expect", "100-continue")
		request.ContentLength, request.Body = mib, io.NopCloser(iotest.ErrReader(io.ErrClosedPipe))
		handler.ServeHTTP(response, request)
		require.Contains(t, response.Body.String(), errQueueing.Message)
		require.Equal(t, slotTimeout, time.Since(startTime))
	})
}

func TestOnlyTheHostThatCausesAnOverloadWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, startedCount, _ := fillClaimSlots(t)
		startRequest(handler, newRequest(t.Context(), "busy:1"))
		startRequest(handler, newRequest(t.Context(), "other:1"))
		require.EqualValues(t, maxConcurrentClaims+1, startedCount.Load())
	})
}

func newAgedRequest(ctx context.Context, address string, ageMs int) *http.Request {
	request := newRequest(ctx, address)
	request.Header.Set(upload.AgeHeader, strconv.Itoa(ageMs))
	return request
}

// startAgeRecorder returns a handler whose slots the host "busy" holds, the ages of the later requests that reach it, and a
// function that frees one slot.
func startAgeRecorder(t *testing.T) (handler http.Handler, ages chan string, finishOne func()) {
	const slotCount = 16
	ages, finished := make(chan string, slotCount), make(chan struct{})
	handler = NewGate(Config{UploadMemoryBytes: slotCount * 256 * kib}).WrapProcedure(claimProcedure, false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if age := request.Header.Get(upload.AgeHeader); age != "" {
			ages <- age
		}
		select {
		case <-finished:
		case <-request.Context().Done():
		}
	}))
	for range slotCount {
		startRequest(handler, newRequest(t.Context(), "busy:1"))
	}
	return handler, ages, func() { finished <- struct{}{}; synctest.Wait() }
}

func TestResentClaimPrecedesNewerClaimsAndDisplacesTheYoungest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, ages, finishOne := startAgeRecorder(t)
		youngest := httptest.NewRecorder()
		go handler.ServeHTTP(youngest, newAgedRequest(t.Context(), "busy:2", 1))
		synctest.Wait()
		for _, ageMs := range []int{100, 900, 300, 200} {
			startRequest(handler, newAgedRequest(t.Context(), "busy:3", ageMs))
		}
		require.Contains(t, youngest.Body.String(), `"retryAfterMs":899`)
		for _, expected := range []string{"900", "300", "200", "100"} {
			finishOne()
			require.Equal(t, expected, <-ages)
		}
	})
}

func TestFalseAgeDisplacesNoOtherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, ages, finishOne := startAgeRecorder(t)
		startRequest(handler, newRequest(t.Context(), "honest:1")) // It is within its share, and takes a slot at once.
		startRequest(handler, newAgedRequest(t.Context(), "honest:1", 1))
		for range 5 {
			startRequest(handler, newAgedRequest(t.Context(), "busy:2", 1<<40))
		}
		finishOne()
		finishOne()
		require.Equal(t, "1", <-ages)
	})
}
