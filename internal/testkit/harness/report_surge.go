package harness

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// recoveredLatency is the longest seal, from its scheduled time, of a cluster that has recovered from a surge.
const recoveredLatency = 500 * time.Millisecond

// SurgeReport describes the time of a workload's surge.
type SurgeReport struct {
	// SentPerSecond counts first attempts, and SealedPerSecond acknowledged seals.
	SentPerSecond   float64         `json:"sent_per_second"`
	SealedPerSecond float64         `json:"sealed_per_second"`
	ClockRate       float64         `json:"clock_rate"`
	VerdictLatency  latency.Summary `json:"verdict_latency_ms"`
	// FailedVerdictCount counts attempts.
	FailedVerdictCount int `json:"failed_verdict_count"`
	// RecoveryMs runs from the end of the surge to that of the last attempt to seal that failed, or ended over 500 ms after its claim was due.
	RecoveryMs float64 `json:"recovery_ms"`
	// Overtaking is the time for which each sealed claim still waited after the first seal of a claim that was first sent after it.
	Overtaking latency.Summary `json:"overtaking_ms"`
}

// newSurgeReport returns nil if duration is 0.
func newSurgeReport(analysis *checker.Analysis, duration time.Duration) *SurgeReport {
	if duration == 0 {
		return nil
	}
	report, recoveredAt := &SurgeReport{ClockRate: measureClockRate(analysis, 0, latency.ToMilliseconds(duration))}, duration
	sent, sealed := map[int]bool{}, map[int]bool{}
	for _, write := range analysis.SealWrites {
		if write.Start < duration {
			sent[write.Target] = true
		}
		if write.IsSuccess() && write.End < duration {
			sealed[write.Target] = true
		}
		if write.IsRetryable() || write.End-write.Scheduled > recoveredLatency {
			recoveredAt = max(recoveredAt, write.End)
		}
	}
	report.SentPerSecond, report.SealedPerSecond = float64(len(sent))/duration.Seconds(), float64(len(sealed))/duration.Seconds()
	report.RecoveryMs = latency.ToMilliseconds(recoveredAt - duration)
	var latencies []time.Duration
	for _, read := range analysis.VerdictReads {
		if read.Scheduled < duration && read.IsSuccess() {
			latencies = append(latencies, read.End-read.Scheduled)
		} else if read.Scheduled < duration {
			report.FailedVerdictCount++
		}
	}
	report.VerdictLatency, report.Overtaking = latency.Summarize(latencies), latency.Summarize(measureOvertaking(analysis.SealWrites))
	return report
}

// measureOvertaking returns the values of SurgeReport.Overtaking, from the newest claim to the oldest.
func measureOvertaking(writes []history.Write) (durations []time.Duration) {
	const never = time.Duration(math.MaxInt64)
	intervals := map[int]history.Interval{}
	for _, write := range writes {
		interval, isKnown := intervals[write.Target]
		if !isKnown {
			interval = history.Interval{Start: never, End: never}
		}
		if interval.Start = min(interval.Start, write.Start); write.IsSuccess() {
			interval.End = min(interval.End, write.End)
		}
		intervals[write.Target] = interval
	}
	firstEnd := never
	for _, interval := range slices.SortedFunc(maps.Values(intervals), func(left, right history.Interval) int { return cmp.Compare(right.Start, left.Start) }) {
		if interval.End != never {
			firstEnd = min(firstEnd, interval.End)
			durations = append(durations, interval.End-firstEnd)
		}
	}
	return durations
}
