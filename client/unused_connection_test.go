package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnusedConnectionIsClosedBeforeTheServerWouldCloseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialTime, serverTimeout = time.Second, 10 * time.Second
		dialed, accepted := net.Pipe()
		defer accepted.Close()
		httpClient, err := newHTTPClient("", func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(dialTime)
			return dialed, nil
		}, 1)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), dialTime/2)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://replica", nil)
		require.NoError(t, err)
		_, err = httpClient.Do(request) //nolint:bodyclose // The call fails.
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, accepted.SetReadDeadline(time.Now().Add(serverTimeout)))
		_, err = accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
