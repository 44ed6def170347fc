package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// delayedStreams is a transport that answers each request after delay, with a stream of one empty message.
type delayedStreams struct {
	delay        time.Duration
	requestCount atomic.Int64
}

func (d *delayedStreams) RoundTrip(request *http.Request) (*http.Response, error) {
	d.requestCount.Add(1)
	if err := wait.Sleep(request.Context(), d.delay); err != nil {
		return nil, err
	}
	emptyEnvelope := io.NopCloser(bytes.NewReader(make([]byte, 5)))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/connect+proto"}}, Body: emptyEnvelope}, nil
}

// followDelayedSweep returns whether a message arrived within a minute, and the number of requests until then.
func followDelayedSweep(t *testing.T, delay time.Duration) (hasMessage bool, requestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		created, err := New(Config{ReplicaURLs: []string{"http://127.0.0.1:1"}, DialContext: new(net.Dialer).DialContext, RetryTimeout: time.Hour})
		require.NoError(t, err)
		created.SkipURLCheck()
		transport := &delayedStreams{delay: delay}
		created.replicas.httpClient.Transport, created.replicas.silence.httpClient.Transport = transport, transport
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = created.FollowSweep(ctx, &bcrv1.StreamSweepRequest{}, func(*bcrv1.StreamSweepResponse) error { return errStreamComplete })
		hasMessage, requestCount = err == nil, transport.requestCount.Load()
	})
	return hasMessage, requestCount
}

// In a process that lacks CPU time, the attempts themselves cause the delay.
func TestSlowProcessOpensTheSweepFeedInFewAttempts(t *testing.T) {
	defer racedetector.LimitProcessors()()
	for _, delay := range []time.Duration{sweepIdleTimeout * 9 / 10, sweepIdleTimeout * 11 / 10, 5 * sweepIdleTimeout} {
		hasMessage, requestCount := followDelayedSweep(t, delay)
		require.True(t, hasMessage, "delay %v", delay)
		require.LessOrEqual(t, requestCount, int64(1+delay/sweepIdleTimeout))
	}
}
