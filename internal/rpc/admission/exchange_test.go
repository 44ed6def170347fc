package admission

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

const testBodyBytes = 1 << 20

var echoBody = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	for _, err := writer.Write(body); err == nil && request.URL.Path == "/repeat"; {
		_, err = writer.Write(body)
	}
})

// runWithEchoServer runs test over HTTP/1.1 and HTTP/2, against a server that echoes an admitted body (without
// end on the path /repeat) and answers a refusal with its reason.
func runWithEchoServer(t *testing.T, capacityBytes int, test func(*testing.T, *httptest.Server, *pool)) {
	for protocol, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(protocol, func(t *testing.T) {
			gate, target := NewGate(Config{}), &class{limits: &limits{maxRequestBytes: testBodyBytes}, memory: newResource(capacityBytes)}
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if err := (&exchange{ResponseWriter: writer, gate: gate, class: target}).serveRequest(request, false, echoBody); err != nil {
					_, _ = io.WriteString(writer, apierror.ReasonOf(err).String())
				}
			}))
			server.EnableHTTP2 = isHTTP2
			server.StartTLS()
			defer server.Close()
			test(t, server, target.memory.public)
		})
	}
}

func postBody(server *httptest.Server, body io.Reader) string {
	response, err := server.Client().Post(server.URL, "text/plain", body)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return string(content)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, time.Millisecond)
}

func TestBodyLimitHoldsWithAndWithoutContentLength(t *testing.T) {
	runWithEchoServer(t, 64*mib, func(t *testing.T, server *httptest.Server, memory *pool) {
		largest := strings.Repeat("0123456", testBodyBytes)[:testBodyBytes]
		for body, expected := range map[string]string{"": "", largest: largest, largest + "x": apierror.LimitExceeded.String()} {
			require.Equal(t, expected, postBody(server, strings.NewReader(body)))
			require.Equal(t, expected, postBody(server, io.MultiReader(strings.NewReader(body))))
		}
		waitUntil(t, func() bool { usedBytes, _ := memory.getUsage(); return usedBytes == 0 })
	})
}

// singleRequestBytes admits one request at a time.
const singleRequestBytes = minBufferBytes

func TestStalledUploadIsRefusedWhenItsCapacityIsNeeded(t *testing.T) {
	runWithEchoServer(t, singleRequestBytes, func(t *testing.T, server *httptest.Server, memory *pool) {
		stalledReader, stalledWriter := io.Pipe()
		defer stalledWriter.Close()
		stalledResult := make(chan string)
		go func() { stalledResult <- postBody(server, io.MultiReader(strings.NewReader("half"), stalledReader)) }()
		waitUntil(t, func() bool { usedBytes, _ := memory.getUsage(); return usedBytes > 0 })

		waitUntil(t, func() bool { return postBody(server, strings.NewReader("whole")) == "whole" })
		require.NoError(t, stalledWriter.Close())
		require.Equal(t, apierror.Overloaded.String(), <-stalledResult)
	})
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	runWithEchoServer(t, singleRequestBytes, func(t *testing.T, server *httptest.Server, _ *pool) {
		unread, err := server.Client().Post(server.URL+"/repeat", "text/plain", bytes.NewReader(make([]byte, 4000)))
		require.NoError(t, err)
		defer unread.Body.Close()

		waitUntil(t, func() bool { return postBody(server, strings.NewReader("next")) == "next" })
		_, err = io.Copy(io.Discard, unread.Body)
		require.Error(t, err)
	})
}

// readerFunc is an io.Reader.
type readerFunc func() error

func (r readerFunc) Read([]byte) (int, error) { return 0, r() }

func TestUploadThatIsRevokedAfterItsLastReadClosesItsConnection(t *testing.T) {
	response := httptest.NewRecorder()
	revoked := &exchange{ResponseWriter: response, gate: NewGate(Config{}), class: &class{limits: defaultUnary, memory: newResource(mib)}}
	body := readerFunc(func() error {
		revoked.memory.revokeLocked()
		return io.EOF
	})
	require.ErrorIs(t, revoked.serveRequest(httptest.NewRequest(http.MethodPost, "/", body), false, echoBody), errStalled)
	require.Equal(t, "close", response.Header().Get("Connection"))
}

// steppedReader is a ResponseWriter whose client reads 128 KiB/s, and opens its receive window by 144 KiB at a time.
type steppedReader struct {
	discardedResponse
	writtenBytes int
	wasAborted   atomic.Bool
}

func (r *steppedReader) Write(data []byte) (int, error) {
	const stepBytes = 144 * kib
	if r.writtenBytes += len(data); r.writtenBytes%stepBytes == 0 {
		time.Sleep(stepBytes * time.Second / (128 * kib))
	}
	return len(data), nil
}

func (r *steppedReader) SetWriteDeadline(time.Time) error {
	r.wasAborted.Store(true)
	return nil
}

func TestReaderAtTheMinimumRateIsNotAbortedInAFullClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, memory := new(steppedReader), newResource(mib)
		download := &exchange{ResponseWriter: reader, class: &class{limits: defaultUnary}, memory: memory.openLease(newHost(1))}
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() { _, _ = download.Write(make([]byte, mib)) })
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			require.False(t, memory.openLease(newHost(1)).acquireAmount(kib))
		}
		require.False(t, reader.wasAborted.Load())
	})
}
