package harness

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// BookReport describes the default verdicts on the book during the load.
type BookReport struct {
	// LiquidationLatency is the time from the first replica's report of a checkpoint with a liquidation to EVENTS_FOUND on
	// the slowest replica that was not down or recovering.
	LiquidationLatency        latency.Summary `json:"liquidation_latency_ms"`
	SeriesClaimsPerCheckpoint float64         `json:"series_claims_per_checkpoint"`
	// CleanShare is the share of CLEAN among the default verdicts on never-liquidated wallets, and CleanWalletResults
	// counts those reads by reason or error.
	CleanShare         float64        `json:"clean_share"`
	CleanWalletResults map[string]int `json:"clean_wallet_results"`
	Verdicts           Availability   `json:"clean_verdicts"`
	Certificates       Availability   `json:"clean_certificates"`
}

func newBookReport(analysis *checker.Analysis, loadDuration time.Duration) *BookReport {
	report := &BookReport{
		LiquidationLatency:        measureLiquidationLatency(analysis, loadDuration),
		SeriesClaimsPerCheckpoint: measureSeriesClaimRatio(analysis),
		Verdicts:                  measureAvailability(analysis.Lenders, false, loadDuration),
		Certificates:              measureAvailability(analysis.Lenders, true, loadDuration),
		CleanWalletResults:        map[string]int{},
	}
	const cleanResult = "CLEAN"
	answeredCount := 0
	for _, read := range analysis.BookReads {
		if _, isLiquidated := analysis.FirstLiquidationHeights[read.Policy.Subject]; isLiquidated || read.MaxLag != history.PromisedMaxLag {
			continue
		}
		switch {
		case !read.IsSuccess():
			report.CleanWalletResults[strings.TrimPrefix(read.Reason.String(), "REASON_")]++
			continue
		case read.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN:
			report.CleanWalletResults[cleanResult]++
		default:
			report.CleanWalletResults[strings.TrimPrefix(read.VerdictReason.String(), "VERDICT_REASON_")]++
		}
		answeredCount++
	}
	report.CleanShare = float64(report.CleanWalletResults[cleanResult]) / float64(max(answeredCount, 1))
	return report
}

// measureLiquidationLatency measures, for each liquidation, the time from its checkpoint to EVENTS_FOUND on the slowest
// replica. A replica that was down or recovering meanwhile counts only if all were.
func measureLiquidationLatency(analysis *checker.Analysis, loadDuration time.Duration) latency.Summary {
	type probeKey struct {
		wallet       common.Address
		replicaIndex uint8
	}
	wasDown := map[probeKey]bool{}
	onAnyReplica, onRunningReplicas := map[common.Address]time.Duration{}, map[common.Address]time.Duration{}
	for _, read := range analysis.ProbeReads {
		key := probeKey{read.Policy.Subject, read.ReplicaIndex}
		wasDown[key] = wasDown[key] || read.Reason == apierror.Unavailable || read.Reason == apierror.Recovering
		if read.Kind != bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND || read.Scheduled > loadDuration {
			continue
		}
		height := analysis.FirstLiquidationHeights[key.wallet]
		checkpoint := analysis.Checkpoints[sort.Search(len(analysis.Checkpoints)-1, func(i int) bool { return analysis.Checkpoints[i].Height >= height })]
		onAnyReplica[key.wallet] = max(onAnyReplica[key.wallet], read.End-checkpoint.Time)
		if !wasDown[key] {
			onRunningReplicas[key.wallet] = max(onRunningReplicas[key.wallet], read.End-checkpoint.Time)
		}
	}
	maps.Copy(onAnyReplica, onRunningReplicas)
	return latency.Summarize(slices.Collect(maps.Values(onAnyReplica)))
}

// measureSeriesClaimRatio divides the series claims that end at the observed checkpoints, but the first, by their number.
func measureSeriesClaimRatio(analysis *checker.Analysis) float64 {
	if len(analysis.Checkpoints) < 2 {
		return 0
	}
	first, last, claimCount := analysis.Checkpoints[0], analysis.Checkpoints[len(analysis.Checkpoints)-1], 0
	for i := range analysis.Decisions {
		if seal := &analysis.Decisions[i]; seal.Class == history.SeriesClaim && seal.ThroughHeight > first.Height && seal.ThroughHeight <= last.Height {
			claimCount++
		}
	}
	return float64(claimCount) / float64(len(analysis.Checkpoints)-1)
}
