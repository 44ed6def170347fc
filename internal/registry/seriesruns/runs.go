// Package seriesruns computes the ranges of a ledger that a series covers.
//
// The coverage of a series is a list of runs; see registrypb.Run. A series without false claims has one run. Gaps are
// not stored: they are the positions from the first height on that are in no run.
package seriesruns

import (
	"math"
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// EndOfLedger is the end of the gap that follows the last run.
var EndOfLedger = claim.Bound{Height: math.MaxUint64}

// Run is the decoded form of a registrypb.Run.
type Run struct {
	claim.Range
	FinalEnd  claim.Bound
	IsSkipped bool
}

// DecodeRun returns the bounds of run.
func DecodeRun(run *registrypb.Run) Run {
	return Run{
		Range: claim.Range{
			From: claim.Bound{Height: run.GetFromHeight(), LogIndex: run.GetFromLogIndex()},
			End:  claim.Bound{Height: run.GetEndHeight(), LogIndex: run.GetEndLogIndex()},
		},
		FinalEnd:  claim.Bound{Height: run.GetFinalEndHeight(), LogIndex: run.GetFinalEndLogIndex()},
		IsSkipped: run.GetSkipped(),
	}
}

// EncodeRun is the inverse of DecodeRun.
func EncodeRun(run Run) *registrypb.Run {
	return &registrypb.Run{
		FromHeight: run.From.Height, FinalEndHeight: run.FinalEnd.Height, EndHeight: run.End.Height,
		FromLogIndex: run.From.LogIndex, FinalEndLogIndex: run.FinalEnd.LogIndex, EndLogIndex: run.End.LogIndex, Skipped: run.IsSkipped,
	}
}

// ListRuns returns the runs of series in ascending order.
func ListRuns(series *registrypb.Series) []Run {
	runs := make([]Run, len(series.GetRuns()))
	for i, run := range series.GetRuns() {
		runs[i] = DecodeRun(run)
	}
	return runs
}

// GetGap returns the positions before the run at runIndex, or after the last run if runIndex is the run count. The
// result may be empty.
func GetGap(series *registrypb.Series, runIndex int) claim.Range {
	gap := claim.Range{From: claim.Bound{Height: series.GetFirstHeight()}, End: EndOfLedger}
	if runIndex > 0 {
		gap.From = DecodeRun(series.GetRuns()[runIndex-1]).End
	}
	if runIndex < len(series.GetRuns()) {
		gap.End = DecodeRun(series.GetRuns()[runIndex]).From
	} else if AcceptsRepairs(series) {
		gap.End = DecodeRun(series.GetLastRetiredRun()).End
	}
	return gap
}

// AcceptsRepairs reports whether series is retired and has lost coverage since, so that it accepts claims for its gaps.
func AcceptsRepairs(series *registrypb.Series) bool { return series.GetLastRetiredRun() != nil }

// FindRun returns the index of the first run that ends after position, or the run count.
func FindRun(series *registrypb.Series, position claim.Bound) int {
	return sort.Search(len(series.GetRuns()), func(i int) bool { return position.IsBefore(DecodeRun(series.GetRuns()[i]).End) })
}

// InsertRun adds a run that lies in a gap: the newest claim of the series, or a skipped block.
func InsertRun(series *registrypb.Series, run Run) {
	index := FindRun(series, run.From)
	if index > 0 && areAdjacent(DecodeRun(series.GetRuns()[index-1]), run) {
		series.Runs[index-1].EndHeight, series.Runs[index-1].EndLogIndex = run.End.Height, run.End.LogIndex
	} else {
		series.Runs = slices.Insert(series.Runs, index, EncodeRun(run))
	}
}

func areAdjacent(left, right Run) bool {
	return left.End == right.From && !left.IsSkipped && !right.IsSkipped
}

// MarkFinal records that the first open claim of a run, which covers finalized, is final. It joins each run without open
// claims to the adjacent run after it.
func MarkFinal(series *registrypb.Series, finalized claim.Range) {
	runs := ListRuns(series)
	runs[FindRun(series, finalized.From)].FinalEnd = finalized.End
	series.Runs = nil
	for i, run := range runs {
		if i+1 < len(runs) && areAdjacent(run, runs[i+1]) && run.FinalEnd == run.End {
			runs[i+1].From = run.From
		} else {
			series.Runs = append(series.Runs, EncodeRun(run))
		}
	}
}

// OpenGap removes gap, whose bounds must be those of claims, from the runs.
func OpenGap(series *registrypb.Series, gap claim.Range) {
	runs := ListRuns(series)
	series.Runs = nil
	for _, run := range runs {
		for _, kept := range []claim.Range{{From: run.From, End: run.Clamp(gap.From)}, {From: run.Clamp(gap.End), End: run.End}} {
			if !kept.IsEmpty() {
				series.Runs = append(series.Runs, EncodeRun(Run{kept, kept.Clamp(run.FinalEnd), run.IsSkipped}))
			}
		}
	}
	series.RetractionCount++
}
