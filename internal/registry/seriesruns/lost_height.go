package seriesruns

import (
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// FindLostHeight returns Series.lost_height of listed[index]. filters has the filter of each element of listed.
func FindLostHeight(listed []*bcrv1.Series, filters []*claim.Filter, index int) *uint64 {
	retired := listed[index]
	if !retired.GetRetired() || retired.GetRetractionCount() == 0 {
		return nil
	}
	// otherIndexes has, for each term, the ascending indexes of the other series with that term.
	otherIndexes := map[claim.Term][]int{}
	for i, filter := range filters {
		for _, term := range filter.Terms() {
			if i != index {
				otherIndexes[term] = append(otherIndexes[term], i)
			}
		}
	}
	terms := filters[index].Terms()
	for _, term := range terms {
		if !slices.ContainsFunc(otherIndexes[term], func(i int) bool { return !listed[i].GetRetired() }) {
			return nil // It has no successor, so its coverage was meant to end.
		}
	}
	findLowestUncovered := func(fromHeight uint64, firstSuccessorIndex int) uint64 {
		lowestHeight := uint64(math.MaxUint64)
		for _, term := range terms {
			lowestHeight = min(lowestHeight, findUncoveredHeight(listed, otherIndexes[term], fromHeight, firstSuccessorIndex))
		}
		return lowestHeight
	}
	for _, gap := range retired.GetGaps() {
		if retired.GetAcceptsRepairs() {
			break
		}
		if height := findLowestUncovered(gap.GetFromHeight(), len(listed)); height <= gap.GetThroughHeight() {
			return &height
		}
	}
	// The end of a lost tail is unknown. It may exceed that of an older series, but not that of a successor.
	if height := findLowestUncovered(getEndHeight(retired), index+1); height != math.MaxUint64 {
		return &height
	}
	return nil
}

// findUncoveredHeight returns the lowest height from fromHeight on that the series at indexes of listed all lack, or math.MaxUint64.
// The search ends with that value once it reaches the coverage of a series at firstSuccessorIndex or later.
func findUncoveredHeight(listed []*bcrv1.Series, indexes []int, fromHeight uint64, firstSuccessorIndex int) uint64 {
	for {
		endHeight := fromHeight
		for _, i := range indexes {
			seriesEnd := findCoverageEnd(listed[i], fromHeight)
			if seriesEnd > fromHeight && i >= firstSuccessorIndex {
				return math.MaxUint64
			}
			endHeight = max(endHeight, seriesEnd)
		}
		if endHeight == fromHeight {
			return fromHeight
		}
		fromHeight = endHeight
	}
}

// findCoverageEnd returns the lowest height from fromHeight on that series lacks and keepers will not claim, or math.MaxUint64.
func findCoverageEnd(series *bcrv1.Series, fromHeight uint64) uint64 {
	if firstHeight := series.GetDefinition().FirstHeight; firstHeight == nil || *firstHeight > fromHeight {
		return fromHeight
	}
	if !series.GetRetired() {
		return math.MaxUint64
	}
	for _, gap := range series.GetGaps() {
		if !series.GetAcceptsRepairs() && gap.GetThroughHeight() >= fromHeight {
			return max(fromHeight, gap.GetFromHeight())
		}
	}
	return max(fromHeight, getEndHeight(series))
}

// getEndHeight returns the height at which series continues, once keepers have repaired its gaps.
func getEndHeight(series *bcrv1.Series) uint64 {
	endHeight := series.GetDefinition().GetFirstHeight()
	if series.TipHeight != nil {
		endHeight = series.GetTipHeight() + 1
	}
	if gaps := series.GetGaps(); series.GetAcceptsRepairs() && len(gaps) > 0 {
		return max(endHeight, gaps[len(gaps)-1].GetThroughHeight()+1)
	}
	return endHeight
}
