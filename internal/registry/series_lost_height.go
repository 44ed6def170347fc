package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// findLostHeight returns Series.lost_height of listed[index]. filters has the filter of each element of listed.
func findLostHeight(listed []*bcrv1.Series, filters []*claim.Filter, index int) *uint64 {
	retired := listed[index]
	if !retired.GetRetired() || retired.GetRetractionCount() == 0 {
		return nil
	}
	coversTerms := func(isSelected func(*bcrv1.Series) bool) bool {
		isCovered := map[claim.Term]bool{}
		for i, series := range listed {
			if isSelected(series) {
				for _, term := range filters[i].Terms() {
					isCovered[term] = true
				}
			}
		}
		return !slices.ContainsFunc(filters[index].Terms(), func(term claim.Term) bool { return !isCovered[term] })
	}
	if !coversTerms(func(series *bcrv1.Series) bool { return !series.GetRetired() }) {
		return nil // It has no successor, so its coverage was meant to end.
	}
	isTakenOver := func(fromHeight, throughHeight uint64) bool {
		return coversTerms(func(series *bcrv1.Series) bool {
			firstHeight := series.GetDefinition().FirstHeight
			return series != retired && firstHeight != nil && *firstHeight <= fromHeight &&
				(!series.GetRetired() || getEndHeight(series) > throughHeight)
		})
	}
	for _, gap := range retired.GetGaps() {
		if !retired.GetAcceptsRepairs() && !isTakenOver(gap.GetFromHeight(), gap.GetThroughHeight()) {
			return new(gap.GetFromHeight())
		}
	}
	if endHeight := getEndHeight(retired); !isTakenOver(endHeight, endHeight) {
		return &endHeight
	}
	return nil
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
