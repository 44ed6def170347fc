package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
	"github.com/wuyan-lending/bcr/ledger"
)

// Anyone may seal a series claim, and the first one for a range excludes the others. These bounds make every true claim
// a real advance, and limit what false ones can delay. journal/series.md compares the alternatives.
const (
	// An extension covers at least 1/minProgressDivisor of the heights between the tip and the latest checkpoint.
	minProgressDivisor = 4
	// reservationMs is the time for which only designated keepers may claim after another account's claim was disproved.
	reservationMs = 5000
	// maxUnreservedRuns is the number of runs from which only designated keepers may extend a series.
	maxUnreservedRuns = 32
)

// findSeriesIndex returns the index of the newest series with record's filter, bond and window that has a gap at its
// start, or else of the active one, or -1.
func (r *reader) findSeriesIndex(record *registrypb.Claim) int {
	activeIndex, claimed := -1, claim.RangeFromProto(record)
	for index, series := range slices.Backward(r.series) {
		if series.GetRetired() && !seriesruns.AcceptsRepairs(series) ||
			series.GetFilterId() != record.GetFilterId() || series.GetBond() != record.GetBond() || series.GetWindowMs() != record.GetWindowMs() {
			continue
		}
		if gap := seriesruns.GetGap(series, seriesruns.FindRun(series, claimed.From)); gap.From == claimed.From && gap.Contains(claimed) {
			return index
		}
		if !series.GetRetired() {
			activeIndex = index
		}
	}
	return activeIndex
}

// checkSeriesRange sets the series id of an all-wallet claim, and checks all that does not depend on its members.
// isValidEnd reports that the claim may end where it does even if it is not full.
func (r *reader) checkSeriesRange(record *registrypb.Claim) (isValidEnd bool, _ error) {
	index := r.findSeriesIndex(record)
	if index < 0 {
		return false, r.newRefusal(apierror.FailedPrecondition,
			"scope has slots and no subject, but no active series has its filter, bond %d and window of %d ms", record.GetBond(), record.GetWindowMs())
	}
	series, claimed := r.series[index], claim.RangeFromProto(record)
	record.SeriesId = series.GetId()
	gap := seriesruns.GetGap(series, seriesruns.FindRun(series, claimed.From))
	if claimed.From != gap.From || !gap.Contains(claimed) {
		return false, r.newRefusal(apierror.FailedPrecondition,
			"heights %s are not the start of an unclaimed range of series %s, which continues at height %s",
			claimed, series.GetName(), seriesruns.GetGap(series, len(series.GetRuns())).From)
	}
	// After an unfreeze, the last gap of a retired series can end above the checkpoint. It is then a tail until the chain reaches its end.
	latest := r.settings.Checkpoint
	isTail := gap.End == seriesruns.EndOfLedger || seriesruns.AcceptsRepairs(series) && latest != nil && claim.Bound{Height: latest.Height + 1}.IsBefore(gap.End)
	isFragmented := isTail && countFragments(series) >= maxUnreservedRuns
	if (isFragmented || r.counters.ClockMs < ClockReading(series.GetReservedUntilMs())) && r.isExcludedByReservation(record) {
		return false, r.newRefusal(apierror.FailedPrecondition, "series %s is reserved for designated keepers after a false claim", series.GetName())
	}
	if !isTail || claimed.End.LogIndex != 0 {
		return claimed.End == gap.End, nil
	}
	from, through := record.GetFromHeight(), record.GetThroughHeight()
	if latest == nil || from+(through+1-from)*minProgressDivisor <= latest.Height {
		return false, nil
	}
	_, err := r.loadCheckpoint(latest.AttestorEpoch, through)
	if apierror.ReasonOf(err) == apierror.NotFound {
		return false, nil
	}
	return true, err
}

// checkSeriesMembers is checkSeriesRange with the checks on the claim's members.
func (r *reader) checkSeriesMembers(record *registrypb.Claim, members []ledger.Event) error {
	isValidEnd, err := r.checkSeriesRange(record)
	if err != nil {
		return err
	}
	filter, err := r.GetFilter(record.GetFilterId())
	if err != nil {
		return err
	}
	matchCount := 0
	for i := range members {
		if matchCount += filter.CountMatches(members[i : i+1]); matchCount > claim.MaxSeriesMatches {
			return r.newRefusal(apierror.TooManyMembers, "the claim has %d matches and the limit is %d: end it before the event at %s",
				filter.CountMatches(members), claim.MaxSeriesMatches, members[i].Position)
		}
	}
	if !isValidEnd && matchCount <= claim.MaxBlockMatches {
		return r.newRefusal(apierror.FailedPrecondition,
			"heights %s end neither with a gap nor at a recent checkpoint, and the claim has at most %d matches",
			claim.RangeFromProto(record), claim.MaxBlockMatches)
	}
	return nil
}

// isExcludedByReservation reports whether there are designated keepers, and the account of record is not one of them.
func (s *state) isExcludedByReservation(record *registrypb.Claim) bool {
	return len(s.settings.Designated.Keepers) > 0 && !slices.Contains(s.settings.Designated.Keepers, getAccount(record))
}

// reserveSeries lets the designated keepers replace the disproved claim before its author can claim the range again.
func (t *transaction) reserveSeries(disproved *registrypb.Claim) {
	if t.isExcludedByReservation(disproved) {
		t.editSeries(disproved.GetSeriesId()).ReservedUntilMs = uint64(t.counters.ClockMs + reservationMs)
	}
}

// CheckSeriesRange returns the refusal that an all-wallet claim would get in v whatever its members, if any.
func (v *View) CheckSeriesRange(statement *claim.Claim) error {
	record, err := v.buildSeriesRecord(&Seal{Claim: statement})
	if err == nil {
		_, err = v.checkSeriesRange(record)
	}
	return err
}

// CheckSeriesMembers returns the refusal that the verified all-wallet claim of seal would get in v, if any.
func (v *View) CheckSeriesMembers(seal *Seal) error {
	record, err := v.buildSeriesRecord(seal)
	if err != nil {
		return err
	}
	return v.checkSeriesMembers(record, seal.listEvents())
}

func (v *View) buildSeriesRecord(seal *Seal) (record *registrypb.Claim, err error) {
	record = buildRecord(seal)
	record.FilterId, err = v.findFilterID(seal.Claim.Filter.Hash())
	return record, err
}
