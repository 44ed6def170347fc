// Package wait provides a sleep and a backoff that a context can interrupt.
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
	return Sleep(ctx, addJitter(meanDuration))
}

func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }

// Backoff is the delay between the attempts of one operation. Its mean doubles from Min to Max.
type Backoff struct {
	Min, Max time.Duration
	mean     time.Duration
}

// Sleep waits before the next attempt, and returns ctx.Err().
func (b *Backoff) Sleep(ctx context.Context) error { return Sleep(ctx, b.DrawDelay()) }

// DrawDelay returns the delay before the next attempt, for a caller that cannot block.
func (b *Backoff) DrawDelay() time.Duration {
	b.mean = min(max(2*b.mean, b.Min), b.Max)
	return addJitter(b.mean)
}

// Reset makes the next delay Min again.
func (b *Backoff) Reset() { b.mean = 0 }
