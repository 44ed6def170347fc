package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const minBackoff, maxBackoff = 20 * time.Millisecond, 200 * time.Millisecond

// failover is one call's iteration over the replicas, in rounds that try each replica once.
//
// One goroutine owns it. Unlike CallSources it never hedges: an attempt ends before the next begins, so the retrier can tell
// whether a write may have been applied.
type failover struct {
	replicas     *replicaSet
	index        int64
	balancesLoad bool
	// waitsForTimeout disables cancelOnSilence.
	waitsForTimeout bool
	// wasSilent reports that errSilent ended the last attempt.
	wasSilent bool
	// lackedQuorum reports that an attempt of this call got NO_QUORUM, so some replicas have probably failed.
	lackedQuorum bool
	failureCount int
	// hasFailed marks the replicas of the current round. It is nil before the first failure.
	hasFailed []bool
	// isAvoided reports that the replica at index has failed recently, like all that remain in this round.
	isAvoided bool
	backoff   wait.Backoff
	// wasOverloaded and overloadBackoff are for a claim or a read.
	wasOverloaded   bool
	overloadBackoff wait.Backoff
}

func (s *replicaSet) startFailover(ctx context.Context, balancesLoad bool) failover {
	return s.startFailoverAt(ctx, balancesLoad, -1)
}

// startFailoverAt begins with the replica at preferredIndex whatever its load, unless that is -1 or the replica has just failed.
func (s *replicaSet) startFailoverAt(ctx context.Context, balancesLoad bool, preferredIndex int) failover {
	started := failover{replicas: s, balancesLoad: balancesLoad, backoff: wait.Backoff{Min: minBackoff, Max: maxBackoff}}
	if index, ok := ctx.Value(firstReplicaKey{}).(int); ok && index >= 0 && index < len(s.urls) {
		started.index = int64(index)
	} else if balancesLoad && preferredIndex >= 0 {
		started.index, started.isAvoided = s.load.selectReplica(int64(preferredIndex), nil, false)
	} else {
		started.index, started.isAvoided = s.load.selectReplica(s.currentIndex.Load(), nil, balancesLoad)
	}
	return started
}

func (f *failover) getURL() *url.URL { return f.replicas.urls[f.index] }

func (f *failover) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, attemptURLKey{}, f.getURL())
}

// selectNextReplica moves to the next replica, after a backoff if every replica has failed once more. It returns
// false if ctx has ended.
func (f *failover) selectNextReplica(ctx context.Context) bool {
	replicaCount, failedIndex := len(f.replicas.urls), f.index
	if f.failureCount++; f.failureCount == 1 {
		f.hasFailed = make([]bool, replicaCount)
		f.backoff.Reset()
	}
	f.hasFailed[failedIndex] = true
	if f.skipSilentReplicas(); f.failureCount%replicaCount == 0 {
		clear(f.hasFailed)
		_ = f.backoff.Sleep(ctx) // The result reports the end of ctx.
		f.skipSilentReplicas()
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		f.index, f.isAvoided = f.replicas.load.selectReplica(failedIndex+1, f.hasFailed, f.balancesLoad)
		f.replicas.currentIndex.CompareAndSwap(failedIndex, f.index)
	}
	return ctx.Err() == nil
}

// skipSilentReplicas counts the other replicas that are known to be silent as failures of this round, after NO_QUORUM.
// An election would otherwise end while the call waits for one of them.
func (f *failover) skipSilentReplicas() {
	for index, hasFailed := range f.hasFailed {
		if f.lackedQuorum && !hasFailed && int64(index) != f.index && f.replicas.silence.isKnownSilent(int64(index)) {
			f.hasFailed[index] = true
			f.failureCount++
		}
	}
}

// recordError makes other calls avoid the current replica if it is the cause of err.
func (f *failover) recordError(err error, reason apierror.Reason) {
	f.lackedQuorum = f.lackedQuorum || reason == apierror.NoQuorum
	if (isReplicaFailure(reason) && connect.CodeOf(err) != connect.CodeCanceled) || isMisconfiguration(err) {
		f.replicas.load.recordFailure(f.index)
	}
}

// sendAttempt makes one attempt. wasSent is false if the attempt never had a connection.
func (f *failover) sendAttempt(
	ctx context.Context, next connect.UnaryFunc, request connect.AnyRequest, timeout time.Duration,
) (response connect.AnyResponse, wasSent bool, err error) {
	f.replicas.load.startAttempt(f.index) // Nothing may block between the selection and this.
	delay := probeDelay
	if f.wasSilent || f.lackedQuorum { // Hosts that fail together do not fail at the same instant.
		delay = 0
	}
	ctx, cancel := upload.WithTimeout(f.bindContext(ctx), timeout)
	defer f.cancelOnSilence(ctx, cancel, delay)()
	var wasConnected atomic.Bool
	response, err = next(traceConnection(ctx, &wasConnected), request)
	f.replicas.load.finishAttempt(f.index, err == nil)
	f.wasSilent = errors.Is(context.Cause(ctx), errSilent)
	if connect.CodeOf(err) == connect.CodeCanceled && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		// An extensible timeout cancels ctx, and Connect reports ctx.Err instead of the cause.
		err = connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	}
	return response, wasConnected.Load(), err
}

type wasConnectedKey struct{}

// traceConnection returns a context whose request sets wasConnected when it gets a connection.
func traceConnection(ctx context.Context, wasConnected *atomic.Bool) context.Context {
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		wasConnected.Store(true)
		upload.ExtendTimeout(ctx, 0) // After a long wait for the connection, an early timeout would close it.
	}}
	return httptrace.WithClientTrace(context.WithValue(ctx, wasConnectedKey{}, wasConnected), trace)
}

// isReplicaFailure reports whether the replica that ended an attempt with reason would probably fail the next one too.
func isReplicaFailure(reason apierror.Reason) bool {
	return reason == apierror.Unavailable || reason == apierror.NoQuorum || reason == apierror.Recovering || reason == apierror.StorageFailure
}
