package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// printResult prints result as JSON, or through printText with its tab-separated columns aligned.
func printResult[Result any](command *cobra.Command, isJSON bool, result Result, printText func(io.Writer, Result)) error {
	if isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table, result)
	return table.Flush()
}

func checkViolationCount(count int) error {
	if count > 0 {
		return fmt.Errorf("found %d violations", count)
	}
	return nil
}

func printReport(output io.Writer, report *harness.Report) {
	fmt.Fprintf(output, "claims\t%d offered, %d sealed, %d refuted, %d final, %d false and final\n",
		report.OfferedCount, report.SealedCount, report.RefutedCount, report.FinalCount, report.FalseFinalCount)
	fmt.Fprintf(output, "distinct\t%d scopes, %d member sets\n", report.DistinctScopeCount, report.DistinctMemberSetCount)
	fmt.Fprintf(output, "availability\t%d faults, %d term changes, longest write gap %.0f ms, clock at %.1f%% of available time\n",
		report.FaultCount, report.TermChangeCount, report.MaxWriteGapMs, 100*report.ClockRate)
	printLatency(output, "seal", report.SealLatency)
	printLatency(output, "finalization", report.FinalizationDelay)
	printLatency(output, "detection", report.DetectionLatency)
	if report.OverallDetectionLatency != report.DetectionLatency {
		printLatency(output, "overall detection", report.OverallDetectionLatency)
	}
	printLatency(output, "verdict", report.VerdictLatency)
	printLatency(output, "refutation", report.RefutationLatency)
	printLatency(output, "invalid refutation", report.InvalidRefutationLatency)
	printLatency(output, "no-quorum refusal", report.NoQuorumRefusalLatency)
	printLatency(output, "no-quorum wait", report.NoQuorumWait)
	printLatency(output, "overload refusal", report.OverloadRefusalLatency)
	if report.MaxReplicaDiskBytes > 0 {
		fmt.Fprintf(output, "disk\tat most %d MB on a replica, and %.0f claims a second by quarter\n", report.MaxReplicaDiskBytes/1e6, report.SealedPerSecondByQuarter)
	}
	if surge := report.Surge; surge != nil {
		fmt.Fprintf(output, "surge\t%.0f claims sent and %.0f sealed a second, clock at %.1f%%, %d failed verdict attempts, recovered after %.0f ms\n",
			surge.SentPerSecond, surge.SealedPerSecond, 100*surge.ClockRate, surge.FailedVerdictCount, surge.RecoveryMs)
		printLatency(output, "verdict in the surge", surge.VerdictLatency)
		printLatency(output, "overtaking", surge.Overtaking)
	}
	if archive := report.Archive; archive != nil {
		fmt.Fprintf(output, "archive\t%.1f%% of the gateways' pack bytes went straight to it; it caught up %.0f ms after the faults\n", 100*archive.DirectShare, archive.RecoveryMs)
		printLatency(output, "archive", archive.Delay)
	}
	if book := report.Book; book != nil {
		printLatency(output, "liquidation", book.LiquidationLatency)
		fmt.Fprintf(output, "book\t%.2f series claims for a checkpoint, %.2f%% CLEAN on never-liquidated wallets\n", book.SeriesClaimsPerCheckpoint, 100*book.CleanShare)
		fmt.Fprintf(output, "time with CLEAN\t%.2f%%, longest gap %.0f ms; with a certificate %.2f%%, longest gap %.0f ms\n",
			100*book.Verdicts.TimeShare, book.Verdicts.LongestGapMs, 100*book.Certificates.TimeShare, book.Certificates.LongestGapMs)
	}
	if benchmark := report.VerdictBenchmark; benchmark != nil {
		fmt.Fprintf(output, "verdict benchmark\t%.0f reads/s, all wallets by batch in %.1f s\n", benchmark.ReadsPerSecond, benchmark.AllWalletsSeconds)
	}
	for _, process := range report.Processes {
		fmt.Fprintf(output, "%s\t%.2f cores, %.0f MiB of heap, %.0f MiB resident\n", process.Name, process.CPUCores, process.MaxHeapMiB, process.MaxResidentMiB)
	}
	printChecks(output, report.Checks)
	if report.HistoryPath != "" {
		fmt.Fprintf(output, "history\t%s\n", report.HistoryPath)
	}
	fmt.Fprintf(output, "cost\t%.0f µs of replica CPU and %.0f µs of source CPU for a claim, %.0f upload bytes for a member\n",
		report.ReplicaMicrosecondsPerClaim, report.SourceMicrosecondsPerClaim, report.UploadBytesPerMember)
	fmt.Fprintf(output, "throughput\t%.0f members/s, %.0f sent/s, %.0f sealed/s, %.0f settled/s, %.0f claims/s\n",
		report.MembersPerSecond, report.SentClaimsPerSecond, report.SealedPerSecond, report.SettledPerSecond, report.ClaimsPerSecond)
}

func printLatency(output io.Writer, name string, summary latency.Summary) {
	if summary.Count > 0 {
		fmt.Fprintf(output, "%s latency\tp50 %.1f ms, p99 %.1f ms, max %.1f ms over %d\n", name, summary.P50, summary.P99, summary.Max, summary.Count)
	}
}

func printChecks(output io.Writer, checks checker.Results) {
	for _, check := range checks {
		fmt.Fprintf(output, "%s\t%d violations in %d conditions\n", check.Name, check.ViolationCount, check.CheckedCount)
	}
	for _, check := range checks {
		for _, example := range check.Examples {
			fmt.Fprintf(output, "%s violation: %s\n", check.Name, example)
		}
	}
}

func printCapacity(output io.Writer, result capacityResult) {
	for _, search := range result.Searches {
		fmt.Fprintf(output, "sweep threshold %d: capacity %.0f claims/s\n", search.SweepThreshold, search.ClaimsPerSecond)
		for _, trial := range search.Trials {
			fmt.Fprintf(output, "  %.0f claims/s\tseal p99 %.0f ms\tdetection max %.0f ms\t%s\n",
				trial.OfferedClaimsPerSecond, trial.SealLatency.P99, trial.DetectionLatency.Max, cmp.Or(trial.Failure, "passed"))
		}
	}
	fmt.Fprintf(output, "capacity %.0f claims/s\n", result.ClaimsPerSecond)
}
