package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	sourceCallTimeout = 90 * time.Second
	// A silent source gets the same request again after each sourceRepeatDelay, up to maxSourceAttempts in all.
	sourceRepeatDelay = 15 * time.Second
	maxSourceAttempts = 3
)

// CallSourcesWithTimeout is CallSources for a caller without a retry loop. It repeats a call that a source leaves unanswered
// for 15 s, and fails with Unavailable 90 s after the first call.
func CallSourcesWithTimeout[Result any](
	ctx context.Context, set *SourceSet, blockCount uint64, call func(context.Context, Source) (Result, error),
) (Result, Source, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeoutErr := apierror.New(apierror.Unavailable, "a source did not answer within %s", sourceCallTimeout)
	// The wait for a slot of set does not count.
	startTimer := sync.OnceValue(func() *time.Timer { return time.AfterFunc(sourceCallTimeout, func() { cancel(timeoutErr) }) })
	result, source, err := CallSources(ctx, set, blockCount, func(ctx context.Context, source Source) (Result, error) {
		startTimer()
		return repeatWhileSilent(ctx, source, call)
	})
	if startTimer().Stop(); err != nil && errors.Is(context.Cause(ctx), timeoutErr) {
		err = errors.Join(timeoutErr, err)
	}
	return result, source, err
}

// repeatWhileSilent returns the first answer of source. A repeat does not cancel the earlier attempts, which may only be slow.
func repeatWhileSilent[Result any](ctx context.Context, source Source, call func(context.Context, Source) (Result, error)) (Result, error) {
	var results [maxSourceAttempts]Result
	var failures [maxSourceAttempts]error
	winnerIndex, _ := hedgeCalls(ctx, maxSourceAttempts, sourceRepeatDelay, func(int) bool { return true }, func(ctx context.Context, index int) error {
		if results[index], failures[index] = call(ctx, source); index > 0 && apierror.IsRetryable(failures[index]) {
			return failures[index] // The first attempt may still succeed. Its end is always an answer.
		}
		return nil
	})
	return results[winnerIndex], failures[winnerIndex]
}
