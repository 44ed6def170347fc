package registry

import (
	"math"
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// The coverage of a series is a list of runs; see registrypb.Run. A series without false claims has one run. Gaps are
// not stored: they are the positions from the first height on that are in no run.

// endOfLedger is the end of the gap that follows the last run.
var endOfLedger = claim.Bound{Height: math.MaxUint64}

// seriesRun is the decoded form of a registrypb.Run.
type seriesRun struct {
	claim.Range
	finalEnd  claim.Bound
	isSkipped bool
}

func decodeRun(run *registrypb.Run) seriesRun {
	return seriesRun{
		Range: claim.Range{
			From: claim.Bound{Height: run.GetFromHeight(), LogIndex: run.GetFromLogIndex()},
			End:  claim.Bound{Height: run.GetEndHeight(), LogIndex: run.GetEndLogIndex()},
		},
		finalEnd:  claim.Bound{Height: run.GetFinalEndHeight(), LogIndex: run.GetFinalEndLogIndex()},
		isSkipped: run.GetSkipped(),
	}
}

func encodeRun(run seriesRun) *registrypb.Run {
	return &registrypb.Run{
		FromHeight: run.From.Height, FinalEndHeight: run.finalEnd.Height, EndHeight: run.End.Height,
		FromLogIndex: run.From.LogIndex, FinalEndLogIndex: run.finalEnd.LogIndex, EndLogIndex: run.End.LogIndex, Skipped: run.isSkipped,
	}
}

func listRuns(series *registrypb.Series) []seriesRun {
	runs := make([]seriesRun, len(series.GetRuns()))
	for i, run := range series.GetRuns() {
		runs[i] = decodeRun(run)
	}
	return runs
}

// getGap returns the positions before the run at runIndex, or after the last run if runIndex is the run count. The
// result may be empty.
func getGap(series *registrypb.Series, runIndex int) claim.Range {
	gap := claim.Range{From: claim.Bound{Height: series.GetFirstHeight()}, End: endOfLedger}
	if runIndex > 0 {
		gap.From = decodeRun(series.GetRuns()[runIndex-1]).End
	}
	if runIndex < len(series.GetRuns()) {
		gap.End = decodeRun(series.GetRuns()[runIndex]).From
	} else if acceptsRepairs(series) {
		gap.End = decodeRun(series.GetLastRetiredRun()).End
	}
	return gap
}

func acceptsRepairs(series *registrypb.Series) bool { return series.GetLastRetiredRun() != nil }

// findRun returns the index of the first run that ends after position, or the run count.
func findRun(series *registrypb.Series, position claim.Bound) int {
	return sort.Search(len(series.GetRuns()), func(i int) bool { return position.IsBefore(decodeRun(series.GetRuns()[i]).End) })
}

// insertRun adds a run that lies in a gap: the newest claim of the series, or a skipped block.
func insertRun(series *registrypb.Series, run seriesRun) {
	index := findRun(series, run.From)
	if index > 0 && areAdjacent(decodeRun(series.GetRuns()[index-1]), run) {
		series.Runs[index-1].EndHeight, series.Runs[index-1].EndLogIndex = run.End.Height, run.End.LogIndex
	} else {
		series.Runs = slices.Insert(series.Runs, index, encodeRun(run))
	}
}

func areAdjacent(left, right seriesRun) bool {
	return left.End == right.From && !left.isSkipped && !right.isSkipped
}

// markFinal records that the first open claim of a run, which covers finalized, is final. It joins each run without open
// claims to the adjacent run after it.
func markFinal(series *registrypb.Series, finalized claim.Range) {
	runs := listRuns(series)
	runs[findRun(series, finalized.From)].finalEnd = finalized.End
	series.Runs = nil
	for i, run := range runs {
		if i+1 < len(runs) && areAdjacent(run, runs[i+1]) && run.finalEnd == run.End {
			runs[i+1].From = run.From
		} else {
			series.Runs = append(series.Runs, encodeRun(run))
		}
	}
}

// openGap removes gap, whose bounds must be those of claims, from the runs.
func openGap(series *registrypb.Series, gap claim.Range) {
	runs := listRuns(series)
	series.Runs = nil
	for _, run := range runs {
		for _, kept := range []claim.Range{{From: run.From, End: run.Clamp(gap.From)}, {From: run.Clamp(gap.End), End: run.End}} {
			if !kept.IsEmpty() {
				series.Runs = append(series.Runs, encodeRun(seriesRun{kept, kept.Clamp(run.finalEnd), run.isSkipped}))
			}
		}
	}
	series.RetractionCount++
}
