package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// seriesClaim is the range of an all-wallet claim.
type seriesClaim struct {
	claim.Range
	seriesID uint64
}

// checkSeries checks that the feed has a claim for every position that reported covers, and a final one through its final
// height. The feed does not show what an unfreeze revoked, so a gap is never a violation.
func (r *replay) checkSeries(reported *bcrv1.Series) error {
	var claimed, final []claim.Range
	for _, gap := range reported.GetGaps() {
		claimed = append(claimed, claim.RangeFromProto(gap))
		// The other parts of a block with a gap may have any status.
		final = append(final, claim.RangeFromProto(&bcrv1.EventRange{FromHeight: gap.GetFromHeight(), ThroughHeight: gap.GetThroughHeight()}))
	}
	for id, sealed := range r.seriesClaims {
		if sealed.seriesID != reported.GetSeriesId() {
			continue
		}
		if claimed = append(claimed, sealed.Range); r.claims[id] == nil {
			final = append(final, sealed.Range)
		}
	}
	start := claim.Bound{Height: reported.GetDefinition().GetFirstHeight()}
	checkCovered := func(ranges []claim.Range, throughHeight *uint64, logIndex uint32) error {
		next, end := start, claim.Bound{Height: start.Height, LogIndex: logIndex}
		if throughHeight != nil {
			end.Height = *throughHeight + 1
		}
		slices.SortFunc(ranges, func(left, right claim.Range) int { return left.From.Compare(right.From) })
		for _, covered := range ranges {
			if covered.Clamp(next) == next {
				next = covered.End
			}
		}
		if next.IsBefore(end) {
			return fmt.Errorf("series %s covers height %s, but the feed has no claim of the reported status for it", reported.GetDefinition().GetName(), next)
		}
		return nil
	}
	return cmp.Or(checkCovered(final, reported.FinalHeight, 0), checkCovered(claimed, reported.TipHeight, reported.GetTipLogIndex()))
}
