package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// throttledServer sends content at bytesPerSecond. Its first response stalls after stallOffset bytes, unless that is 0.
type throttledServer struct {
	content                     []byte
	bytesPerSecond, stallOffset int
	requestCount                atomic.Int64
}

func (s *throttledServer) Do(request *http.Request) (*http.Response, error) {
	ctx, isFirst := request.Context(), s.requestCount.Add(1) == 1
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		offset := 0
		for chunk := range slices.Chunk(s.content, s.bytesPerSecond) {
			if wait.Sleep(ctx, time.Second) != nil {
				return
			}
			count, err := writer.Write(chunk)
			if offset += count; err != nil || isFirst && offset == s.stallOffset {
				return
			}
		}
		writer.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: reader}, nil
}

func TestSourceDownloadContinuesWhileItMakesProgress(t *testing.T) {
	content, err := proto.Marshal(&bcrv1.PrepareClaimResponse{ProvenMembers: make([]byte, 1_000_000)})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		bytesPerSecond, stallOffset int
		expectedReason              apierror.Reason
		expectedRequestCount        int64
		maxDuration                 time.Duration
	}{
		"slow download":          {5000, 0, 0, 1, 201 * time.Second},
		"stalled download":       {5000, 500_000, 0, 2, 330 * time.Second},
		"below the minimum rate": {10, 0, apierror.Unavailable, 1, 91 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &throttledServer{content: content, bytesPerSecond: test.bytesPerSecond, stallOffset: test.stallOffset}
				sources, startTime := NewSourceSet(newSourceClient(server, "http://source.invalid")), time.Now()
				_, _, err := CallSourcesWithTimeout(t.Context(), sources, 0, func(ctx context.Context, source Source) (any, error) {
					return source.PrepareClaim(ctx, &bcrv1.PrepareClaimRequest{})
				})
				require.Equal(t, test.expectedReason, apierror.ReasonOf(err), err)
				require.Equal(t, test.expectedRequestCount, server.requestCount.Load())
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}

// chunkedServer decodes the responses of next as HTTP/1.1 chunks.
type chunkedServer struct{ next *throttledServer }

func (s chunkedServer) Do(request *http.Request) (*http.Response, error) {
	response, err := s.next.Do(request)
	response.Body = io.NopCloser(httputil.NewChunkedReader(response.Body))
	return response, err
}

func TestSteadyChunkedDownloadIsNotRepeated(t *testing.T) {
	content, err := proto.Marshal(&bcrv1.PrepareClaimResponse{ProvenMembers: make([]byte, 1_000_000)})
	require.NoError(t, err)
	var encoded bytes.Buffer
	writer := httputil.NewChunkedWriter(&encoded)
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	synctest.Test(t, func(t *testing.T) {
		server := &throttledServer{content: encoded.Bytes(), bytesPerSecond: 5000}
		sources := NewSourceSet(newSourceClient(chunkedServer{server}, "http://source.invalid"))
		_, _, err := CallSourcesWithTimeout(t.Context(), sources, 0, func(ctx context.Context, source Source) (any, error) {
			return source.PrepareClaim(ctx, &bcrv1.PrepareClaimRequest{})
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, server.requestCount.Load())
	})
}
