package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
)

// Under rules versions 0 to 2, a series skipped each block with more than claim.MaxBlockMatches matches. This file
// applies the log entries of those versions, and then converts the skipped blocks into gaps.

// applyOversizedBlock adds a skipped run. No replica of rules version 3 proposes this command.
func (t *transaction) applyOversizedBlock(block *registrypb.OversizedBlock) error {
	seriesID, height := block.GetSeriesId(), block.GetHeight()
	if seriesID == 0 || seriesID > uint64(len(t.series)) {
		return apierror.New(apierror.NotFound, "series %d does not exist", seriesID)
	}
	if t.settings.IsRevoked(block.GetAttestorEpoch(), height) {
		return apierror.New(apierror.HeadersMissing, "height %d of attestor epoch %d is revoked", height, block.GetAttestorEpoch())
	}
	series, skipped := t.series[seriesID-1], claim.Range{From: claim.Bound{Height: height}, End: claim.Bound{Height: height + 1}}
	if seriesruns.GetGap(series, seriesruns.FindRun(series, skipped.From)).Contains(skipped) {
		seriesruns.InsertRun(t.editSeries(seriesID), seriesruns.Run{Range: skipped, FinalEnd: skipped.End, IsSkipped: true})
	}
	return nil
}

// countFragments returns the run count without the two runs that each skipped block adds.
func countFragments(series *registrypb.Series) int {
	count := len(series.GetRuns())
	for _, run := range series.GetRuns() {
		if run.GetSkipped() {
			count -= 2
		}
	}
	return count
}

// reopenSkippedBlocks converts each skipped block into a gap, which keepers then claim.
func (t *transaction) reopenSkippedBlocks() {
	for _, series := range t.series {
		if t.followsRules(3) && slices.ContainsFunc(series.GetRuns(), (*registrypb.Run).GetSkipped) {
			series = t.editSeries(series.GetId())
			series.Runs = slices.DeleteFunc(series.Runs, (*registrypb.Run).GetSkipped)
		}
	}
}
