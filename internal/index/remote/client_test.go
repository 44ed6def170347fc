package remote

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
)

// stallingPeer is a connect.HTTPClient whose stream has one empty message after messageDelay, and is then silent.
type stallingPeer struct{ messageDelay time.Duration }

func (p stallingPeer) Do(request *http.Request) (*http.Response, error) {
	body, output := io.Pipe()
	time.AfterFunc(p.messageDelay, func() { _, _ = output.Write(make([]byte, 5)) })
	context.AfterFunc(request.Context(), func() { output.CloseWithError(request.Context().Err()) })
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": request.Header["Content-Type"]}, Body: body}, nil
}

func TestCopySegmentFailsAMinuteAfterTheLastMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		peer, startTime := stallingPeer{messageDelay: 50 * time.Second}, time.Now()
		err := NewClient(peer, "http://index.example").CopySegment(ctx, index.SegmentInfo{}, io.Discard)
		require.Equal(t, peer.messageDelay+time.Minute, time.Since(startTime))
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
		require.ErrorContains(t, err, "sent no data")
	})
}

func TestGetCoverageFailsAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		_, err := NewClient(stallingPeer{}, "http://index.example").GetCoverage(ctx)
		require.Error(t, err)
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}
