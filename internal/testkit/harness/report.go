package harness

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

// Report is the result of a run. docs/harness.md defines each field.
type Report struct {
	Seed         uint64    `json:"seed"`
	ReplicaCount int       `json:"replica_count"`
	StartTime    time.Time `json:"start_time"`

	OfferedCount    int `json:"offered_count"`
	SealedCount     int `json:"sealed_count"`
	RefutedCount    int `json:"refuted_count"`
	FinalCount      int `json:"final_count"`
	FalseFinalCount int `json:"false_final_count"`
	ViolationCount  int `json:"violation_count"`
	FaultCount      int `json:"fault_count"`

	DistinctScopeCount     int            `json:"distinct_scope_count"`
	DistinctMemberSetCount int            `json:"distinct_member_set_count"`
	ClaimKinds             map[string]int `json:"claim_kinds"`
	Verdicts               map[string]int `json:"verdicts"`
	WriteErrors            map[string]int `json:"write_errors"`

	OfferedClaimsPerSecond float64 `json:"offered_claims_per_second"`
	SentClaimsPerSecond    float64 `json:"sent_claims_per_second"`
	ClaimsPerSecond        float64 `json:"claims_per_second"`
	MembersPerSecond       float64 `json:"members_per_second"`
	MaxWriteGapMs          float64 `json:"max_write_gap_ms"`
	ClockRate              float64 `json:"clock_rate"`
	TermChangeCount        uint64  `json:"term_change_count"`

	ReplicaMicrosecondsPerClaim float64 `json:"replica_cpu_us_per_claim"`
	SourceMicrosecondsPerClaim  float64 `json:"source_cpu_us_per_claim"`
	UploadBytesPerMember        float64 `json:"upload_bytes_per_member"`

	SendDelay                Latency `json:"send_delay_ms"`
	SealLatency              Latency `json:"seal_latency_ms"`
	DetectionLatency         Latency `json:"detection_latency_ms"`
	VerdictLatency           Latency `json:"verdict_latency_ms"`
	RefutationLatency        Latency `json:"refutation_latency_ms,omitzero"`
	InvalidRefutationLatency Latency `json:"invalid_refutation_latency_ms,omitzero"`
	NoQuorumRefusalLatency   Latency `json:"no_quorum_refusal_latency_ms,omitzero"`
	NoQuorumWait             Latency `json:"no_quorum_wait_ms,omitzero"`
	OverloadRefusalLatency   Latency `json:"overload_refusal_latency_ms,omitzero"`

	VerdictBenchmark *load.VerdictBenchmark `json:"verdict_benchmark,omitempty"`
	WatcherChecks    *WatcherChecks         `json:"watcher_checks,omitempty"`
	Processes        []Usage                `json:"processes"`
	// VerdictProcesses is the usage during the verdict benchmark.
	VerdictProcesses []Usage         `json:"verdict_processes,omitempty"`
	Faults           []Fault         `json:"faults,omitempty"`
	Checks           checker.Results `json:"checks"`
	HistoryPath      string          `json:"history_path,omitempty"`
}

// Fault is one injected fault. Its times count from the start of the load.
type Fault struct {
	Kind       faults.Kind `json:"kind"`
	ReplicaIDs []uint64    `json:"replica_ids,omitempty"`
	Detail     string      `json:"detail,omitempty"`
	QuorumLost bool        `json:"quorum_lost"`
	StartMs    float64     `json:"start_ms"`
	EndMs      float64     `json:"end_ms"`
	// MaxWriteGapMs is the longest gap between acknowledged seals that overlaps the fault.
	MaxWriteGapMs float64 `json:"max_write_gap_ms"`
}

// Latency summarizes durations, in milliseconds.
type Latency struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// SummarizeLatency sorts samples and returns their nearest-rank percentiles.
func SummarizeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	getQuantile := func(quantile float64) float64 {
		return toMilliseconds(samples[int(math.Ceil(quantile*float64(len(samples))))-1])
	}
	return Latency{P50: getQuantile(0.5), P99: getQuantile(0.99), Max: getQuantile(1), Count: len(samples)}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func (r *Report) addAnalysis(analysis *checker.Analysis, loadDuration time.Duration) {
	r.Checks = analysis.Check()
	r.ViolationCount, r.FaultCount = r.Checks.CountViolations(), len(r.Faults)
	r.addOutcomes(analysis)
	r.addSends(analysis, loadDuration)
	r.addSeals(analysis, loadDuration)
	r.addCosts(analysis)
	r.addWrites(analysis)
	r.addReads(analysis, loadDuration)
}

func (r *Report) addOutcomes(analysis *checker.Analysis) {
	r.OfferedCount, r.ClaimKinds = len(analysis.Claims), map[string]int{}
	scopes := map[history.Scope]struct{}{}
	var detectionLatencies []time.Duration
	for i, outcome := range analysis.Outcomes {
		planned := &analysis.Claims[i]
		r.ClaimKinds[planned.Truth.String()]++
		if outcome.Seal == nil {
			continue
		}
		r.SealedCount++
		scopes[planned.Scope] = struct{}{}
		if outcome.IsRefuted() {
			r.RefutedCount++
			// The seal counts from the first response that shows it, which is no later than its acknowledgement.
			sealTime := analysis.FindCommitInterval(outcome.Seal.CommitIndex).End
			detectionLatencies = append(detectionLatencies, analysis.FindCommitInterval(outcome.Settlement.CommitIndex).End-sealTime)
		}
		if outcome.IsFinal() {
			r.FinalCount++
			if planned.Truth.HasOmission() {
				r.FalseFinalCount++
			}
		}
	}
	r.DistinctScopeCount, r.DetectionLatency = len(scopes), SummarizeLatency(detectionLatencies)
}

// addSends measures how closely the first attempt of each claim followed the schedule.
func (r *Report) addSends(analysis *checker.Analysis, loadDuration time.Duration) {
	isSent := make([]bool, len(analysis.Claims))
	var delays []time.Duration
	elapsed := loadDuration
	for _, write := range analysis.SealWrites {
		if !isSent[write.Target] {
			isSent[write.Target] = true
			delays, elapsed = append(delays, write.Start-write.Scheduled), max(elapsed, write.Start)
		}
	}
	r.SendDelay, r.SentClaimsPerSecond = SummarizeLatency(delays), float64(len(delays))/elapsed.Seconds()
}

func (r *Report) addSeals(analysis *checker.Analysis, loadDuration time.Duration) {
	isAcknowledged := make([]bool, len(analysis.Claims))
	var latencies []time.Duration
	acknowledgementsMs := []float64{0}
	memberCount, elapsed := 0, loadDuration
	for _, write := range analysis.SealWrites {
		if write.IsSuccess() && !isAcknowledged[write.Target] {
			isAcknowledged[write.Target] = true
			latencies, acknowledgementsMs = append(latencies, write.End-write.Scheduled), append(acknowledgementsMs, toMilliseconds(write.End))
			memberCount, elapsed = memberCount+int(analysis.Claims[write.Target].MemberCount), max(elapsed, write.End)
		}
	}
	r.SealLatency = SummarizeLatency(latencies)
	r.ClaimsPerSecond, r.MembersPerSecond = float64(len(latencies))/elapsed.Seconds(), float64(memberCount)/elapsed.Seconds()
	acknowledgementsMs = append(acknowledgementsMs, toMilliseconds(elapsed))
	slices.Sort(acknowledgementsMs)
	r.MaxWriteGapMs = findMaxGap(acknowledgementsMs, 0, math.Inf(1))
	for i, fault := range r.Faults {
		r.Faults[i].MaxWriteGapMs = findMaxGap(acknowledgementsMs, fault.StartMs, fault.EndMs)
	}
}

// addCosts needs SealedCount. The upload is the size of the acknowledged requests that have members.
func (r *Report) addCosts(analysis *checker.Analysis) {
	for _, process := range r.Processes {
		microsecondsPerClaim := process.CPUSeconds * 1e6 / float64(max(r.SealedCount, 1))
		if strings.HasPrefix(process.Name, replicaNamePrefix) {
			r.ReplicaMicrosecondsPerClaim += microsecondsPerClaim
		} else if process.Name == sourceName {
			r.SourceMicrosecondsPerClaim = microsecondsPerClaim
		}
	}
	var byteCount, memberCount float64
	for _, write := range analysis.SealWrites {
		if count := analysis.Claims[write.Target].MemberCount; write.IsSuccess() && count > 0 {
			byteCount, memberCount = byteCount+float64(write.RequestBytes), memberCount+float64(count)
		}
	}
	r.UploadBytesPerMember = byteCount / max(memberCount, 1)
}

// findMaxGap returns the longest gap between consecutive sorted times that overlaps the range from start to end.
func findMaxGap(times []float64, start, end float64) (maxGap float64) {
	for i := max(1, sort.SearchFloat64s(times, start)); i < len(times) && times[i-1] <= end; i++ {
		maxGap = max(maxGap, times[i]-times[i-1])
	}
	return maxGap
}

func (r *Report) addWrites(analysis *checker.Analysis) {
	r.WriteErrors = map[string]int{}
	errorLatencies := map[apierror.Reason][]time.Duration{}
	for write := range analysis.Writes {
		if !write.IsSuccess() {
			r.WriteErrors[strings.TrimPrefix(write.Reason.String(), "REASON_")]++
			errorLatencies[write.Reason] = append(errorLatencies[write.Reason], write.End-write.Start)
		}
	}
	r.NoQuorumRefusalLatency = SummarizeLatency(errorLatencies[apierror.NoQuorum])
	r.OverloadRefusalLatency = SummarizeLatency(errorLatencies[apierror.Overloaded])
	r.NoQuorumWait = summarizeNoQuorumWaits(analysis, r.Faults)
	r.RefutationLatency = summarizeWrites(analysis.RefutationWrites, (*history.Call).IsSuccess)
	r.InvalidRefutationLatency = summarizeWrites(analysis.InvalidRefutationWrites, (*history.Call).IsRefusal)
}

func summarizeWrites(writes []history.Write, isIncluded func(*history.Call) bool) Latency {
	var latencies []time.Duration
	for _, write := range writes {
		if isIncluded(&write.Call) {
			latencies = append(latencies, write.End-write.Scheduled)
		}
	}
	return SummarizeLatency(latencies)
}

func (r *Report) addReads(analysis *checker.Analysis, loadDuration time.Duration) {
	r.Verdicts = map[string]int{}
	var latencies []time.Duration
	for _, read := range analysis.VerdictReads {
		if read.IsSuccess() {
			r.Verdicts[strings.TrimPrefix(read.Kind.String(), "VERDICT_KIND_")]++
			if read.Scheduled < loadDuration {
				latencies = append(latencies, read.End-read.Scheduled)
			}
		}
	}
	r.VerdictLatency = SummarizeLatency(latencies)

	clockReads := slices.DeleteFunc(slices.Clone(analysis.ClockReads), func(read history.ClockRead) bool {
		return !read.IsSuccess() || read.End > loadDuration
	})
	if len(clockReads) < 2 {
		return
	}
	first, last := clockReads[0], clockReads[len(clockReads)-1]
	if available := analysis.MeasureAvailableTime(history.Interval{Start: first.Start, End: last.End}); available >= time.Millisecond {
		r.ClockRate = (float64(last.ClockMs) - float64(first.ClockMs)) / toMilliseconds(available)
	}
}
