package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxProbeGap is the longest time between two failed clock reads that still counts as one outage. After a
	// longer gap the harness itself may have been stalled.
	maxProbeGap = 250 * time.Millisecond
	// minInferredOutage exceeds the time in which the clock reads visit every replica several times.
	minInferredOutage = 500 * time.Millisecond
)

// InferOutages returns the intervals in which every clock read failed. They are quorum outages provided that the
// harness could reach every running replica.
func (h *History) InferOutages() []Interval {
	reads := slices.SortedFunc(slices.Values(h.ClockReads), func(left, right ClockRead) int { return cmp.Compare(left.Start, right.Start) })
	var outages []Interval
	for first := 0; first < len(reads); {
		outage, next := Interval{Start: Never}, first
		for next < len(reads) && !reads[next].IsSuccess() && (next == first || reads[next].Start-outage.End <= maxProbeGap) {
			outage = Interval{Start: min(outage.Start, reads[next].End), End: reads[next].Start}
			next++
		}
		if outage.End-outage.Start >= minInferredOutage {
			outages = append(outages, outage)
		}
		first = max(next, first+1)
	}
	return outages
}

// Availability is a sorted list of disjoint quorum outages.
type Availability []Interval

// NewAvailability merges outages, which may overlap.
func NewAvailability(outages []Interval) Availability {
	var merged Availability
	for _, outage := range slices.SortedFunc(slices.Values(outages), func(left, right Interval) int { return cmp.Compare(left.Start, right.Start) }) {
		if last := len(merged) - 1; last >= 0 && outage.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, outage.End)
		} else {
			merged = append(merged, outage)
		}
	}
	return merged
}

// MeasureAvailableTime returns the part of interval that is outside the outages.
func (a Availability) MeasureAvailableTime(interval Interval) time.Duration {
	available := interval.End - interval.Start
	for _, outage := range a {
		available -= max(0, min(outage.End, interval.End)-max(outage.Start, interval.Start))
	}
	return available
}
