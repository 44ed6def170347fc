// Package latency summarizes durations for a report.
package latency

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Summary summarizes durations, in milliseconds.
type Summary struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// Summarize sorts samples and returns their nearest-rank percentiles.
func Summarize(samples []time.Duration) Summary {
	if len(samples) == 0 {
		return Summary{}
	}
	slices.Sort(samples)
	return Summary{P50: GetQuantile(samples, 0.5), P99: GetQuantile(samples, 0.99), Max: GetQuantile(samples, 1), Count: len(samples)}
}

// SummarizeHistogram is Summarize for the count of samples at or below each bound, in seconds. It takes the bound for each sample.
func SummarizeHistogram(cumulativeCounts map[float64]int) Summary {
	bounds, total := slices.Sorted(maps.Keys(cumulativeCounts)), cumulativeCounts[math.Inf(1)]
	if total == 0 || len(bounds) < 2 {
		return Summary{}
	}
	getQuantile := func(quantile float64) float64 {
		index := slices.IndexFunc(bounds, func(bound float64) bool { return float64(cumulativeCounts[bound]) >= quantile*float64(total) })
		return 1000 * bounds[min(index, len(bounds)-2)] // JSON has no infinity.
	}
	return Summary{P50: getQuantile(0.5), P99: getQuantile(0.99), Max: getQuantile(1), Count: total}
}

// GetQuantile returns the nearest-rank quantile of sorted, which must not be empty, in milliseconds.
func GetQuantile(sorted []time.Duration, quantile float64) float64 {
	return ToMilliseconds(sorted[int(math.Ceil(quantile*float64(len(sorted))))-1])
}

// ToMilliseconds converts duration, with a resolution of 1 µs.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
