package harness

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// faultReactionTime is the first part of a fault, which Fault.ClockRate omits.
const faultReactionTime = 3 * time.Second

func (r *Report) addClockRates(analysis *checker.Analysis, loadDuration time.Duration) {
	r.ClockRate = measureClockRate(analysis, 0, latency.ToMilliseconds(loadDuration))
	for i, fault := range r.Faults {
		r.Faults[i].ClockRate = measureClockRate(analysis, fault.StartMs+latency.ToMilliseconds(faultReactionTime), fault.EndMs)
	}
}

// measureClockRate returns the clock's advance between the first and last read that ended from startMs to endMs, over the
// time with a quorum between them. It returns 0 without two such reads.
func measureClockRate(analysis *checker.Analysis, startMs, endMs float64) float64 {
	clockReads := slices.DeleteFunc(slices.Clone(analysis.ClockReads), func(read history.ClockRead) bool {
		return !read.IsSuccess() || latency.ToMilliseconds(read.End) < startMs || latency.ToMilliseconds(read.End) > endMs
	})
	if len(clockReads) < 2 {
		return 0
	}
	first, last := clockReads[0], clockReads[len(clockReads)-1]
	available := analysis.MeasureAvailableTime(history.Interval{Start: first.Start, End: last.End})
	if available < time.Millisecond {
		return 0
	}
	return (float64(last.ClockMs) - float64(first.ClockMs)) / latency.ToMilliseconds(available)
}
