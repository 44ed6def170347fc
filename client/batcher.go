package client

import (
	"cmp"
	"context"
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// The measurements are in journal/multiplexing.md and journal/client-cpu.md.
const (
	// A batch is sent once it has 1/targetRequestCount of its batcher's calls in progress, or after its delay. So that many
	// concurrent calls are never delayed, and more wait for a fraction of their latency.
	targetRequestCount = 3
	// The delay is delayPerCall for each call that the batch should have, within these bounds. See journal/path-pacing.md.
	minBatchDelay, maxBatchDelay, delayPerCall = 4 * time.Millisecond, 12 * time.Millisecond, 250 * time.Microsecond
	// A batch of the calls of claims also needs one call for each claimsPerBatchedCall of their client's claims in progress. Most of
	// those wait for their commit, so few of the short reads before it overlap.
	claimsPerBatchedCall = 16
	// claimsPerReplicaCall replaces it for a replica, which evaluates or verifies the calls of a batch in turn. See journal/claim-cycle.md.
	claimsPerReplicaCall = 32
	// The calls of a source divide among its shards, so their batches fill more slowly. See journal/claim-parts.md.
	maxSourceBatchDelay = 40 * time.Millisecond
	// streamEndTimeout is how long a batch without callers waits for the end of its response, which keeps the connection.
	streamEndTimeout = 500 * time.Millisecond
)

// claimCountKey is the context key of the *atomic.Int64 that counts the claims in progress on the client of a call.
type claimCountKey struct{}

// trackClaim counts a claim in progress until the caller calls finish. The calls of that claim must use the returned context.
func (c *Client) trackClaim(ctx context.Context) (_ context.Context, finish func()) {
	c.claimCount.Add(1)
	return context.WithValue(ctx, claimCountKey{}, &c.claimCount), func() { c.claimCount.Add(-1); trial.CountClaim() }
}

// countClaims returns the number of claims in progress on the client of a call, or 0 if the call is not a claim's.
func countClaims(ctx context.Context) int64 {
	if claimCount, isClaim := ctx.Value(claimCountKey{}).(*atomic.Int64); isClaim {
		return claimCount.Load()
	}
	return 0
}

// batcher collects concurrent calls of one method on one server into batches.
type batcher[Request, Result any] struct {
	// A batch is full with maxCallCount calls, or fullBytes of their requests.
	maxCallCount, fullBytes int
	// countSharedBytes, unless nil, returns the bytes of request that a batch with the earlier requests need not send again.
	countSharedBytes func(earlier []Request, request Request) int
	// maxDelay, unless 0, replaces maxBatchDelay.
	maxDelay time.Duration
	// claimsPerCall, unless 0, replaces claimsPerBatchedCall.
	claimsPerCall int64
	// send returns once it has sent each result that it will get to the channel of its call.
	send func(*batch[Request, Result]) error
	// callCount counts the calls in progress, whether they are in a batch or not.
	callCount atomic.Int64

	mutex sync.Mutex
	// open is the batch that accepts calls, or nil. Only the holder of mutex changes it.
	open atomic.Pointer[batch[Request, Result]]
}

// batch is the calls of one request. The batcher's mutex guards the slices while the batch is open, and they are immutable afterwards.
type batch[Request, Result any] struct {
	// callers has the context of each call.
	callers   []context.Context
	requests  []Request
	results   []chan *Result
	byteCount int
	// closed is closed when the batch accepts no more calls.
	closed chan struct{}

	// ctx ends soon after the last caller has left.
	ctx         context.Context
	cancel      context.CancelFunc
	callerCount atomic.Int64
	// err and wasConnected are final once the channels of results are closed.
	err          error
	wasConnected atomic.Bool
}

// startCall counts a call until finishCall, and returns the size of a batch that is worth sending. Below 2, the call goes alone.
func (b *batcher[Request, Result]) startCall(ctx context.Context) (targetSize int) {
	callCount := max(b.callCount.Add(1), countClaims(ctx)*targetRequestCount/cmp.Or(b.claimsPerCall, claimsPerBatchedCall))
	return int(callCount+targetRequestCount-1) / targetRequestCount
}

func (b *batcher[Request, Result]) finishCall() { b.callCount.Add(-1) }

// joinBatch has request sent in a batch. It returns nil if no other call came in time: the caller then sends it alone.
func (b *batcher[Request, Result]) joinBatch(ctx context.Context, request Request, byteCount, targetSize int) (*batch[Request, Result], <-chan *Result) {
	results := make(chan *Result, 1)
	joined, isFirst := b.appendCall(ctx, request, byteCount, targetSize, results)
	if !isFirst {
		return joined, results
	}
	if b.waitForCalls(joined, targetSize); len(joined.requests) == 1 {
		return nil, nil
	}
	go func() {
		joined.err = cmp.Or(b.send(joined), io.ErrUnexpectedEOF)
		for _, results := range joined.results {
			close(results)
		}
	}()
	return joined, results
}

func (b *batcher[Request, Result]) appendCall(
	ctx context.Context, request Request, byteCount, targetSize int, results chan *Result,
) (_ *batch[Request, Result], isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	joined := b.open.Load()
	if isFirst = joined == nil; isFirst {
		joined = &batch[Request, Result]{closed: make(chan struct{})}
		joined.ctx, joined.cancel = context.WithCancel(context.Background())
		b.open.Store(joined)
	}
	if b.countSharedBytes != nil {
		byteCount -= b.countSharedBytes(joined.requests, request)
	}
	joined.callers, joined.requests, joined.results = append(joined.callers, ctx), append(joined.requests, request), append(joined.results, results)
	joined.byteCount += byteCount
	joined.callerCount.Add(1)
	if len(joined.requests) >= min(targetSize, b.maxCallCount) || joined.byteCount >= b.fullBytes {
		b.open.Store(nil)
		close(joined.closed)
	}
	return joined, isFirst
}

// waitForCalls returns once joined is no longer open.
func (b *batcher[Request, Result]) waitForCalls(joined *batch[Request, Result], targetSize int) {
	select {
	case <-joined.closed:
	case <-time.After(min(max(time.Duration(targetSize)*delayPerCall, minBatchDelay), cmp.Or(b.maxDelay, maxBatchDelay))):
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.open.CompareAndSwap(joined, nil)
	}
}

// waitForResult fails if the batch ends without a result for the call. mayBeSent is false only if it has failed without a
// connection. If ctx ends first, the batch may still be sent for its other callers.
func (b *batch[Request, Result]) waitForResult(ctx context.Context, results <-chan *Result) (result *Result, mayBeSent bool, err error) {
	mayBeSent = true
	select {
	case result = <-results:
		if result == nil {
			mayBeSent, err = b.wasConnected.Load(), b.err
		}
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if b.callerCount.Add(-1) == 0 {
		time.AfterFunc(streamEndTimeout, b.cancel)
	}
	return result, mayBeSent, err
}
