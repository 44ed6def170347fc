package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
)

func printBookSummary(output io.Writer, book fullbook.Summary) {
	fmt.Fprintf(output, "book\t%d claims (%d empty, %d false) with %d distinct members, on %d wallets (at most %d on one) and %d blocks\n",
		book.ClaimCount, book.EmptyClaimCount, book.FalseClaimCount, book.MemberCount, book.WalletCount, book.MaxClaimsOfOneWallet, book.BlockCount)
}

func printFullBookRun(output io.Writer, report *harness.FullBookReport) {
	fmt.Fprintf(output, "start\t%.1f s for the cluster and its funded accounts\n", report.StartSeconds)
	for _, process := range report.Processes {
		fmt.Fprintf(output, "%s\t%.0f µs of CPU for a claim, %.0f MiB resident\n", process.Name, 1e6*process.CPUSeconds/float64(report.Book.ClaimCount), process.MaxResidentMiB)
	}
	printFullBook(output, report.Report)
}

func printFullBook(output io.Writer, report *fullbook.Report) {
	printBookSummary(output, report.Book)
	fmt.Fprintln(output, "\nphase\tcount\tp50 ms\tp99 ms\tmax ms\thalf done s\t90% done s\tall done s")
	for _, phase := range report.Phases {
		if summary, finish := phase.Latency, phase.Finish; summary.Count > 0 {
			fmt.Fprintf(output, "%s\t%d\t%.2f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n",
				phase.Name, summary.Count, summary.P50, summary.P99, summary.Max, finish.Half/1000, finish.NinetyPercent/1000, finish.Last/1000)
		}
	}
	for _, phase := range report.GatewayPhases {
		fmt.Fprintf(output, "at gateways: %s\t%d\t%.2f\t%.1f\t%.1f\t\t\t\n", phase.Name, phase.Latency.Count, phase.Latency.P50, phase.Latency.P99, phase.Latency.Max)
	}
	fmt.Fprintln(output, "\nbacklog at the last seal\tcount\tdrained in s")
	for _, backlog := range report.Backlogs {
		fmt.Fprintf(output, "%s\t%d\t%.1f\n", backlog.Name, backlog.Count, backlog.DrainMs/1000)
	}
	fmt.Fprintln(output)
	if repeated := report.RepeatedVerdicts; repeated.Latency.Count > 0 {
		fmt.Fprintf(output, "repeated verdicts\t%.0f a second, p50 %.2f ms, p99 %.1f ms\n", repeated.PerSecond, repeated.Latency.P50, repeated.Latency.P99)
	}
	for _, leader := range report.Leaders {
		fmt.Fprintf(output, "leader\treplica %d in term %d, from %.1f s\n", leader.ReplicaID, leader.Term, leader.StartMs/1000)
	}
	for _, outage := range report.Outages {
		fmt.Fprintf(output, "outage\t%s from %.1f s to %.1f s, answering from %.1f s; last refusal %q\n",
			outage.URL, outage.StartMs/1000, outage.EndMs/1000, outage.AnsweringMs/1000, outage.Refusal)
	}
	for _, process := range report.Watchers {
		fmt.Fprintf(output, "watchers\t%d at %s, at most %.0f ms behind, at %.1f s\n", process.WatcherCount, process.URL, process.MaxLagMs, process.MaxLagAtMs/1000)
	}
	printChecks(output, slices.Concat(report.Checks, report.CapacityChecks))
	fmt.Fprintf(output, "cost\t%.0f µs of generator and client CPU for a claim, %.1f s for the check\n", report.GeneratorMicrosecondsPerClaim, report.CheckSeconds)
	fmt.Fprintf(output, "throughput\t%.1f s, %.0f members/s, %.0f claims/s\n", report.Seconds, report.MembersPerSecond, report.ClaimsPerSecond)
}
