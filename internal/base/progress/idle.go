package progress

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ErrIdle means that an operation made no progress within its idle timeout.
var ErrIdle = errors.New("no progress")

type listenerKey struct{}

// WithListener returns a context for which GetListener returns listener.
func WithListener(ctx context.Context, listener func()) context.Context {
	return context.WithValue(ctx, listenerKey{}, listener)
}

// GetListener returns the function that an operation under ctx calls after each step. It is never nil.
func GetListener(ctx context.Context) func() {
	if listener, isSet := ctx.Value(listenerKey{}).(func()); isSet {
		return listener
	}
	return func() {}
}

// RunWithIdleTimeout returns the result of operation, or ErrIdle once it has not called its listener for idleTimeout, in whole
// seconds. It then cancels operation without waiting for it, because a system call on a hung disk cannot be interrupted.
func RunWithIdleTimeout[Result any](ctx context.Context, idleTimeout time.Duration, operation func(context.Context) (Result, error)) (Result, error) {
	var hasAdvanced atomic.Bool
	ctx, cancel := context.WithCancel(WithListener(ctx, func() { hasAdvanced.Store(true) }))
	defer cancel()
	var result, zero Result
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() {
			if cause := recover(); cause != nil { // As in the caller's goroutine, a panic fails only its request.
				err = fmt.Errorf("panic: %v", cause)
			}
			done <- err
		}()
		result, err = operation(ctx)
	}()
	// Intervals are counted, so that a pause of this process is not idle time.
	for idleTime := time.Duration(0); idleTime < idleTimeout; {
		select {
		case err := <-done:
			return result, err
		case <-time.After(time.Second):
		}
		if idleTime += time.Second; hasAdvanced.Swap(false) {
			idleTime = 0
		}
	}
	return zero, fmt.Errorf("%w for %v", ErrIdle, idleTimeout)
}
