package upload

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
)

// AwaitAdmission returns request with a body that http.Transport sends once the server has admitted it. Each interim
// response restarts the timeout of its context. It modifies request.Header, and the caller must cancel the context.
func AwaitAdmission(request *http.Request) *http.Request {
	request.Header.Set("Expect", "100-continue")
	ctx := request.Context()
	if PrefersHeartbeats(ctx) {
		request.Header.Set("Prefer", HeartbeatPreference)
	}
	body := &queuedBody{ReadCloser: request.Body, admitted: make(chan struct{}), ctx: ctx}
	var admittedBytes int64 // Both hooks run on the connection's reading goroutine.
	traced := request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got100Continue: sync.OnceFunc(func() {
			admittedBytes = request.ContentLength
			close(body.admitted)
		}),
		Got1xxResponse: func(statusCode int, _ textproto.MIMEHeader) error {
			if statusCode == http.StatusProcessing {
				body.isQueued.Store(true)
			}
			ExtendTimeout(ctx, admittedBytes)
			return nil
		},
	}))
	traced.Body = body
	return traced
}

// queuedBody overrides the transport's ExpectContinueTimeout once the server has said that the request is queued.
type queuedBody struct {
	io.ReadCloser
	isQueued atomic.Bool
	admitted chan struct{}
	ctx      context.Context
}

func (b *queuedBody) Read(buffer []byte) (int, error) {
	if b.isQueued.Load() {
		select {
		case <-b.admitted:
		case <-b.ctx.Done():
			return 0, context.Cause(b.ctx)
		}
	}
	return b.ReadCloser.Read(buffer)
}
