package fullbook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Report is the merged result of a run. Unless its name says Unix, a time counts from the start of the first generator.
type Report struct {
	Book Summary `json:"book"`
	// The last three are when half, 90% and all of the generators had read their last verdict.
	StartUnixMs         int64 `json:"start_unix_ms"`
	HalfUnixMs          int64 `json:"half_unix_ms"`
	NinetyPercentUnixMs int64 `json:"ninety_percent_unix_ms"`
	LastUnixMs          int64 `json:"last_unix_ms"`
	// Seconds runs from the start to the last verdict, less one window. The rates count the claims that have a verdict.
	Seconds          float64 `json:"seconds"`
	ClaimsPerSecond  float64 `json:"claims_per_second"`
	MembersPerSecond float64 `json:"members_per_second"`
	// SlowestRefutationMs counts from the claim's seal.
	SlowestRefutationMs float64 `json:"slowest_refutation_ms"`
	// GeneratorMicrosecondsPerClaim is the CPU time of the generators, which includes the client's.
	GeneratorMicrosecondsPerClaim float64 `json:"generator_microseconds_per_claim"`
	CheckSeconds                  float64 `json:"check_seconds"`

	Phases           []Phase           `json:"phases"`
	RepeatedVerdicts RepeatedVerdicts  `json:"repeated_verdicts,omitzero"`
	GatewayPhases    []GatewayPhase    `json:"gateway_phases"`
	Generators       []GeneratorReport `json:"generators"`
	Leaders          []Leader          `json:"leaders"`
	Outages          []Outage          `json:"outages"`
	Watchers         []WatcherProcess  `json:"watchers"`
	Backlogs         []Backlog         `json:"backlogs"`
	Timeline         []Second          `json:"timeline"`

	// Checks are about right answers, and CapacityChecks about keeping up. A violation of either fails the run.
	Checks         checker.Results `json:"checks"`
	CapacityChecks checker.Results `json:"capacity_checks"`
	ViolationCount int             `json:"violation_count"`
}

// CountViolations returns ViolationCount.
func (r *Report) CountViolations() int { return r.ViolationCount }

// GeneratorReport describes one generator.
type GeneratorReport struct {
	StartMs       float64        `json:"start_ms"`
	LastSealMs    float64        `json:"last_seal_ms"`
	LastVerdictMs float64        `json:"last_verdict_ms"`
	ClaimCount    int            `json:"claim_count"`
	MemberCount   int            `json:"member_count"`
	CPUSeconds    float64        `json:"cpu_seconds"`
	RetryCounts   map[string]int `json:"retry_counts,omitempty"`
}

// Second counts what ended in one second of the run.
type Second struct {
	SealedCount  int `json:"sealed"`
	MemberCount  int `json:"members"`
	SettledCount int `json:"settled"`
	VerdictCount int `json:"verdicts"`
	// These are the greatest values of the second.
	MaxSealMs       float64 `json:"max_seal_ms"`
	MaxSweepMs      float64 `json:"max_sweep_ms"`
	MaxRefutationMs float64 `json:"max_refutation_ms"`
	OpenClaimCount  uint64  `json:"open_claims"`
}

// BuildReport merges the results of all generators of book, and checks them against the registry of target, which must still run. It
// expects crashCount crashes of the leader. Violations are in the report; an error means that the check could not be performed.
func BuildReport(ctx context.Context, book *Book, config *workload.Workload, target Target, results []*Result, crashCount int) (*Report, error) {
	checkStart := time.Now()
	if len(results) == 0 || slices.ContainsFunc(results, func(result *Result) bool { return len(result.RegistrySamples) == 0 }) {
		return nil, errors.New("a report needs the result of each generator, with at least one sample of the registry")
	}
	merged, err := newRun(book, config, target.Genesis.RegistryID, results)
	if err != nil {
		return nil, err
	}
	cluster, err := load.Connect(target.ReplicaURLs, "", target.Genesis)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	report := &Report{Book: book.Summarize(), RepeatedVerdicts: summarizeRepeats(results)}
	if report.Checks, err = merged.checkAnswers(ctx, cluster.Registry, target); err != nil {
		return nil, err
	}
	report.addMeasurements(merged, crashCount)
	gatewayPhases, gatewayCheck := merged.measureGateways(ctx, cluster)
	report.GatewayPhases, report.CapacityChecks = gatewayPhases, append(report.CapacityChecks, gatewayCheck)
	report.ViolationCount = report.Checks.CountViolations() + report.CapacityChecks.CountViolations()
	report.CheckSeconds = time.Since(checkStart).Seconds()
	return report, nil
}

func (r *run) checkAnswers(ctx context.Context, registry *client.Client, target Target) (_ checker.Results, err error) {
	replicas := make([]*client.Client, len(target.ReplicaURLs))
	for index, url := range target.ReplicaURLs {
		config := client.Config{ReplicaURLs: []string{url}, CACertificate: target.Genesis.CACertificate, RegistryID: target.Genesis.RegistryID}
		if replicas[index], err = client.New(config); err != nil {
			return nil, err
		}
		defer replicas[index].Close()
	}
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, fmt.Errorf("read the registry: %w", err)
	}
	verdicts, err := r.checkVerdicts(ctx)
	checks := checker.Results{r.checkCalls(), r.checkFeed(ctx, registry, len(replicas), state), verdicts, r.auditReplicas(ctx, replicas)}
	return checks, cmp.Or(err, ctx.Err())
}

// addMeasurements needs the settlementIndexes of merged.
func (r *Report) addMeasurements(merged *run, crashCount int) {
	startTime := slices.MinFunc(merged.results, func(left, right *Result) int { return left.StartTime.Compare(right.StartTime) }).StartTime
	offsets := make([]time.Duration, len(merged.results))
	for generatorIndex, result := range merged.results {
		offsets[generatorIndex] = result.StartTime.Sub(startTime)
	}
	courses, window := merged.traceCourses(), merged.workload.Window.Duration
	definitions := listPhases(window)
	r.Phases = make([]Phase, len(definitions))
	load.RunConcurrently(len(definitions), func(i int) { r.Phases[i] = summarizePhase(definitions[i], courses, offsets) })
	finish := r.findPhase(verdictPhase).Finish
	r.StartUnixMs, r.SlowestRefutationMs = startTime.UnixMilli(), r.findPhase(refutePhase).Latency.Max
	r.HalfUnixMs, r.NinetyPercentUnixMs, r.LastUnixMs = r.StartUnixMs+int64(finish.Half), r.StartUnixMs+int64(finish.NinetyPercent), r.StartUnixMs+int64(finish.Last)
	r.Seconds = max(finish.Last/1000-window.Seconds(), 0.001)
	lastSeal := r.addGenerators(merged.results, courses, offsets)

	observed := mergeObservations(merged.results, offsets)
	r.Leaders, r.Outages, r.Watchers = observed.listLeaders(), observed.listOutages(), observed.listWatcherProcesses()
	r.Backlogs = append([]Backlog{
		measureClaimBacklog("unswept claims", courses, offsets, lastSeal, func(c *course) time.Duration { return c.swept }),
		measureClaimBacklog("open claims", courses, offsets, lastSeal, func(c *course) time.Duration { return c.settled }),
		measureClaimBacklog("unread verdicts", courses, offsets, lastSeal, func(c *course) time.Duration { return c.VerdictEnd }),
	}, observed.listProcessBacklogs(lastSeal)...)
	r.addTimeline(courses, offsets, observed.registry)
	r.CapacityChecks = checker.Results{
		checkReplicas(r.Outages, crashCount, latency.ToMilliseconds(lastSeal)),
		checkWatchers(r.Watchers, merged.workload.WatcherCount, r.SlowestRefutationMs),
		checkBacklogs(r.Backlogs),
	}
}

func (r *Report) findPhase(name string) Phase {
	return r.Phases[slices.IndexFunc(r.Phases, func(phase Phase) bool { return phase.Name == name })]
}

// addGenerators also sets the rates, and returns the time of the last seal.
func (r *Report) addGenerators(results []*Result, courses [][]course, offsets []time.Duration) (lastSeal time.Duration) {
	claimCount, memberCount, cpuSeconds := 0, 0, 0.0
	for generatorIndex, result := range results {
		offset := offsets[generatorIndex]
		generator := GeneratorReport{StartMs: latency.ToMilliseconds(offset), CPUSeconds: result.CPUTime.Seconds(), RetryCounts: result.RetryCounts}
		for _, traced := range courses[generatorIndex] {
			lastSeal = max(lastSeal, offset+traced.SubmitEnd)
			generator.LastSealMs = max(generator.LastSealMs, latency.ToMilliseconds(offset+traced.SubmitEnd))
			generator.LastVerdictMs = max(generator.LastVerdictMs, latency.ToMilliseconds(offset+traced.VerdictEnd))
			if traced.VerdictEnd > 0 {
				generator.ClaimCount++
				generator.MemberCount += int(traced.planned.CountMembers())
			}
		}
		claimCount, memberCount, cpuSeconds = claimCount+generator.ClaimCount, memberCount+generator.MemberCount, cpuSeconds+generator.CPUSeconds
		r.Generators = append(r.Generators, generator)
	}
	r.ClaimsPerSecond, r.MembersPerSecond = float64(claimCount)/r.Seconds, float64(memberCount)/r.Seconds
	r.GeneratorMicrosecondsPerClaim = 1e6 * cpuSeconds / float64(max(claimCount, 1))
	return lastSeal
}

func (r *Report) addTimeline(courses [][]course, offsets []time.Duration, samples []RegistrySample) {
	getSecond := func(at time.Duration) *Second {
		index := int(at / time.Second)
		r.Timeline = append(r.Timeline, make([]Second, max(index+1-len(r.Timeline), 0))...)
		return &r.Timeline[index]
	}
	for generatorIndex, offset := range offsets {
		for _, traced := range courses[generatorIndex] {
			if traced.SubmitEnd > 0 {
				second := getSecond(offset + traced.SubmitEnd)
				second.SealedCount, second.MemberCount = second.SealedCount+1, second.MemberCount+int(traced.planned.CountMembers())
				second.MaxSealMs = max(second.MaxSealMs, latency.ToMilliseconds(traced.SubmitEnd-traced.Start))
			}
			if traced.swept > 0 {
				second := getSecond(offset + traced.swept)
				second.MaxSweepMs = max(second.MaxSweepMs, latency.ToMilliseconds(traced.swept-traced.committed))
			}
			if traced.settled > 0 {
				second := getSecond(offset + traced.settled)
				if second.SettledCount++; traced.planned.IsFalse {
					second.MaxRefutationMs = max(second.MaxRefutationMs, latency.ToMilliseconds(traced.settled-traced.committed))
				}
			}
			if traced.VerdictEnd > 0 {
				getSecond(offset+traced.VerdictEnd).VerdictCount++
			}
		}
	}
	for _, sample := range samples {
		second := getSecond(sample.Time)
		second.OpenClaimCount = max(second.OpenClaimCount, sample.OpenClaimCount)
	}
}
