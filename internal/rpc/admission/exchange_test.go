package admission

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

const testBodyBytes = 1 << 20

// runWithEchoServer runs test over HTTP/1.1 and HTTP/2, against a server that echoes an admitted body (without
// end on the path /repeat) and answers a refusal with its reason.
func runWithEchoServer(t *testing.T, limits Limits, test func(*testing.T, *httptest.Server, *Gate)) {
	for protocol, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(protocol, func(t *testing.T) {
			gate := NewGate(limits)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				exchange, err := gate.Admit(writer, request)
				if err != nil {
					_, _ = io.WriteString(writer, apierror.ReasonOf(err).String())
					return
				}
				defer exchange.Close()
				for _, err = exchange.Write(exchange.Body); err == nil && request.URL.Path == "/repeat"; {
					_, err = exchange.Write(exchange.Body)
				}
			}))
			server.EnableHTTP2 = isHTTP2
			server.StartTLS()
			defer server.Close()
			test(t, server, gate)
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
	limits := Limits{CapacityBytes: 64 << 20, MaxRequestBytes: testBodyBytes}
	runWithEchoServer(t, limits, func(t *testing.T, server *httptest.Server, gate *Gate) {
		largest := strings.Repeat("0123456", testBodyBytes)[:testBodyBytes]
		for body, expected := range map[string]string{"": "", largest: largest, largest + "x": apierror.LimitExceeded.String()} {
			require.Equal(t, expected, postBody(server, strings.NewReader(body)))
			require.Equal(t, expected, postBody(server, io.MultiReader(strings.NewReader(body))))
		}
		waitUntil(t, func() bool { return gate.GetUsedBytes() == 0 })
	})
}

// singleRequestLimits admits one request at a time.
var singleRequestLimits = Limits{CapacityBytes: minBufferBytes, MaxRequestBytes: testBodyBytes}

func TestStalledUploadIsRefusedWhenItsCapacityIsNeeded(t *testing.T) {
	runWithEchoServer(t, singleRequestLimits, func(t *testing.T, server *httptest.Server, gate *Gate) {
		stalledReader, stalledWriter := io.Pipe()
		defer stalledWriter.Close()
		stalledResult := make(chan string)
		go func() { stalledResult <- postBody(server, io.MultiReader(strings.NewReader("half"), stalledReader)) }()
		waitUntil(t, func() bool { return gate.GetUsedBytes() > 0 })

		waitUntil(t, func() bool { return postBody(server, strings.NewReader("whole")) == "whole" })
		require.NoError(t, stalledWriter.Close())
		require.Equal(t, apierror.Overloaded.String(), <-stalledResult)
	})
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	runWithEchoServer(t, singleRequestLimits, func(t *testing.T, server *httptest.Server, _ *Gate) {
		unread, err := server.Client().Post(server.URL+"/repeat", "text/plain", bytes.NewReader(make([]byte, 4000)))
		require.NoError(t, err)
		defer unread.Body.Close()

		waitUntil(t, func() bool { return postBody(server, strings.NewReader("next")) == "next" })
		_, err = io.Copy(io.Discard, unread.Body)
		require.Error(t, err)
	})
}
