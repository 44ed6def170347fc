// Package wait provides a sleep that a context can interrupt.
package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep returns ctx.Err() once duration has passed or ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// SleepWithJitter is Sleep for a random time from 0.5 to 1.5 times meanDuration.
func SleepWithJitter(ctx context.Context, meanDuration time.Duration) error {
	return Sleep(ctx, meanDuration/2+rand.N(meanDuration+1))
}
