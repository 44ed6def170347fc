package audit

import (
	"cmp"
	"fmt"
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// seriesClaim is the range of an all-wallet claim.
type seriesClaim struct{ seriesID, fromHeight, throughHeight uint64 }

// checkSeries checks that the feed has a claim for every height that reported covers, and a final one through its final
// height. The feed does not show what an unfreeze revoked, so a gap is never a violation.
func (r *replay) checkSeries(reported *bcrv1.Series) error {
	var ranges []seriesClaim
	for id, sealed := range r.seriesClaims {
		mustBeFinal := reported.FinalHeight != nil && sealed.fromHeight <= reported.GetFinalHeight()
		if isOpen := r.claims[id] != nil; sealed.seriesID == reported.GetSeriesId() && (!isOpen || !mustBeFinal) {
			ranges = append(ranges, sealed)
		}
	}
	for _, gap := range reported.GetGaps() {
		ranges = append(ranges, seriesClaim{fromHeight: gap.GetFromHeight(), throughHeight: gap.GetThroughHeight()})
	}
	for _, height := range reported.GetSkippedHeights() {
		ranges = append(ranges, seriesClaim{fromHeight: height, throughHeight: height})
	}
	slices.SortFunc(ranges, func(left, right seriesClaim) int { return cmp.Compare(left.fromHeight, right.fromHeight) })
	nextHeight := reported.GetDefinition().GetFirstHeight()
	for _, next := range ranges {
		if next.fromHeight <= nextHeight {
			nextHeight = max(nextHeight, next.throughHeight+1)
		}
	}
	if reported.TipHeight != nil && nextHeight <= reported.GetTipHeight() {
		return fmt.Errorf("series %s covers height %d, but the feed has no claim of the reported status for it", reported.GetDefinition().GetName(), nextHeight)
	}
	return nil
}
