// Package upload holds the client side of admission for large requests. Such a request sends its body only
// after "100 Continue", so a refusal costs no bandwidth, and its timeout then allows for a slow link. So does the
// timeout of a large response.
package upload

import (
	"context"
	"time"
)

const (
	// LargeBytes is the body size above which a request carries "Expect: 100-continue".
	LargeBytes = 256 << 10
	// HeartbeatPreference is the Prefer header with which such a request asks for "102 Processing" while it is queued.
	HeartbeatPreference = "processing"
	// MaxQueueTime is how long a replica keeps a request with HeartbeatPreference queued.
	MaxQueueTime = 30 * time.Second
	// refusedAttemptDuration covers a refusal by the replica's upload queue and the longest backoff after it.
	refusedAttemptDuration = 2500 * time.Millisecond
	// minBytesPerSecond is the slowest upload that a client waits for.
	minBytesPerSecond = 128 << 10
)

type (
	extenderKey   struct{}
	heartbeatsKey struct{}
)

// WithRetryTime returns the context of an attempt whose call retries for remainingTime more. If a refusal could end
// the call, the attempt asks to stay queued. Earlier ones prefer the refusal, since another replica's path may be faster.
func WithRetryTime(ctx context.Context, remainingTime time.Duration) context.Context {
	if remainingTime > refusedAttemptDuration {
		return ctx
	}
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < MaxQueueTime+refusedAttemptDuration {
		return ctx // A deadline during the wait would turn a refusal into an unknown outcome.
	}
	return context.WithValue(ctx, heartbeatsKey{}, true)
}

// PrefersHeartbeats reports whether a large request with ctx carries HeartbeatPreference.
func PrefersHeartbeats(ctx context.Context) bool { return ctx.Value(heartbeatsKey{}) != nil }

// WithTimeout is context.WithTimeout with a timeout that ExtendTimeout can restart. On expiry the context's
// cause is context.DeadlineExceeded.
func WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	extend := func(byteCount int64) { timer.Reset(timeout + GetMaxDuration(byteCount)) }
	return context.WithValue(ctx, extenderKey{}, extend), func(cause error) {
		timer.Stop()
		cancel(cause)
	}
}

// GetMaxDuration returns how long a client waits for the upload of byteCount bytes.
func GetMaxDuration(byteCount int64) time.Duration {
	return time.Duration(byteCount) * time.Second / minBytesPerSecond
}

// ShareProgress returns a context without a timeout, for one request that is sent on behalf of attempts. ExtendTimeout
// applies to each of them.
func ShareProgress(ctx context.Context, attempts []context.Context) context.Context {
	return context.WithValue(ctx, extenderKey{}, func(byteCount int64) {
		for _, attempt := range attempts {
			ExtendTimeout(attempt, byteCount)
		}
	})
}

// ExtendTimeout restarts the timeout of ctx, if WithTimeout gave it one, and adds the time to send byteCount
// bytes. Call it when the server has admitted the request.
func ExtendTimeout(ctx context.Context, byteCount int64) {
	if extend, ok := ctx.Value(extenderKey{}).(func(int64)); ok {
		extend(byteCount)
	}
}
