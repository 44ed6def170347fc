package fullbook

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

// largeMemberCount is the size above which a claim is large in a report.
const largeMemberCount = 100

// Phase is one step of the claims. Its latencies are in milliseconds.
type Phase struct {
	Name    string          `json:"name"`
	Latency latency.Summary `json:"latency_ms"`
	// EmptyLatency is that of the claims without a member, and LargeLatency that of those with over 100.
	EmptyLatency latency.Summary `json:"empty_latency_ms"`
	LargeLatency latency.Summary `json:"large_latency_ms"`
	Finish       Finish          `json:"finish_ms"`
}

// Finish holds the times, in milliseconds since the start, by which half, 90% and all of the generators had finished.
type Finish struct {
	Half          float64 `json:"half"`
	NinetyPercent float64 `json:"ninety_percent"`
	Last          float64 `json:"last"`
}

func summarizeFinish(times []time.Duration) Finish {
	slices.Sort(times)
	return Finish{latency.GetQuantile(times, 0.5), latency.GetQuantile(times, 0.9), latency.GetQuantile(times, 1)}
}

// course is a ClaimRecord with the times that follow from its generator's view of the log: when that first saw the seal committed,
// swept and settled. Each is 0 if it did not.
type course struct {
	*ClaimRecord
	planned                   *Claim
	committed, swept, settled time.Duration
}

// traceCourses returns the course of each claim, by generator.
func (r *run) traceCourses() [][]course {
	courses := make([][]course, len(r.results))
	load.RunConcurrently(len(r.results), func(generatorIndex int) {
		result := r.results[generatorIndex]
		commits, sweeps := trackRegistry(result.RegistrySamples, getCommitIndex), trackRegistry(result.RegistrySamples, getSweptIndex)
		for i := range result.Records {
			commits = append(commits, progressPoint{result.Records[i].SubmitEnd, result.Records[i].SealIndex})
		}
		commits = commits.sortPoints()
		courses[generatorIndex] = make([]course, len(result.Records))
		for i := range result.Records {
			claimIndex := result.Records[i].ClaimIndex
			traced := course{ClaimRecord: &result.Records[i], planned: &r.book.Claims[claimIndex]}
			if traced.SealIndex > 0 {
				traced.committed, _ = commits.findTime(traced.SealIndex)
				traced.swept, _ = sweeps.findTime(traced.SealIndex)
			}
			if settlementIndex := r.settlementIndexes[claimIndex]; settlementIndex > 0 {
				traced.settled, _ = commits.findTime(settlementIndex)
			}
			courses[generatorIndex][i] = traced
		}
	})
	return courses
}

// phaseDefinition returns the start and end of a phase of one claim. The end is 0 if the claim has no such phase.
type phaseDefinition struct {
	name        string
	getInterval func(c *course) (start, end time.Duration)
}

const (
	refutePhase  = "refute"
	verdictPhase = "verdict"
)

// listPhases returns the phases in order. seal spans those before it. sweep, refute and settle count from the commit of the seal,
// and settle excludes the window.
func listPhases(window time.Duration) []phaseDefinition {
	endIf := func(condition bool, end time.Duration) time.Duration {
		if condition {
			return end
		}
		return 0
	}
	return []phaseDefinition{
		{"failed calls", func(c *course) (_, _ time.Duration) {
			return c.Start, endIf(c.CallStart > c.Start, c.CallStart)
		}},
		{"plan", func(c *course) (_, _ time.Duration) { return c.CallStart, c.ProveStart }},
		{"prove", func(c *course) (_, _ time.Duration) { return c.ProveStart, c.ProveEnd }},
		{"omission check", func(c *course) (_, _ time.Duration) { return c.ProveEnd, c.CheckEnd }},
		{"sign", func(c *course) (_, _ time.Duration) { return max(c.ProveEnd, c.CheckEnd), c.SubmitStart }},
		{"upload, verify and commit", func(c *course) (_, _ time.Duration) { return c.SubmitStart, c.SubmitEnd }},
		{"seal", func(c *course) (_, _ time.Duration) { return c.Start, c.SubmitEnd }},
		{"sweep", func(c *course) (_, _ time.Duration) { return c.committed, c.swept }},
		{refutePhase, func(c *course) (_, _ time.Duration) { return c.committed, endIf(c.planned.IsFalse, c.settled) }},
		{"settle", func(c *course) (_, _ time.Duration) {
			return c.committed + window, endIf(!c.planned.IsFalse, c.settled)
		}},
		{verdictPhase, func(c *course) (_, _ time.Duration) { return c.VerdictStart, c.VerdictEnd }},
	}
}

// summarizePhase needs offsets, the start of each generator relative to that of the run.
func summarizePhase(definition phaseDefinition, courses [][]course, offsets []time.Duration) Phase {
	var all, empty, large []time.Duration
	finishTimes := make([]time.Duration, len(courses))
	for generatorIndex, part := range courses {
		for i := range part {
			start, end := definition.getInterval(&part[i])
			if end == 0 {
				continue
			}
			duration := max(end-start, 0)
			all, finishTimes[generatorIndex] = append(all, duration), max(finishTimes[generatorIndex], offsets[generatorIndex]+end)
			if memberCount := part[i].planned.CountMembers(); memberCount == 0 {
				empty = append(empty, duration)
			} else if memberCount > largeMemberCount {
				large = append(large, duration)
			}
		}
	}
	return Phase{definition.name, latency.Summarize(all), latency.Summarize(empty), latency.Summarize(large), summarizeFinish(finishTimes)}
}
