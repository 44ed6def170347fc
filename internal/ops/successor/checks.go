package successor

import (
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// RaiseToLimits returns planned, in which each series that is not yet in d has at least the minimum bond and window of limits.
func (d Definitions) RaiseToLimits(planned Definitions, limits claim.Limits) (raised Definitions) {
	for _, series := range planned {
		if !slices.ContainsFunc(d, series.HasSameClaims) {
			series.Bond, series.WindowMs = max(series.Bond, limits.MinBond), max(series.WindowMs, limits.MinWindowMs)
			earlier := slices.Concat(d, raised)
			if index := slices.IndexFunc(earlier, series.HasSameClaims); index >= 0 {
				series.Name = earlier[index].Name
			}
		}
		raised = append(raised, series)
	}
	return raised
}

// CheckAdditions returns the error with which a registry whose active series are d would refuse one of planned.
func (d Definitions) CheckAdditions(planned Definitions, limits claim.Limits) error {
	for _, series := range planned {
		if index := d.findName(series.Name); index >= 0 && d[index].HasSameClaims(series) {
			continue
		}
		if _, err := claim.SeriesDefinitionFromProto(series.ToProto()); err != nil {
			return err
		}
		if err := limits.Check(series.Bond, series.WindowMs); err != nil {
			return fmt.Errorf("series %s: %w", series.Name, err)
		}
		for _, active := range d {
			if err := series.CheckDistinct(active); err != nil {
				return err
			}
		}
		d = d.includeSeries(series)
	}
	if len(d) > claim.MaxActiveSeries {
		return fmt.Errorf("%d series would be active, and the limit is %d: retire one first", len(d), claim.MaxActiveSeries)
	}
	return nil
}

// CheckRetirement returns an error unless other series continue the active one with name, for every lender who relies on
// it. isSwept reports that there is no gap, and that they are swept through sweptHeight or as far as that series.
func CheckRetirement(listed *bcrv1.ListSeriesResponse, name string, sweptHeight uint64) (isSwept bool, _ error) {
	_, all, err := ParseDefinitions(listed)
	index := slices.IndexFunc(listed.GetSeries(), func(series *bcrv1.Series) bool {
		return !series.GetRetired() && series.GetDefinition().GetName() == name
	})
	if err != nil || index < 0 {
		return true, err
	}
	retiring := listed.GetSeries()[index]
	if retiring.TipHeight == nil && retiring.GetRetractionCount() == 0 && !IsHistory(name) {
		return true, nil // It has never covered a block, so no verdict relies on it.
	}
	var successors, swept Definitions
	for i, series := range listed.GetSeries() {
		// Borrowers' own claims continue a history series for the lenders who require more than its successor has.
		isWeaker := !IsHistory(name) && (all[i].Bond < all[index].Bond || all[i].WindowMs < all[index].WindowMs)
		// A block can be DefaultMaxHeadAge old before its window starts.
		isTooSlow := all[i].WindowMs > all[index].WindowMs && all[i].WindowMs >= uint64((policy.DefaultMaxAge-policy.DefaultMaxHeadAge).Milliseconds())
		if i == index || isTooSlow || series.GetRetired() || IsHistory(all[i].Name) || isWeaker || !startsBy(all[i], listed.GetCheckpoint().GetHeight()+1) {
			continue
		}
		isAdjacent := len(series.GetGaps()) == 0 && startsBy(all[i], getEndHeight(retiring))
		if successors = append(successors, all[i]); isAdjacent && series.GetSweptHeight() >= min(sweptHeight, retiring.GetSweptHeight()) {
			swept = append(swept, all[i])
		}
	}
	if !successors.coversTerms(all[index].Filter) {
		return false, fmt.Errorf("no other active series continues %s with its terms and at least its bond and window, within the default max_age, so CLEAN would end: "+
			"add a successor first, or use --force", name)
	}
	return len(retiring.GetGaps()) == 0 && swept.coversTerms(all[index].Filter), nil
}

// getEndHeight returns the height at which series continues.
func getEndHeight(series *bcrv1.Series) uint64 {
	if series.TipHeight == nil {
		return series.GetDefinition().GetFirstHeight()
	}
	return series.GetTipHeight() + 1
}
