package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A stream that is silent for a few of its heartbeat intervals counts as failed.
const (
	decisionsIdleTimeout = 5 * time.Second
	sweepIdleTimeout     = time.Second
	maxOpenDelay         = 15 * time.Second
	// minStreamProbeDelay exceeds the heartbeat interval of the sweep and verdict streams.
	minStreamProbeDelay = 400 * time.Millisecond
)

// errStreamComplete ends followStream without an error.
var errStreamComplete = errors.New("stream is complete")

// errSwitchReplica makes followStream continue on the next replica.
var errSwitchReplica = errors.New("another replica may have a better response")

// FollowDecisions passes the decision feed to handle, in order and without repeating a decision, across
// replica failures. It returns nil once request.ThroughCommitIndex is reached. It returns an error when handle
// does, when ctx ends, when the cursor is refused, or when no replica has answered for Config.RetryTimeout.
func (c *Client) FollowDecisions(ctx context.Context, request *bcrv1.StreamDecisionsRequest, handle func(*bcrv1.StreamDecisionsResponse) error) error {
	request = proto.CloneOf(request)
	return followStream(ctx, c, c.StreamDecisions, request, decisionsIdleTimeout, func(response *bcrv1.StreamDecisionsResponse) error {
		if count := len(response.GetDecisions()); count > 0 {
			request.From = proto.CloneOf(response.GetDecisions()[count-1].GetCursor())
			request.From.Ordinal++
		}
		if err := handle(response); err != nil {
			return err
		}
		if through := request.GetThroughCommitIndex(); through != 0 && response.GetCommitIndex() >= through {
			return errStreamComplete
		}
		return nil
	})
}

// FollowSweep is FollowDecisions for the sweep feed, which has no end. Unless request.SeriesOnly is set, it prefers the
// gateways of Config.GatewayURLs.
func (c *Client) FollowSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	request = proto.CloneOf(request)
	if c.gateways != nil && !request.GetSeriesOnly() {
		return c.followRelayedSweep(ctx, request, handle)
	}
	return c.followSweep(ctx, request, handle)
}

// followSweep advances request.
func (c *Client) followSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	return followStream(ctx, c, c.StreamSweep, request, sweepIdleTimeout, func(response *bcrv1.StreamSweepResponse) error {
		request.RegistryEpoch, request.FromSequence = response.GetRegistryEpoch(), response.GetNextSequence()
		return handle(response)
	})
}

type openStreamFunc[Request, Response any] func(context.Context, *Request) (*connect.ServerStreamForClient[Response], error)

// followStream reopens a stream on the next replica after each failure. handle must advance request.
func followStream[Request, Response any](ctx context.Context, client *Client, open openStreamFunc[Request, Response], request *Request, idleTimeout time.Duration, handle func(*Response) error) error {
	target := client.replicas.startFailover(ctx, false)
	// stalledTime is the time without progress. A wait adds at most its timeout, because any excess is a pause of this process.
	stalledTime, waitStart := time.Duration(0), time.Now()
	// uploadTime extends the wait for a first response. It is positive while the stream has a slot of client.uploads.
	var uploadTime time.Duration
	endWait := func() {
		stalledTime, waitStart = stalledTime+min(time.Since(waitStart), idleTimeout+uploadTime+maxBackoff), time.Now()
	}
	// isMisconfigured describes the latest attempt at each URL.
	isMisconfigured := make([]bool, len(client.replicas.urls))
	openDelay := client.getOpenDelay(request)
	for isStarting := true; ; {
		var handleErr error
		openTime, isOpened := time.Now(), false
		endUpload := func() {
			if endWait(); uploadTime > 0 {
				client.uploads.releaseSlot(isOpened, time.Since(openTime) < idleTimeout/4)
			}
			uploadTime = 0
		}
		sent := client.replicas.binder.current.Load()
		streamCtx, cancelWithCause := context.WithCancelCause(target.bindContext(ctx))
		cancelStream := target.cancelOnSilence(streamCtx, cancelWithCause, max(idleTimeout/4, minStreamProbeDelay))
		streamErr := readStream(streamCtx, open, request, idleTimeout+uploadTime+openDelay.getDuration(), idleTimeout, func(response *Response) bool {
			openDelay.recordWait(!isOpened, openTime)
			client.replicas.silence.recordData(target.index)
			isOpened, isStarting = true, false
			if endUpload(); isProgress(response) || time.Since(openTime) > client.config.RetryTimeout {
				stalledTime, target.failureCount = 0, 0
			}
			handleErr = handle(response)
			waitStart = time.Now()
			return handleErr == nil
		})
		cancelStream()
		endUpload()
		hasTimedOut := !isOpened && time.Since(openTime) >= idleTimeout
		openDelay.recordWait(hasTimedOut, openTime)
		if errors.Is(handleErr, errStreamComplete) {
			return nil
		}
		if errors.Is(handleErr, errSwitchReplica) {
			streamErr = handleErr
		} else if handleErr != nil {
			return handleErr
		}
		failure := client.replicas.binder.reviewFailure(ctx, sent, convertError(streamErr, target.getURL().Host))
		if isMisconfigured[target.index] = isMisconfiguration(streamErr); slices.Contains(isMisconfigured, false) {
			failure = limitToOneURL(streamErr, failure)
		}
		if !target.selectNextReplica(ctx) {
			return ctx.Err()
		}
		if endWait(); !apierror.IsRetryable(failure) || stalledTime > client.config.RetryTimeout {
			return failure
		}
		// A small request is queued too, because the other streams of its book fill the link.
		if shard, hasWallets := any(request).(*bcrv1.StreamVerdictsRequest); hasTimedOut && hasWallets {
			queuedTime, hasSlot := client.uploads.acquireSlot(ctx, client.config.RetryTimeout-stalledTime, isStarting)
			if !hasSlot {
				return cmp.Or(ctx.Err(), error(failure))
			}
			stalledTime, waitStart, uploadTime = stalledTime+queuedTime, time.Now(), upload.GetMaxDuration(int64(proto.Size(shard)))
		}
	}
}

// openDelay is the duration of the latest wait for a stream's first response, which extends the timeout of the next one. In a process
// that lacks CPU time, attempts with a fixed timeout would themselves keep causing the delay. Probes still detect a silent replica
// early. A nil *openDelay stays 0.
type openDelay struct{ duration atomic.Int64 }

// getOpenDelay returns nil except for the sweep feed, which has the shortest timeout and no queue of attempts.
func (c *Client) getOpenDelay(request any) *openDelay {
	if _, isSweep := request.(*bcrv1.StreamSweepRequest); isSweep {
		return &c.sweepOpenDelay
	}
	return nil
}

func (d *openDelay) getDuration() time.Duration {
	if d == nil {
		return 0
	}
	return time.Duration(d.duration.Load())
}

func (d *openDelay) recordWait(hasEnded bool, openTime time.Time) {
	if d != nil && hasEnded {
		d.duration.Store(int64(min(time.Since(openTime), maxOpenDelay)))
	}
}

// isProgress is false for a response of a verdict stream that neither changes nor confirms the verdicts. Streams that fail after
// only such responses would leave them outdated for ever.
func isProgress(response any) bool {
	verdicts, _ := response.(*bcrv1.StreamVerdictsResponse)
	return verdicts.GetPendingCount() == 0 || len(verdicts.GetChanges()) > 0
}

// confirmsCleanVerdicts reports whether every clean verdict is current after response. A third party's claims can keep other
// wallets pending indefinitely.
func confirmsCleanVerdicts(response *bcrv1.StreamVerdictsResponse) bool {
	return response.GetPendingCount() == 0 || response.GetCleanVerdictsCurrent()
}

// readStream passes one stream's responses to yield until it returns false, and otherwise returns why the
// stream ended. firstTimeout applies to the first response. Time spent in yield does not count toward idleTimeout.
func readStream[Request, Response any](ctx context.Context, open openStreamFunc[Request, Response], request *Request, firstTimeout, idleTimeout time.Duration, yield func(*Response) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(firstTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := open(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // Before Close, which would otherwise drain the stream.
	for stream.Receive() {
		idleTimer.Stop()
		if !yield(stream.Msg()) {
			return nil
		}
		idleTimer.Reset(idleTimeout)
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return errors.New("the replica ended the stream")
}
