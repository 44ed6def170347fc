package admission

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
