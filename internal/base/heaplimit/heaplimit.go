// Package heaplimit bounds the garbage of a process whose heap is mostly large, long-lived tables. By default, Go lets the heap
// grow to twice its live size, although tables without pointers add nothing to the cost of a collection.
package heaplimit

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	adjustmentInterval = 250 * time.Millisecond
	// minHeadroomDivisor leaves garbage a third of the live heap. A fixed limit that the live heap reached would make collections continuous.
	minHeadroomDivisor = 3
)

// Maintain keeps the runtime's soft memory limit at targetBytes, or higher while the live heap needs that, until ctx ends. It does
// nothing if the process has a limit, as from GOMEMLIMIT.
func Maintain(ctx context.Context, targetBytes int64) {
	if debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return
	}
	defer debug.SetMemoryLimit(math.MaxInt64)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = adjustmentInterval {
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		debug.SetMemoryLimit(max(targetBytes, liveBytes+liveBytes/minHeadroomDivisor))
	}
}
