package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// findLostHeight returns Series.lost_height of listed[index]. filters has the filter of each element of listed.
func findLostHeight(listed []*bcrv1.Series, filters []*claim.Filter, index int) *uint64 {
	retired := listed[index]
	if !retired.GetRetired() || retired.GetAcceptsRepairs() || retired.GetRetractionCount() == 0 {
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
				(!series.GetRetired() || series.GetAcceptsRepairs() || getEndHeight(series) > throughHeight)
		})
	}
	for _, gap := range retired.GetGaps() {
		if !isTakenOver(gap.GetFromHeight(), gap.GetThroughHeight()) {
			return new(gap.GetFromHeight())
		}
	}
	if endHeight := getEndHeight(retired); !isTakenOver(endHeight, endHeight) {
		return &endHeight
	}
	return nil
}

// getEndHeight returns the height at which series continues.
func getEndHeight(series *bcrv1.Series) uint64 {
	if series.TipHeight == nil {
		return series.GetDefinition().GetFirstHeight()
	}
	return series.GetTipHeight() + 1
}
