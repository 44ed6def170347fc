package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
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

// checkSeriesRange sets the series id of an all-wallet claim, and checks all that does not depend on its members.
// isValidEnd reports that the claim may end at its through height even if it is not full.
func (r *reader) checkSeriesRange(record *registrypb.Claim) (isValidEnd bool, _ error) {
	index := slices.IndexFunc(r.series, func(series *registrypb.Series) bool {
		return !series.GetRetired() && series.GetFilterId() == record.GetFilterId() &&
			series.GetBond() == record.GetBond() && series.GetWindowMs() == record.GetWindowMs()
	})
	if index < 0 {
		return false, r.newRefusal(apierror.FailedPrecondition,
			"scope has slots and no subject, but no active series has its filter, bond %d and window of %d ms", record.GetBond(), record.GetWindowMs())
	}
	series, from, through := r.series[index], record.GetFromHeight(), record.GetThroughHeight()
	record.SeriesId = series.GetId()
	gap, isUncovered := findGap(series, from)
	if !isUncovered || from != gap.from || through >= gap.end {
		return false, r.newRefusal(apierror.FailedPrecondition,
			"heights %d through %d are not the start of an unclaimed range of series %s, which continues at height %d",
			from, through, series.GetName(), getGap(series, len(series.GetRuns())).from)
	}
	isFragmented := gap.isAfterTip() && countFragments(series) >= maxUnreservedRuns
	if (isFragmented || r.counters.ClockMs < ClockReading(series.GetReservedUntilMs())) && r.settings.isExcludedByReservation(record) {
		return false, r.newRefusal(apierror.FailedPrecondition, "series %s is reserved for designated keepers after a false claim", series.GetName())
	}
	if !gap.isAfterTip() {
		return through+1 == gap.end, nil
	}
	latest := r.settings.checkpoint
	if latest == nil || from+(through+1-from)*minProgressDivisor <= latest.Height {
		return false, nil
	}
	_, err := r.loadCheckpoint(latest.AttestorEpoch, through)
	if apierror.ReasonOf(err) == apierror.NotFound {
		return false, nil
	}
	return true, err
}

// checkSeriesMembers is checkSeriesRange with the checks on the claim's members. If the claim is refused because a
// block exceeds claim.MaxBlockMatches, it also returns that block.
func (r *reader) checkSeriesMembers(record *registrypb.Claim, members []ledger.Event) (*registrypb.OversizedBlock, error) {
	isValidEnd, err := r.checkSeriesRange(record)
	if err != nil {
		return nil, err
	}
	filter, err := r.GetFilter(record.GetFilterId())
	if err != nil {
		return nil, err
	}
	switch fittingCount, isOversized := fitSeriesClaim(filter, members); {
	case isOversized:
		block := &registrypb.OversizedBlock{SeriesId: record.GetSeriesId(), Height: members[fittingCount].Height, AttestorEpoch: record.GetAttestorEpoch()}
		return block, r.newRefusal(apierror.TooManyMembers,
			"block %d has more than %d matches: the series skips it, and only per-wallet claims cover it", block.GetHeight(), claim.MaxBlockMatches)
	case fittingCount < len(members):
		return nil, r.newRefusal(apierror.TooManyMembers, "the claim has %d matches and the limit is %d: end it before height %d",
			filter.CountMatches(members), claim.MaxSeriesMatches, members[fittingCount].Height)
	case !isValidEnd && filter.CountMatches(members) <= claim.MaxBlockMatches:
		return nil, r.newRefusal(apierror.FailedPrecondition,
			"through_height %d is neither the end of a gap nor the height of a recent checkpoint, and the claim has at most %d matches",
			record.GetThroughHeight(), claim.MaxBlockMatches)
	}
	return nil, nil
}

// isExcludedByReservation reports whether there are designated keepers, and the account of record is not one of them.
func (s *settings) isExcludedByReservation(record *registrypb.Claim) bool {
	return len(s.designated.Keepers) > 0 && !slices.Contains(s.designated.Keepers, getAccount(record))
}

// reserveSeries lets the designated keepers replace the disproved claim before its author can claim the range again.
func (t *transaction) reserveSeries(disproved *registrypb.Claim) {
	if t.settings.isExcludedByReservation(disproved) {
		t.editSeries(disproved.GetSeriesId()).ReservedUntilMs = uint64(t.counters.ClockMs + reservationMs)
	}
}

// applyOversizedBlock lets a series continue after a block that no all-wallet claim can hold.
func (t *transaction) applyOversizedBlock(block *registrypb.OversizedBlock) error {
	seriesID, height := block.GetSeriesId(), block.GetHeight()
	if seriesID == 0 || seriesID > uint64(len(t.series)) {
		return apierror.New(apierror.NotFound, "series %d does not exist", seriesID)
	}
	if t.settings.isRevoked(block.GetAttestorEpoch(), height) {
		return apierror.New(apierror.HeadersMissing, "height %d of attestor epoch %d is revoked", height, block.GetAttestorEpoch())
	}
	if _, isUncovered := findGap(t.series[seriesID-1], height); isUncovered {
		insertRun(t.editSeries(seriesID), &registrypb.Run{FromHeight: height, FinalEndHeight: height + 1, EndHeight: height + 1, Skipped: true})
	}
	return nil
}

// CheckSeriesRange returns the refusal that an all-wallet claim would get in v whatever its members, if any.
func (v *View) CheckSeriesRange(statement *claim.Claim) error {
	record, err := v.buildSeriesRecord(&Seal{Claim: statement})
	if err == nil {
		_, err = v.checkSeriesRange(record)
	}
	return err
}

// CheckSeriesMembers returns the refusal that the verified all-wallet claim of seal would get in v, if any. If its
// members prove that a block is oversized, it also returns the command that makes the series skip that block.
func (v *View) CheckSeriesMembers(seal *Seal) (skipCommand []byte, _ error) {
	record, err := v.buildSeriesRecord(seal)
	if err != nil {
		return nil, err
	}
	block, err := v.checkSeriesMembers(record, seal.listEvents())
	if block != nil {
		skipCommand = appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_OversizedBlock{OversizedBlock: block}})
	}
	return skipCommand, err
}

func (v *View) buildSeriesRecord(seal *Seal) (record *registrypb.Claim, err error) {
	record = buildRecord(seal)
	record.FilterId, err = v.findFilterID(seal.Claim.Filter.Hash())
	return record, err
}

// fitSeriesClaim returns the length of the longest prefix of the ascending events that consists of whole blocks and
// fits one all-wallet claim. isOversized reports that the block after that prefix exceeds claim.MaxBlockMatches.
func fitSeriesClaim(filter *claim.Filter, events []ledger.Event) (eventCount int, isOversized bool) {
	for matchCount := 0; eventCount < len(events); {
		end := eventCount + 1
		for end < len(events) && events[end].Height == events[eventCount].Height {
			end++
		}
		blockMatchCount := filter.CountMatches(events[eventCount:end])
		if matchCount += blockMatchCount; blockMatchCount > claim.MaxBlockMatches || matchCount > claim.MaxSeriesMatches {
			return eventCount, blockMatchCount > claim.MaxBlockMatches
		}
		eventCount = end
	}
	return eventCount, false
}
