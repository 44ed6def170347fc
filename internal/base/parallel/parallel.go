// Package parallel runs calls concurrently, such as the iterations of a loop on all cores.
package parallel

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ForEach calls visit for each index below count, from one goroutine for each core. It starts no further call
// after the first error or the end of ctx, and returns that error.
func ForEach(ctx context.Context, count int, visit func(index int) error) error {
	return ForEachWithBuffer(ctx, count, func(index int, _ *struct{}) error { return visit(index) })
}

// ForEachWithBuffer is ForEach with one Buffer for each goroutine, which its calls of visit reuse.
func ForEachWithBuffer[Buffer any](ctx context.Context, count int, visit func(index int, buffer *Buffer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(runtime.GOMAXPROCS(0), count) {
		group.Go(func() error {
			var buffer Buffer
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := visit(index, &buffer); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
