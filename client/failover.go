package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/unary"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	backoffStep = 20 * time.Millisecond
	maxBackoff  = 200 * time.Millisecond
	// A claim backs off longer after OVERLOADED, because each refused attempt takes capacity from a replica.
	minOverloadBackoff, maxOverloadBackoff = 80 * time.Millisecond, 640 * time.Millisecond
)

type attemptURLKey struct{}

// replicaSet is the HTTP client of the generated clients. It sends a request to the replica in the request's
// context, or else to the current one.
type replicaSet struct {
	httpClient *http.Client
	urls       []*url.URL
	// verdictClients has one client for each of urls.
	verdictClients []*unary.Client
	currentIndex   atomic.Int64
}

func (s *replicaSet) Do(request *http.Request) (*http.Response, error) {
	target, ok := request.Context().Value(attemptURLKey{}).(*url.URL)
	if !ok {
		target = s.urls[s.currentIndex.Load()]
	}
	// Attempts share one header map, which the transport may still be reading for a canceled attempt.
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = target.Scheme, target.Host, target.Host
	request.URL.Path = strings.TrimSuffix(target.Path, "/") + request.URL.Path
	if request.ContentLength > upload.LargeBytes {
		request = upload.AwaitAdmission(request)
	}
	response, err := s.httpClient.Do(request)
	if err == nil {
		response.Body = upload.WatchResponse(response.Body, func() { upload.ExtendTimeout(request.Context(), 0) })
	}
	return response, err
}

// rotation is one call's round-robin iteration over the replicas.
type rotation struct {
	replicas     *replicaSet
	index        int64
	failureCount int
	// retryDeadline is set for a unary call.
	retryDeadline time.Time
}

func (s *replicaSet) startRotation(ctx context.Context) rotation {
	if index, ok := ctx.Value(firstReplicaKey{}).(int); ok && index >= 0 && index < len(s.urls) {
		return rotation{replicas: s, index: int64(index)}
	}
	return rotation{replicas: s, index: s.currentIndex.Load()}
}

func (r *rotation) getURL() *url.URL { return r.replicas.urls[r.index] }

func (r *rotation) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, attemptURLKey{}, r.getURL())
}

// failOver moves to the next replica, after a backoff if every replica has failed once more. It returns
// false if ctx has ended.
func (r *rotation) failOver(ctx context.Context) bool {
	replicaCount := len(r.replicas.urls)
	nextIndex := (r.index + 1) % int64(replicaCount)
	if !errors.Is(ctx.Err(), context.Canceled) {
		r.replicas.currentIndex.CompareAndSwap(r.index, nextIndex)
	}
	r.index = nextIndex
	r.failureCount++
	if r.failureCount%replicaCount == 0 {
		backoff := min(backoffStep*time.Duration(r.failureCount/replicaCount), maxBackoff)
		return wait.SleepWithJitter(ctx, backoff) == nil
	}
	return ctx.Err() == nil
}

// retrier repeats a unary call until it succeeds, fails for good, or retryTimeout has passed.
type retrier struct {
	replicas       *replicaSet
	attemptTimeout time.Duration
	retryTimeout   time.Duration
	// isClaim selects the longer backoff after OVERLOADED, which a refutation cannot afford.
	isClaim bool
}

func (r retrier) wrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		isWrite := request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects
		call := r
		call.isClaim = request.Spec().Procedure == bcrv1connect.RegistryServiceSubmitClaimProcedure
		err = call.retryCall(ctx, func(target *rotation, timeout time.Duration) (mayBeApplied bool, err error) {
			var wasSent bool
			attemptCtx := upload.WithRetryTime(target.bindContext(ctx), time.Until(target.retryDeadline))
			response, wasSent, err = sendAttempt(attemptCtx, next, request, timeout)
			return isWrite && wasSent && !isRefusal(err), err
		})
		return response, err
	}
}

// attemptFunc makes one attempt of a call on the current replica of target.
type attemptFunc func(target *rotation, timeout time.Duration) (mayBeApplied bool, err error)

func (r retrier) retryCall(ctx context.Context, attempt attemptFunc) error {
	attemptTimeout := r.attemptTimeout
	rotation := r.replicas.startRotation(ctx)
	rotation.retryDeadline = time.Now().Add(r.retryTimeout)
	anyMayBeApplied := false
	isEveryReplicaMisconfigured := true
	var overloadBackoff time.Duration // The first refusal fails over at once, since another replica may be idle.
	for {
		mayBeApplied, err := attempt(&rotation, attemptTimeout)
		if err == nil {
			return nil
		}
		anyMayBeApplied = anyMayBeApplied || mayBeApplied
		if connect.CodeOf(err) == connect.CodeDeadlineExceeded || os.IsTimeout(err) {
			attemptTimeout += attemptTimeout / 2
		}
		failure := convertError(err, rotation.getURL().Host)
		if r.isClaim && failure.Reason == apierror.Overloaded {
			_ = wait.SleepWithJitter(ctx, overloadBackoff) // failOver checks ctx.
			overloadBackoff = min(max(2*overloadBackoff, minOverloadBackoff), maxOverloadBackoff)
		}
		isEveryReplicaMisconfigured = isEveryReplicaMisconfigured && isMisconfiguration(err)
		if isEveryReplicaMisconfigured && rotation.failureCount == len(r.replicas.urls)-1 {
			return getOutcome(failure, anyMayBeApplied)
		}
		if !apierror.IsRetryable(failure) || !rotation.failOver(ctx) || time.Now().After(rotation.retryDeadline) {
			return getOutcome(failure, anyMayBeApplied)
		}
	}
}

// sendAttempt makes one attempt. wasSent is false if the attempt never had a connection.
func sendAttempt(ctx context.Context, next connect.UnaryFunc, request connect.AnyRequest, timeout time.Duration) (response connect.AnyResponse, wasSent bool, err error) {
	ctx, cancel := upload.WithTimeout(ctx, timeout)
	defer cancel()
	var wasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		wasConnected.Store(true)
		upload.ExtendTimeout(ctx, 0) // After a long wait for the connection, an early timeout would close it.
	}}
	response, err = next(httptrace.WithClientTrace(ctx, trace), request)
	return response, wasConnected.Load(), err
}

// isMisconfiguration reports whether err shows a wrong URL or certificate authority, which no retry overcomes.
func isMisconfiguration(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(tls.RecordHeaderError)) ||
		connect.CodeOf(err) == connect.CodeUnimplemented
}

// isRefusal reports whether err is a replica's statement that the attempt never takes effect.
func isRefusal(err error) bool {
	answer := connecterror.Decode(err)
	return answer != nil && answer.Reason != apierror.OutcomeUnknown && answer.Reason != apierror.Internal
}

// getOutcome returns the error of a call whose last attempt ended with failure. A refusal covers only its own
// attempt, unless it is conclusive.
func getOutcome(failure *apierror.Error, mayBeApplied bool) error {
	if !mayBeApplied || failure.IsConclusive() {
		return failure
	}
	return apierror.New(apierror.OutcomeUnknown, "outcome unknown, resend the same request; last attempt: %v", failure)
}
