package registry

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// applyAddSeries registers a series, or lowers the first height of the active one with the same definition.
func (t *transaction) applyAddSeries(message *bcrv1.SeriesDefinition) error {
	definition, err := claim.SeriesDefinitionFromProto(message)
	if err != nil {
		return err
	}
	firstHeight := t.settings.ResolveFirstHeight(definition.FirstHeight)
	activeCount := 0
	for _, series := range t.series {
		if series.GetRetired() {
			continue
		}
		activeCount++
		active, err := t.loadDefinition(series)
		if err != nil {
			return err
		}
		if active.Name == definition.Name && active.HasSameClaims(definition) {
			if firstHeight != nil && (active.FirstHeight == nil || *firstHeight < *active.FirstHeight) {
				t.editSeries(series.GetId()).FirstHeight = firstHeight
			}
			return nil
		}
		if err := definition.CheckDistinct(active); err != nil {
			return err
		}
	}
	if activeCount == claim.MaxActiveSeries {
		return apierror.New(apierror.FailedPrecondition, "%d series are active, which is the limit: retire one first", activeCount)
	}
	filterID, err := t.findFilterID(definition.Filter.Hash())
	if err := cmp.Or(err, t.settings.Limits.Check(definition.Bond, definition.WindowMs)); err != nil {
		return err
	}
	if filterID == 0 {
		filterID = t.registerFilter(definition.Filter)
	}
	t.appendSeries(&registrypb.Series{
		Name: definition.Name, FilterId: filterID, Bond: definition.Bond, WindowMs: definition.WindowMs, FirstHeight: firstHeight,
	})
	return nil
}

// lowerRevokedFirstHeights starts each active series that began on the revoked chain at its first revoked height, because the
// true chain may be shorter.
func (t *transaction) lowerRevokedFirstHeights(lastGoodHeight uint64) {
	firstRevokedHeight, latest := max(addSaturating(lastGoodHeight, 1), t.settings.Source.FirstHeight), t.settings.Checkpoint
	for _, series := range t.series {
		if height := series.GetFirstHeight(); t.followsRules(4) && !series.GetRetired() && latest != nil && firstRevokedHeight < height && height <= latest.Height {
			t.editSeries(series.GetId()).FirstHeight = &firstRevokedHeight
		}
	}
}

func (r *reader) loadDefinition(series *registrypb.Series) (claim.SeriesDefinition, error) {
	filter, err := r.GetFilter(series.GetFilterId())
	return claim.SeriesDefinition{
		Name: series.GetName(), Filter: filter, Bond: series.GetBond(), WindowMs: series.GetWindowMs(), FirstHeight: series.FirstHeight,
	}, err
}

// applyRetireSeries closes a series to new claims. Its claims settle as before, and stay coverage.
func (t *transaction) applyRetireSeries(name string) error {
	// Only the last series with a name can be active.
	for _, series := range slices.Backward(t.series) {
		if series.GetName() == name {
			t.editSeries(series.GetId()).Retired = true
			return nil
		}
	}
	return apierror.New(apierror.NotFound, "no series has the name %.80q", name)
}

// retractCoverage opens a gap in a series. Verdicts may rely on a retired one, so that one then accepts claims for what it has lost.
func (t *transaction) retractCoverage(series *registrypb.Series, gap claim.Range) {
	if runs := seriesruns.ListRuns(series); t.followsRules(4) && series.GetRetired() && !seriesruns.AcceptsRepairs(series) && len(runs) > 0 {
		series.LastRetiredRun = seriesruns.EncodeRun(runs[len(runs)-1])
	}
	seriesruns.OpenGap(series, gap)
}

func (t *transaction) applyDesignatedAccounts(message *bcrv1.DesignatedAccounts) error {
	accounts, err := claim.DesignatedAccountsFromProto(message)
	if err == nil {
		t.editSettings().Designated = accounts
	}
	return err
}
