package registry

import (
	"math"
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// The coverage of a series is a list of runs; see registrypb.Run. A series without false claims has one run. Gaps are
// not stored: they are the heights from the first height on that are in no run.

// seriesGap is the heights in [from, end). It may be empty.
type seriesGap struct{ from, end uint64 }

func (g seriesGap) isAfterTip() bool { return g.end == math.MaxUint64 }

// getGap returns the heights before the run at runIndex, or after the last run if runIndex is the run count.
func getGap(series *registrypb.Series, runIndex int) seriesGap {
	gap := seriesGap{from: series.GetFirstHeight(), end: math.MaxUint64}
	if runIndex > 0 {
		gap.from = series.GetRuns()[runIndex-1].GetEndHeight()
	}
	if runIndex < len(series.GetRuns()) {
		gap.end = series.GetRuns()[runIndex].GetFromHeight()
	}
	return gap
}

// findGap returns the gap that contains height, if there is one.
func findGap(series *registrypb.Series, height uint64) (gap seriesGap, found bool) {
	gap = getGap(series, findRun(series, height))
	return gap, gap.from <= height && height < gap.end
}

// findRun returns the index of the first run that ends after height, or the run count.
func findRun(series *registrypb.Series, height uint64) int {
	return sort.Search(len(series.GetRuns()), func(i int) bool { return series.GetRuns()[i].GetEndHeight() > height })
}

// countFragments returns the run count without the two runs that each oversized block adds permanently.
func countFragments(series *registrypb.Series) int {
	count := len(series.GetRuns())
	for _, run := range series.GetRuns() {
		if run.GetSkipped() {
			count -= 2
		}
	}
	return count
}

// insertRun adds a run that lies in a gap: an oversized block, or the newest claim of the series.
func insertRun(series *registrypb.Series, run *registrypb.Run) {
	index := findRun(series, run.GetFromHeight())
	if index > 0 && areAdjacent(series.GetRuns()[index-1], run) {
		series.Runs[index-1].EndHeight = run.GetEndHeight()
	} else {
		series.Runs = slices.Insert(series.Runs, index, run)
	}
}

func areAdjacent(left, right *registrypb.Run) bool {
	return left.GetEndHeight() == right.GetFromHeight() && !left.GetSkipped() && !right.GetSkipped()
}

// mergeRuns joins each run without open claims to the adjacent run after it.
func mergeRuns(series *registrypb.Series) {
	merged := series.GetRuns()[:0]
	for _, run := range series.GetRuns() {
		if last := len(merged) - 1; last >= 0 && areAdjacent(merged[last], run) && merged[last].GetFinalEndHeight() == run.GetFromHeight() {
			run.FromHeight, merged = merged[last].GetFromHeight(), merged[:last]
		}
		merged = append(merged, run)
	}
	series.Runs = merged
}

// openGap removes the heights of gap, whose bounds must be those of claims, from the runs.
func openGap(series *registrypb.Series, gap seriesGap) {
	var runs []*registrypb.Run
	appendSubrange := func(run *registrypb.Run, from, end uint64) {
		if from < end {
			finalEnd := min(max(run.GetFinalEndHeight(), from), end)
			runs = append(runs, &registrypb.Run{FromHeight: from, FinalEndHeight: finalEnd, EndHeight: end, Skipped: run.GetSkipped()})
		}
	}
	for _, run := range series.GetRuns() {
		appendSubrange(run, run.GetFromHeight(), min(run.GetEndHeight(), gap.from))
		appendSubrange(run, max(run.GetFromHeight(), gap.end), run.GetEndHeight())
	}
	series.Runs = runs
	series.RetractionCount++
}
