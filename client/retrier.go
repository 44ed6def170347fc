package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// A claim or a read backs off longer after OVERLOADED, because each refused attempt takes capacity from a replica.
	minOverloadBackoff, maxOverloadBackoff = 80 * time.Millisecond, 640 * time.Millisecond
	// maxRetryAfter bounds the wait that a server can ask for.
	maxRetryAfter = 2 * time.Second
)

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
