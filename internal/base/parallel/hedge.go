package parallel

import (
	"context"
	"errors"
	"sync"
	"time"
)

// CallHedged returns the first result of call for the indexes below count. It starts each call once the previous one
// has failed or has run for hedgeDelay, and cancels the others after a success. count must be positive.
func CallHedged[Result any](ctx context.Context, count int, hedgeDelay time.Duration, call func(ctx context.Context, index int) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan Result, count)
	failures := make([]error, count)
	var calls sync.WaitGroup
	for i := 0; i < count && (i == 0 || ctx.Err() == nil); i++ {
		failed := make(chan struct{})
		calls.Go(func() {
			var result Result
			if result, failures[i] = call(ctx, i); failures[i] != nil {
				close(failed)
				return
			}
			results <- result
			cancel()
		})
		select {
		case <-failed:
		case <-time.After(hedgeDelay):
		case <-ctx.Done():
		}
	}
	calls.Wait()
	if len(results) == 0 {
		return result, errors.Join(failures...)
	}
	return <-results, nil
}
