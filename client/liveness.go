package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	livenessInterval = time.Second
	// maxSilentIntervals is a count, and not a time, so that a pause of this process does not end a call.
	maxSilentIntervals = 12
)

var errUnresponsive = errors.New("the replica does not answer")

// livenessClient sends the requests that can take any time. It ends one whose replica stops answering probes.
type livenessClient struct{ replicas *replicaSet }

func (c livenessClient) Do(request *http.Request) (*http.Response, error) {
	target := c.replicas.getTarget(request.Context())
	index := int64(slices.Index(c.replicas.urls, target))
	// A paused replica would execute the request when it resumes. After any other failure of the probe, the request reports the cause.
	startTime := time.Now()
	if c.replicas.sendProbe(index, make(chan struct{}, 1)); time.Since(startTime) >= dialTimeout && !c.replicas.silence.isHeardSince(index, startTime) {
		return nil, errUnresponsive
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), attemptURLKey{}, target))
	go func() { cancel(c.waitForSilence(ctx, index)) }()
	response, err := c.replicas.Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, replaceCancellation(ctx, err)
	}
	response.Body = monitoredBody{response.Body, ctx, cancel}
	return response, nil
}

// waitForSilence returns errUnresponsive, unless ctx ends first.
func (c livenessClient) waitForSilence(ctx context.Context, index int64) error {
	for silentCount := 0; silentCount < maxSilentIntervals; {
		startTime := time.Now()
		if silentCount > 0 {
			go c.replicas.sendProbe(index, make(chan struct{}, 1))
		}
		if err := wait.Sleep(ctx, livenessInterval); err != nil {
			return err
		}
		if silentCount++; c.replicas.silence.isHeardSince(index, startTime) {
			silentCount = 0
		}
	}
	return errUnresponsive
}

func replaceCancellation(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errUnresponsive) {
		return errUnresponsive
	}
	return err
}

// monitoredBody ends the probes when it is closed.
type monitoredBody struct {
	body   io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	return count, replaceCancellation(b.ctx, err)
}

func (b monitoredBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
