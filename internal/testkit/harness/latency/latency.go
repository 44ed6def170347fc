// Package latency summarizes durations for a report.
package latency

import (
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

// GetQuantile returns the nearest-rank quantile of sorted, which must not be empty, in milliseconds.
func GetQuantile(sorted []time.Duration, quantile float64) float64 {
	return ToMilliseconds(sorted[int(math.Ceil(quantile*float64(len(sorted))))-1])
}

// ToMilliseconds converts duration, with a resolution of 1 µs.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
