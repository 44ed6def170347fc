package harness

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

const (
	// latencyLimitMs bounds the slowest refutation, and the 99th percentile of seals, verdicts and the finalization
	// delay. The second bound keeps a trial from passing on a growing backlog.
	latencyLimitMs = 2000
	// minSealedShare is the least sealed rate of a passing trial, relative to the offered rate.
	minSealedShare = 0.98
	// The search multiplies or divides the rate by a step until it has a passing and a failing rate, and then bisects
	// until their ratio is at most searchPrecision. The step starts at searchPrecision, so that a good first rate
	// needs two trials, and is squared after each trial up to maxSearchStep.
	maxSearchStep   = 2
	searchPrecision = 1.06
	minSearchRate   = 1
)

// Capacity is the result of a search for the highest rate that a cluster carries.
type Capacity struct {
	SweepThreshold int `json:"sweep_threshold"`
	// ClaimsPerSecond is the highest rate that passed, or 0.
	ClaimsPerSecond float64 `json:"claims_per_second"`
	// ViolationCount counts the violations of all trials. The search ends at the first trial that has one.
	ViolationCount int     `json:"violation_count"`
	Trials         []Trial `json:"trials"`
}

// Trial is one run of a capacity search, on a new cluster.
type Trial struct {
	// Failure is the first condition that the trial missed; it is empty if the trial passed.
	Failure string `json:"failure,omitempty"`
	*Report
}

// FindCapacity searches from config.Rate for the highest rate at which every claim is sealed and reaches the right
// verdict while the slowest refutation commits within 2 s of its seal.
func (h *Harness) FindCapacity(ctx context.Context, config workload.Workload, seed uint64) (Capacity, error) {
	capacity, err := searchCapacity(config.Rate, func(rate float64) (*Report, error) {
		config.Rate = rate
		report, err := h.Run(ctx, &config, seed)
		if err == nil {
			h.options.Logger.Info("finished a trial", "rate", rate, "sweep_threshold", config.SweepThreshold,
				"result", cmp.Or(findTrialFailure(report), "passed"), "claims_per_second", math.Round(report.ClaimsPerSecond),
				"seal_ms", report.SealLatency, "verdict_ms", report.VerdictLatency, "detection_ms", report.DetectionLatency,
				"clock_rate", report.ClockRate, "write_errors", report.WriteErrors, "cpu_cores", formatCores(report.Processes))
		}
		return report, err
	})
	capacity.SweepThreshold = config.SweepThreshold
	return capacity, err
}

func formatCores(processes []Usage) string {
	var descriptions []string
	for _, process := range processes {
		descriptions = append(descriptions, fmt.Sprintf("%s %.2f", process.Name, process.CPUCores))
	}
	return strings.Join(descriptions, ", ")
}

func searchCapacity(rate float64, runTrial func(rate float64) (*Report, error)) (Capacity, error) {
	var capacity Capacity
	failingRate, step := math.Inf(1), searchPrecision
	for rate >= minSearchRate && failingRate > capacity.ClaimsPerSecond*searchPrecision+1 && capacity.ViolationCount == 0 {
		report, err := runTrial(rate)
		if err != nil {
			return capacity, err
		}
		trial := Trial{Failure: findTrialFailure(report), Report: report}
		capacity.Trials, capacity.ViolationCount = append(capacity.Trials, trial), report.ViolationCount
		if trial.Failure == "" {
			capacity.ClaimsPerSecond = rate
		} else {
			failingRate = rate
		}
		switch {
		case math.IsInf(failingRate, 1):
			rate = math.Ceil(rate * step)
		case capacity.ClaimsPerSecond == 0:
			rate = min(rate-1, math.Ceil(rate/step))
		default:
			rate = math.Round((capacity.ClaimsPerSecond + failingRate) / 2)
		}
		step = min(step*step, maxSearchStep)
	}
	return capacity, nil
}

func findTrialFailure(report *Report) string {
	switch {
	case report.ViolationCount > 0:
		return fmt.Sprintf("%d violations", report.ViolationCount)
	case report.DetectionLatency.Max > latencyLimitMs:
		return fmt.Sprintf("the slowest refutation took %.0f ms", report.DetectionLatency.Max)
	case report.SealedCount < report.OfferedCount:
		return fmt.Sprintf("%d claims were refused", report.OfferedCount-report.SealedCount)
	case report.SealedPerSecond < minSealedShare*report.OfferedClaimsPerSecond:
		return fmt.Sprintf("%.0f claims a second were sealed", report.SealedPerSecond)
	case report.FinalizationDelay.P99 > latencyLimitMs:
		return fmt.Sprintf("the p99 of the finalization delay is %.0f ms", report.FinalizationDelay.P99)
	case max(report.SealLatency.P99, report.VerdictLatency.P99) > latencyLimitMs:
		return fmt.Sprintf("the p99 latency is %.0f ms for seals and %.0f ms for verdicts", report.SealLatency.P99, report.VerdictLatency.P99)
	default:
		return ""
	}
}
