package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	minBackoff, maxBackoff = 20 * time.Millisecond, 200 * time.Millisecond
	// A claim or a read backs off longer after OVERLOADED, because each refused attempt takes capacity from a replica.
	minOverloadBackoff, maxOverloadBackoff = 80 * time.Millisecond, 640 * time.Millisecond
	// maxRetryAfter bounds the wait that a server can ask for.
	maxRetryAfter = 2 * time.Second
)

type attemptURLKey struct{}

// replicaSet is the HTTP client of the generated clients. It sends a request to the replica in the request's
// context, or else to the current one.
type replicaSet struct {
	httpClient *http.Client
	urls       []*url.URL
	binder     *registryBinder
	// credentials is nil without Config.Key.
	credentials  *credential.Issuer
	currentIndex atomic.Int64
	load         balancer
	silence      silenceDetector
	claims       *claimWindow
	// multiplexers has an element for each URL, by procedure.
	multiplexers map[string][]*multiplexer
	// serverErrorTimes maps the index of a URL to the time.Time of its latest HTTP 5xx.
	serverErrorTimes sync.Map
}

func (s *replicaSet) getTarget(ctx context.Context) *url.URL {
	if target, ok := ctx.Value(attemptURLKey{}).(*url.URL); ok {
		return target
	}
	return s.urls[s.currentIndex.Load()]
}

func (s *replicaSet) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	bound, err := s.binder.getBinding(ctx)
	if err != nil {
		return nil, convertCheckError(ctx, err, slices.Index(s.urls, s.getTarget(ctx)))
	}
	return s.sendRequest(request, bound)
}

func (s *replicaSet) sendRequest(request *http.Request, bound *binding) (*http.Response, error) {
	target := s.getTarget(request.Context())
	// Attempts share one header map, which the transport may still be reading for a canceled attempt.
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = target.Scheme, target.Host, target.Host
	request.URL.Path = strings.TrimSuffix(target.Path, "/") + request.URL.Path
	bound.setHeaders(request.Header)
	upload.SetAge(request)
	if err := s.credentials.SetHeader(request.Header); err != nil {
		return nil, err
	}
	if request.ContentLength > upload.LargeBytes {
		request = upload.AwaitAdmission(request)
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if isProxyRefusal(response) {
		response.Body.Close()
		return nil, proxyRefusal(response.StatusCode)
	}
	index := int64(slices.Index(s.urls, target))
	s.silence.recordData(index)
	if response.StatusCode >= http.StatusInternalServerError {
		s.serverErrorTimes.Store(index, time.Now())
	}
	response.Body = upload.WatchResponse(response.Body, func() {
		s.silence.recordData(index)
		upload.ExtendTimeout(request.Context(), 0)
	})
	return response, nil
}

// isRouteWithdrawn reports whether err is an HTTP 404 from a URL that has had a route since startTime. A proxy may withdraw one
// while its replica restarts.
func (s *replicaSet) isRouteWithdrawn(index int64, err error, startTime time.Time) bool {
	errorTime, hasFailed := s.serverErrorTimes.Load(index)
	return errors.Is(err, proxyRefusal(http.StatusNotFound)) && hasFailed && !errorTime.(time.Time).Before(startTime)
}

// proxyRefusal is the HTTP status with which something other than a replica's API refused a request.
type proxyRefusal int

func (r proxyRefusal) Error() string {
	return fmt.Sprintf("HTTP %d %s", int(r), http.StatusText(int(r)))
}

// isProxyRefusal lists only statuses that precede forwarding. A replica's own errors are JSON, and never have the status 413.
func isProxyRefusal(response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusRequestEntityTooLarge:
		return true
	case http.StatusRequestTimeout:
		return false
	default:
		return response.StatusCode >= http.StatusBadRequest && response.StatusCode <= http.StatusRequestHeaderFieldsTooLarge &&
			!strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	}
}

// failover is one call's iteration over the replicas, in rounds that try each replica once.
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

// retrier repeats a unary call until it succeeds, its error is not retryable, or retryTimeout has passed.
type retrier struct {
	replicas       *replicaSet
	attemptTimeout time.Duration
	retryTimeout   time.Duration
	// balancesLoad applies to the procedures that can be multiplexed. The others are few or urgent.
	balancesLoad bool
}

func (r retrier) wrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime := time.Now()
		if request.Spec().Procedure != bcrv1connect.RegistryServiceSubmitClaimProcedure {
			return r.retryCall(ctx, next, request, startTime)
		}
		isSealed := false
		hasTurn := r.replicas.claims.startClaim(ctx, startTime, startTime.Add(r.retryTimeout))
		defer func() { r.replicas.claims.finishClaim(isSealed) }()
		if !hasTurn {
			return nil, apierror.New(apierror.Overloaded, "the claim was not sent, because overloaded servers have yet to take the client's earlier claims")
		}
		response, err := r.retryCall(upload.WithStartTime(ctx, startTime), next, request, startTime)
		isSealed = err == nil
		return response, err
	}
}

// waitToResend reports whether a call may make another attempt after failure.
func (r retrier) waitToResend(ctx context.Context, target *failover, spec connect.Spec, failure *apierror.Error, startTime time.Time) bool {
	switch {
	case failure.Reason != apierror.Overloaded:
	case spec.Procedure == bcrv1connect.RegistryServiceSubmitClaimProcedure:
		r.backOffClaim(ctx, target, failure, startTime)
	case spec.IdempotencyLevel == connect.IdempotencyNoSideEffects:
		if target.wasOverloaded { // The first refusal fails over at once.
			_ = wait.Sleep(ctx, min(target.overloadBackoff.DrawDelay(), r.retryTimeout-time.Since(startTime))) // The result reports the end of ctx.
		}
		target.wasOverloaded = true
	}
	return ctx.Err() == nil && time.Since(startTime) <= r.retryTimeout
}

// backOffClaim waits before the resend of a claim that got refusal. The caller checks ctx.
func (r retrier) backOffClaim(ctx context.Context, target *failover, refusal *apierror.Error, startTime time.Time) {
	deadline := startTime.Add(r.retryTimeout)
	// The first refusal fails over without a backoff, since another replica may be idle. A window that can narrow replaces the backoff:
	// the claim then goes when another one ends, which has made room for it.
	if target.wasOverloaded && (target.waitsForTimeout || !r.replicas.claims.canNarrow()) {
		_ = wait.Sleep(ctx, max(target.overloadBackoff.DrawDelay(), min(refusal.RetryAfter, maxRetryAfter, time.Until(deadline))))
	}
	target.wasOverloaded = true
	if !target.waitsForTimeout { // A large claim may be refused for its own link, which says nothing about the others.
		r.replicas.claims.requeueClaim(ctx, startTime, deadline)
	}
}

func (r retrier) retryCall(ctx context.Context, next connect.UnaryFunc, request connect.AnyRequest, startTime time.Time) (connect.AnyResponse, error) {
	isWrite := request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects
	// The load selects the replica of a batch, and not of each call, because every further request costs both sides.
	procedure := request.Spec().Procedure
	target := r.replicas.startFailoverAt(ctx, r.balancesLoad && isAlwaysMultiplexed(procedure), r.replicas.findOpenBatch(procedure))
	target.waitsForTimeout = r.waitsForTimeout(request)
	attemptTimeout, retryDeadline := r.attemptTimeout, startTime.Add(r.retryTimeout)
	target.overloadBackoff = wait.Backoff{Min: minOverloadBackoff, Max: maxOverloadBackoff}
	mayBeApplied := false
	misconfigured := map[int64]bool{} // the URLs whose latest attempt showed a misconfiguration, by index
	for {
		sent := r.replicas.binder.current.Load()
		response, wasSent, err := target.sendAttempt(upload.WithRetryTime(ctx, time.Until(retryDeadline)), next, request, attemptTimeout)
		if err == nil && hasUnconfirmedVerdict(response) {
			return target.findConfirmedResponse(ctx, response, next, request, attemptTimeout), nil
		}
		if err == nil {
			return response, nil
		}
		mayBeApplied = mayBeApplied || (isWrite && wasSent && !isRefusal(err))
		if connect.CodeOf(err) == connect.CodeDeadlineExceeded || os.IsTimeout(err) {
			attemptTimeout += attemptTimeout / 2
		}
		failure := r.replicas.binder.reviewFailure(ctx, sent, convertError(err, target.getURL().Host))
		target.recordError(err, failure.Reason)
		if delete(misconfigured, target.index); isMisconfiguration(err) && !r.replicas.isRouteWithdrawn(target.index, err, startTime) {
			misconfigured[target.index] = true
		}
		if len(misconfigured) == len(r.replicas.urls) {
			return nil, getOutcome(failure, mayBeApplied)
		}
		failure = target.limitDenialToOneReplica(request.Spec().Procedure, limitToOneURL(err, failure), mayBeApplied)
		if !apierror.IsRetryable(failure) || !target.selectNextReplica(ctx) || !r.waitToResend(ctx, &target, request.Spec(), failure, startTime) {
			return nil, getOutcome(failure, mayBeApplied)
		}
	}
}

// waitsForTimeout is true for an upload, which can delay a probe on its link, and for an operator's command, which is too
// expensive to repeat.
func (r retrier) waitsForTimeout(request connect.AnyRequest) bool {
	submission, isClaim := request.Any().(interface{ GetProvenMembers() []byte })
	return r.attemptTimeout == adminAttemptTimeout || isClaim && len(submission.GetProvenMembers()) > upload.LargeBytes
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

// isMisconfiguration reports whether err shows a wrong URL, proxy setting or certificate authority, which no retry overcomes.
func isMisconfiguration(err error) bool {
	if refusal, ok := errors.AsType[proxyRefusal](err); ok {
		return refusal != http.StatusTooManyRequests
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(tls.RecordHeaderError)) ||
		connect.CodeOf(err) == connect.CodeUnimplemented
}

// limitToOneURL makes the failure at a misconfigured URL retryable, for a client whose other URLs may work.
func limitToOneURL(cause error, failure *apierror.Error) *apierror.Error {
	if !isMisconfiguration(cause) {
		return failure
	}
	return apierror.New(apierror.Unavailable, "%v", failure)
}

// limitDenialToOneReplica makes the refusal of an operator token retryable until each replica was tried, because replicas expect
// different tokens during a rotation. For the same reason, it says nothing about an earlier attempt that may be applied.
func (f *failover) limitDenialToOneReplica(procedure string, failure *apierror.Error, mayBeApplied bool) *apierror.Error {
	isTokenDenied := failure.Reason == apierror.PermissionDenied && strings.HasPrefix(procedure, "/"+bcrv1connect.AdminServiceName)
	if isTokenDenied && (mayBeApplied || f.failureCount+1 < len(f.replicas.urls)) {
		return apierror.New(apierror.Unavailable, "%v", failure)
	}
	return failure
}

// isRefusal reports whether err is a replica's or proxy's statement that the attempt never takes effect.
func isRefusal(err error) bool {
	answer := connecterror.Decode(err)
	if answer == nil {
		return errors.As(err, new(proxyRefusal))
	}
	return answer.Reason != apierror.OutcomeUnknown && answer.Reason != apierror.Internal
}

// getOutcome returns the error of a call whose last attempt ended with failure. A refusal covers only its own
// attempt, unless it is conclusive.
func getOutcome(failure *apierror.Error, mayBeApplied bool) error {
	if !mayBeApplied || failure.IsConclusive() {
		return failure
	}
	return apierror.New(apierror.OutcomeUnknown, "outcome unknown, resend the same request; last attempt: %v", failure)
}
