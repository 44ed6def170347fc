package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

const (
	sourceCallTimeout = 90 * time.Second
	// A download that sustains minSourceBytesPerSecond does not time out.
	minSourceBytesPerSecond = 1000
	// A silent source gets the same request again after each sourceRepeatDelay, up to maxSourceAttempts in all.
	sourceRepeatDelay = 15 * time.Second
	maxSourceAttempts = 3
)

var errSourceTimeout = apierror.New(apierror.Unavailable, "a source did not answer within %s", sourceCallTimeout)

// CallSourcesWithTimeout is CallSources for a caller without a retry loop. It repeats a call whose source has sent nothing
// for 15 s. It fails with Unavailable after 90 s without data, or once a download is 90 s behind a rate of 1 kB/s.
func CallSourcesWithTimeout[Result any](
	ctx context.Context, set *SourceSet, blockCount uint64, call func(context.Context, Source) (Result, error),
) (Result, Source, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The wait for a slot of set does not count.
	startTimer := sync.OnceValue(func() *downloadTimer { return startDownloadTimer(func() { cancel(errSourceTimeout) }) })
	result, source, err := CallSources(ctx, set, blockCount, func(ctx context.Context, source Source) (Result, error) {
		return repeatWhileSilent(ctx, source, startTimer(), call)
	})
	if startTimer().Stop(); err != nil && errors.Is(context.Cause(ctx), errSourceTimeout) {
		err = errors.Join(errSourceTimeout, err)
	}
	return result, source, err
}

// repeatWhileSilent returns the first answer of source. A repeat does not cancel the earlier attempts, which may only be slow.
func repeatWhileSilent[Result any](
	ctx context.Context, source Source, timer *downloadTimer, call func(context.Context, Source) (Result, error),
) (Result, error) {
	var lastDataAt atomic.Pointer[time.Time]
	lastDataAt.Store(new(time.Time))
	ctx = context.WithValue(ctx, progressKey{}, func(byteCount int) {
		lastDataAt.Store(new(time.Now()))
		timer.extendDeadline(byteCount)
	})
	isSilent := func(int) bool { return time.Since(*lastDataAt.Load()) >= sourceRepeatDelay }
	var results [maxSourceAttempts]Result
	var failures [maxSourceAttempts]error
	hedge := parallel.Hedge{Delay: sourceRepeatDelay, MayOverlap: isSilent, MayRepeat: apierror.IsRetryable}
	winnerIndex, _ := hedge.Call(ctx, maxSourceAttempts, func(ctx context.Context, index int) error {
		if results[index], failures[index] = call(ctx, source); index > 0 && apierror.IsRetryable(failures[index]) {
			return failures[index] // The first attempt may still succeed. Its end is always an answer.
		}
		return nil
	})
	return results[winnerIndex], failures[winnerIndex]
}
