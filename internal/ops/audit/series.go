package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// seriesClaim is an all-wallet claim that is open, or final without late evidence.
type seriesClaim struct {
	Range   claim.Range
	IsFinal bool
}

func getSeriesKey(id common.Hash, record claimRecord) string {
	return formatKey(seriesPrefix, record.SeriesID, record.Range.From, id)
}

func (r *replay) removeFromSeries(id common.Hash, record claimRecord) claimRecord {
	r.deleteKey(getSeriesKey(id, record))
	record.IsInSeries = false
	return record
}

// coverage finds the first position that neither its gaps nor the added ranges cover.
type coverage struct {
	next claim.Bound
	// gaps are sorted by their start.
	gaps []claim.Range
}

// addRange takes the ranges in the order of their start.
func (c *coverage) addRange(added claim.Range) {
	for ; len(c.gaps) > 0 && !added.From.IsBefore(c.gaps[0].From); c.gaps = c.gaps[1:] {
		c.advanceThrough(c.gaps[0])
	}
	c.advanceThrough(added)
}

func (c *coverage) advanceThrough(covered claim.Range) {
	if covered.Clamp(c.next) == c.next {
		c.next = covered.End
	}
}

// checkSeries checks that the feed has a claim for every position that reported covers, and a final one through its final
// height. The feed does not show what an unfreeze revoked, so a gap is never a violation.
func (r *replay) checkSeries(reported *bcrv1.Series) error {
	start := claim.Bound{Height: reported.GetDefinition().GetFirstHeight()}
	claimed, final := &coverage{next: start}, &coverage{next: start}
	for _, gap := range reported.GetGaps() {
		claimed.gaps = append(claimed.gaps, claim.RangeFromProto(gap))
		// The other parts of a block with a gap may have any status.
		final.gaps = append(final.gaps, claim.RangeFromProto(&bcrv1.EventRange{FromHeight: gap.GetFromHeight(), ThroughHeight: gap.GetThroughHeight()}))
	}
	for _, gaps := range [][]claim.Range{claimed.gaps, final.gaps} {
		slices.SortFunc(gaps, func(left, right claim.Range) int { return left.From.Compare(right.From) })
	}
	for _, content := range r.scanPrefix(r.batch, formatKey(seriesPrefix, reported.GetSeriesId())) {
		var sealed seriesClaim
		r.decodeRecord(content, &sealed)
		if claimed.addRange(sealed.Range); sealed.IsFinal {
			final.addRange(sealed.Range)
		}
	}
	checkCovered := func(covered *coverage, throughHeight *uint64, logIndex uint32) error {
		end := claim.Bound{Height: start.Height, LogIndex: logIndex}
		if throughHeight != nil {
			end.Height = *throughHeight + 1
		}
		if covered.addRange(claim.Range{From: end, End: end}); covered.next.IsBefore(end) {
			return fmt.Errorf("series %s covers height %s, but the feed has no claim of the reported status for it", reported.GetDefinition().GetName(), covered.next)
		}
		return nil
	}
	return cmp.Or(checkCovered(final, reported.FinalHeight, 0), checkCovered(claimed, reported.TipHeight, reported.GetTipLogIndex()))
}
