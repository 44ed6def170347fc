package httpserver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	mebibyte     = 1 << 20
	stallTimeout = 5 * time.Second
)

// stalledClient is a request body and a ResponseWriter that block until their deadline has expired. It receives refusals.
type stalledClient struct {
	*httptest.ResponseRecorder
	aborted chan struct{}
}

func newStalledClient() *stalledClient {
	return &stalledClient{ResponseRecorder: httptest.NewRecorder(), aborted: make(chan struct{})}
}

func (c *stalledClient) Read([]byte) (int, error) {
	<-c.aborted
	return 0, os.ErrDeadlineExceeded
}

func (c *stalledClient) Write(data []byte) (int, error) {
	if c.Code != http.StatusOK {
		return c.ResponseRecorder.Write(data)
	}
	return c.Read(nil)
}

func (c *stalledClient) SetWriteDeadline(deadline time.Time) error {
	return c.SetReadDeadline(deadline)
}

func (c *stalledClient) SetReadDeadline(deadline time.Time) error {
	if deadline.Before(time.Now()) {
		close(c.aborted)
	}
	return nil
}

func newAdmittedHandler(buildResponse func(request []byte) []byte, options ...connect.HandlerOption) http.Handler {
	method := func(_ context.Context, request *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
		return wrapperspb.Bytes(buildResponse(request.GetValue())), nil
	}
	handler := connect.NewUnaryHandlerSimple("/", method, httpserver.WithDefaults(), connect.WithHandlerOptions(options...))
	return admission.NewGate(admission.Config{}).WrapProcedure(bcrv1connect.SourceServiceFindOmissionsProcedure, false, handler)
}

var connectionCount atomic.Uint32

// newRequest returns a request on a new connection of one host.
func newRequest(t *testing.T, valueBytes int) *http.Request {
	body, err := proto.Marshal(wrapperspb.Bytes(make([]byte, valueBytes)))
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/proto")
	request.RemoteAddr = fmt.Sprintf("192.0.2.1:%d", uint16(connectionCount.Add(1)))
	return request
}

func serveRequest(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

// startRequests starts serve 100 times, each after the previous call has blocked or returned, and counts the active calls.
func startRequests(serve func()) (activeCount *atomic.Int32) {
	activeCount = new(atomic.Int32)
	for range 100 {
		activeCount.Add(1)
		go func() { serve(); activeCount.Add(-1) }()
		synctest.Wait()
	}
	return activeCount
}

func requireEviction(t *testing.T, activeCount *atomic.Int32) {
	time.Sleep(stallTimeout + time.Second)
	require.Zero(t, activeCount.Load())
}

func TestGateBoundsUnreadResponsesAndStillServesSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := make([]byte, 8*mebibyte)
		handler := newAdmittedHandler(func(request []byte) []byte { return content[:len(request)*mebibyte] })
		activeCount := startRequests(func() { handler.ServeHTTP(newStalledClient(), newRequest(t, 8)) })
		require.EqualValues(t, 20, activeCount.Load())
		newRequestFrom := func(address string, responseMebibytes int) *http.Request {
			request := newRequest(t, responseMebibytes)
			request.RemoteAddr = address
			return request
		}
		secondCount := startRequests(func() { handler.ServeHTTP(newStalledClient(), newRequestFrom("192.0.2.2:1", 8)) })
		require.LessOrEqual(t, activeCount.Load()+secondCount.Load(), int32(24))
		require.Equal(t, http.StatusTooManyRequests, serveRequest(handler, newRequest(t, 1)).Code)
		require.Equal(t, http.StatusOK, serveRequest(handler, newRequestFrom("192.0.2.3:1", 0)).Code)
		requireEviction(t, activeCount)
		require.Equal(t, http.StatusOK, serveRequest(handler, newRequest(t, 8)).Code)
	})
}

func TestGateBoundsIncompleteBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newAdmittedHandler(bytes.Clone)
		activeCount := startRequests(func() {
			client, request := newStalledClient(), newRequest(t, 0)
			request.Body, request.ContentLength = io.NopCloser(client), mebibyte
			handler.ServeHTTP(client, request)
		})
		require.LessOrEqual(t, activeCount.Load(), int32(64))
		requireEviction(t, activeCount)
	})
}

// slowCodec calls delay while it decodes a message that is not empty.
type slowCodec struct{ delay func() }

func (slowCodec) Name() string { return "proto" }

func (slowCodec) Marshal(any) ([]byte, error) { return nil, nil }

func (c slowCodec) Unmarshal(content []byte, _ any) error {
	if len(content) > 0 {
		c.delay()
	}
	return nil
}

func TestGateQueuesLargeBodiesBeforeDecodingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var decodedCount atomic.Int32
		handler := newAdmittedHandler(bytes.Clone, connect.WithCodec(slowCodec{func() {
			decodedCount.Add(1)
			<-t.Context().Done()
		}}))
		activeCount := startRequests(func() { serveRequest(handler, newRequest(t, mebibyte-16)) })
		require.Contains(t, []int32{1, 2}, decodedCount.Load())
		require.Equal(t, http.StatusOK, serveRequest(handler, newRequest(t, 0)).Code)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, decodedCount.Load(), activeCount.Load(), "the queued requests are refused")
	})
}

func TestGateDecodesBodiesRoundRobinBetweenHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handlerDuration = 10 * time.Millisecond
		handler := newAdmittedHandler(bytes.Clone, connect.WithCodec(slowCodec{func() { time.Sleep(handlerDuration) }}))
		startRequests(func() { serveRequest(handler, newRequest(t, mebibyte-16)) })
		request, startTime := newRequest(t, mebibyte-16), time.Now()
		request.RemoteAddr = "192.0.2.2:1"
		require.Equal(t, http.StatusOK, serveRequest(handler, request).Code)
		require.LessOrEqual(t, time.Since(startTime), 3*handlerDuration)
		time.Sleep(time.Second)
	})
}

func TestGateRefusesCompressedRequests(t *testing.T) {
	request := newRequest(t, 0)
	request.Header.Set("Content-Encoding", "gzip")
	require.Equal(t, http.StatusNotImplemented, serveRequest(newAdmittedHandler(bytes.Clone), request).Code)
}

func TestUnreadScrapesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		metrics.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "example"}))
		mux := httpserver.NewMux(metrics, func() error { return nil })
		activeCount := startRequests(func() { mux.ServeHTTP(newStalledClient(), httptest.NewRequest(http.MethodGet, "/metrics", nil)) })
		require.EqualValues(t, 32, activeCount.Load())
		requireEviction(t, activeCount)
	})
}

func TestConcurrentReadinessProbesShareOneCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checkCount atomic.Int32
		mux := httpserver.NewMux(prometheus.NewRegistry(), func() error {
			checkCount.Add(1)
			time.Sleep(time.Second)
			return nil
		})
		startRequests(func() { serveRequest(mux, httptest.NewRequest(http.MethodGet, "/readyz", nil)) })
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1, checkCount.Load())
	})
}

func TestConcurrentScrapesShareOneReadinessCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := httpserver.NewMux(prometheus.NewRegistry(), func() error {
			time.Sleep(time.Second)
			return nil
		})
		startTime := time.Now()
		var scrapes sync.WaitGroup
		bodies := make([]string, 3)
		for i := range bodies {
			scrapes.Go(func() {
				bodies[i] = serveRequest(mux, httptest.NewRequest(http.MethodGet, "/metrics", nil)).Body.String()
			})
		}
		scrapes.Wait()
		require.Equal(t, time.Second, time.Since(startTime))
		for _, body := range bodies {
			require.Contains(t, body, "\nbcr_ready 1\n")
		}
	})
}
