package upload

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 3 * time.Second

// startQueuedRequest sends a request and answers it with heartbeats for twice testTimeout, during which no body may
// arrive. It returns the server's end of the connection, and the result of the request.
func startQueuedRequest(t *testing.T) (net.Conn, <-chan error) {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { serverEnd.Close() })
	transport := &http.Transport{
		DialContext:           func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil },
		ExpectContinueTimeout: time.Second,
	}
	ctx, cancel := WithTimeout(t.Context(), testTimeout)
	t.Cleanup(func() { cancel(nil) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://replica.test", strings.NewReader("body"))
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		response, err := transport.RoundTrip(AwaitAdmission(request))
		if err == nil {
			err = response.Body.Close()
		}
		result <- err
	}()
	_, err = http.ReadRequest(bufio.NewReader(serverEnd))
	require.NoError(t, err)
	for range 4 {
		writeStatus(t, serverEnd, "102 Processing")
		require.NoError(t, serverEnd.SetReadDeadline(time.Now().Add(testTimeout/2)))
		_, err = serverEnd.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	require.NoError(t, serverEnd.SetReadDeadline(time.Time{}))
	return serverEnd, result
}

func writeStatus(t *testing.T, connection net.Conn, status string) {
	_, err := io.WriteString(connection, "HTTP/1.1 "+status+"\r\n\r\n")
	require.NoError(t, err)
}

func TestQueuedRequestSendsItsBodyOnlyAfterAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverEnd, result := startQueuedRequest(t)
		writeStatus(t, serverEnd, "100 Continue")
		body, err := io.ReadAll(io.LimitReader(serverEnd, int64(len("body"))))
		require.NoError(t, err)
		require.Equal(t, "body", string(body))
		writeStatus(t, serverEnd, "204 No Content")
		require.NoError(t, <-result)
	})
}

func TestQueuedRequestTimesOutWhenHeartbeatsStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, result := startQueuedRequest(t)
		start := time.Now()
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
		require.Equal(t, testTimeout/2, time.Since(start))
	})
}

func TestOnlyALastAttemptWithTimeToWaitPrefersHeartbeats(t *testing.T) {
	require.False(t, PrefersHeartbeats(WithRetryTime(t.Context(), time.Minute)))
	require.True(t, PrefersHeartbeats(WithRetryTime(t.Context(), time.Second)))
	for timeout, expected := range map[time.Duration]bool{MaxQueueTime: false, time.Hour: true} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		require.Equal(t, expected, PrefersHeartbeats(WithRetryTime(ctx, -time.Second)))
		cancel()
	}
}
