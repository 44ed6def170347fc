package httpserver

import (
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
		handler, isRead := limitStreams(http.NotFoundHandler(), 5, 2), make(chan struct{})
		openStream := func(address string) {
			handler.ServeHTTP(unreadResponse{httptest.NewRecorder(), isRead}, &http.Request{ProtoMajor: 2, RemoteAddr: address, Body: http.NoBody})
		}
		for _, host := range []struct {
			address      string
			allowedCount int
		}{{"first:1", 5}, {"second:1", 2}} {
			for range host.allowedCount {
				go openStream(host.address)
			}
			synctest.Wait()
			require.PanicsWithValue(t, http.ErrAbortHandler, func() { openStream(host.address) })
		}
		close(isRead)
		synctest.Wait()
		require.NotPanics(t, func() { openStream("first:1") })
		require.Empty(t, handler.(*streamLimiter).hostCounts)
	})
}
