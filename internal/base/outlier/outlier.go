// Package outlier tells which replicas answer much later than the others. Such a replica usually lacks CPU time, and the leader limits
// the log to what it can apply, so any other work that it gets lowers the rate of the cluster. See journal/slow-replicas.md.
package outlier

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// sampleCount is about the number of samples in a Mean.
	sampleCount = 4
	// minExcess keeps the differences between idle replicas from mattering.
	minExcess = 10 * time.Millisecond
)

// Mean is the moving average of one replica's latency, or 0 without a sample. It is safe for concurrent use, but may then drop a sample.
type Mean struct{ nanoseconds atomic.Int64 }

// RecordSample adds latency to the average.
func (m *Mean) RecordSample(latency time.Duration) {
	if previous := m.Get(); previous != 0 {
		latency = previous + (latency-previous)/sampleCount
	}
	m.nanoseconds.Store(int64(latency))
}

// Get returns the average.
func (m *Mean) Get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// ComputeLimit returns the latency above which a replica is an outlier. At most half of means exceed it. It sorts means, which must not be empty.
func ComputeLimit(means []time.Duration) time.Duration {
	slices.Sort(means)
	median := means[(len(means)-1)/2]
	return median + max(median/2, minExcess)
}
