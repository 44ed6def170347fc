package admission

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// unreadResponse blocks a flush until isRead is closed.
type unreadResponse struct {
	http.ResponseWriter
	isRead chan struct{}
}

func (r unreadResponse) Flush() { <-r.isRead }

func TestUnreadStreamsPastTheLimitResetOnlyTheirOwnHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, isRead := limitStreams(http.NotFoundHandler()), make(chan struct{})
		connections := newResource(16)
		openStream := func(address string) {
			carrier := &connection{connections: connections, slot: connections.openLease(getHost(address))}
			defer carrier.slot.close()
			request := newRequest(context.WithValue(t.Context(), connectionKey{}, carrier), address)
			request.ProtoMajor = 2
			handler.ServeHTTP(unreadResponse{httptest.NewRecorder(), isRead}, request)
		}
		for _, host := range []struct {
			address      string
			allowedCount int
		}{{"first:1", 12}, {"second:1", 2}} {
			for range host.allowedCount {
				go openStream(host.address)
			}
			synctest.Wait()
			require.PanicsWithValue(t, http.ErrAbortHandler, func() { openStream(host.address) })
		}
		close(isRead)
		synctest.Wait()
		require.NotPanics(t, func() { openStream("first:1") })
		require.Empty(t, connections.public.holders)
	})
}

func TestHeadersOfOpenStreamsShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections := newResource(maxConnections)
		carrier := &connection{connections: connections, headerMemory: newResource(mib), slot: connections.openLease(getHost("host:1"))}
		openStream := func(fieldCount int) {
			request := newRequest(context.WithValue(t.Context(), connectionKey{}, carrier), "host:1")
			request.ProtoMajor, request.Header["A"] = 2, make([]string, fieldCount)
			limitStreams(waitForCancellation).ServeHTTP(httptest.NewRecorder(), request)
		}
		for range 12 {
			go openStream(1000)
		}
		synctest.Wait()
		go openStream(10)
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { openStream(1000) })
		synctest.Wait()
	})
}
