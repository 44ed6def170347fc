// Package successor plans the series that add terms to a running series without interrupting its verdicts.
//
// The successor NAME.vN has all terms from the latest checkpoint. NAME.vN.history has only the added terms, from the first
// height, and can be retired once it is final through the successor's first height.
package successor

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const historySuffix = ".history"

var successorNamePattern = regexp.MustCompile(`^(.+)\.v(\d{1,9})$`)

// IsHistory reports whether name is that of a series for added terms.
func IsHistory(name string) bool {
	successorName, hasSuffix := strings.CutSuffix(name, historySuffix)
	return hasSuffix && successorNamePattern.MatchString(successorName)
}

// splitName returns NAME and N of NAME.vN, or name and 1.
func splitName(name string) (baseName string, number int) {
	match := successorNamePattern.FindStringSubmatch(name)
	if match == nil {
		return name, 1
	}
	number, _ = strconv.Atoi(match[2]) // The pattern allows only 9 digits.
	return match[1], number
}

// listAddedTerms returns the terms of next that previous lacks.
func listAddedTerms(previous, next *claim.Filter) []claim.Term {
	return slices.DeleteFunc(slices.Clone(next.Terms()), func(term claim.Term) bool { return slices.Contains(previous.Terms(), term) })
}

func hasAllTerms(filter, required *claim.Filter) bool {
	return len(listAddedTerms(filter, required)) == 0
}

// Definitions is a list of series, in the order of registration.
type Definitions []claim.SeriesDefinition

// ParseDefinitions returns the active series of listed, and all of them.
func ParseDefinitions(listed *bcrv1.ListSeriesResponse) (active, all Definitions, _ error) {
	for _, series := range listed.GetSeries() {
		definition, err := claim.SeriesDefinitionFromProto(series.GetDefinition())
		if err != nil {
			return nil, nil, err
		}
		if all = append(all, definition); !series.GetRetired() {
			active = append(active, definition)
		}
	}
	return active, all, nil
}

// selectByName returns the series that has name, and its successors.
func (d Definitions) selectByName(name string) Definitions {
	return slices.DeleteFunc(slices.Clone(d), func(series claim.SeriesDefinition) bool {
		baseName, _ := splitName(series.Name)
		return series.Name != name && baseName != name
	})
}

// ListPredecessors returns those of the series with name and its successors that have no term outside filter, newest first.
func (d Definitions) ListPredecessors(name string, filter *claim.Filter) Definitions {
	predecessors := slices.DeleteFunc(d.selectByName(name), func(series claim.SeriesDefinition) bool { return !hasAllTerms(filter, series.Filter) })
	slices.Reverse(predecessors)
	return predecessors
}

// PlanAddition returns the series to register, in order, so that requested runs beside the active series d. If requested
// adds terms to a series of its name, those are covered from historyHeight. An interrupted
// plan can be made again.
func (d Definitions) PlanAddition(requested claim.SeriesDefinition, historyHeight uint64) (Definitions, error) {
	predecessors := d.ListPredecessors(requested.Name, requested.Filter)
	if len(predecessors) == 0 {
		return Definitions{requested}, nil
	}
	addedTerms := listAddedTerms(predecessors[0].Filter, requested.Filter)
	if len(addedTerms) == 0 {
		requested.Name = predecessors[0].Name
		return Definitions{requested}, nil
	}
	baseName, lastNumber := splitName(requested.Name)
	for _, series := range d.selectByName(baseName) {
		_, number := splitName(series.Name)
		lastNumber = max(lastNumber, number)
	}
	history, successor := requested, requested
	successor.Name = fmt.Sprintf("%s.v%d", baseName, lastNumber+1)
	if startsBy(requested, historyHeight) {
		return Definitions{successor}, nil
	}
	history.Name, history.FirstHeight = successor.Name+historySuffix, &historyHeight
	var err error
	if history.Filter, err = claim.NewFilter(addedTerms); err != nil {
		return nil, err
	}
	planned := Definitions{history, successor}
	for i := range planned {
		// No two active series can have the same claims.
		if index := slices.IndexFunc(d, planned[i].HasSameClaims); index >= 0 {
			planned[i].Name = d[index].Name
		}
	}
	return planned, nil
}

// PlanUpgrade is PlanAddition for each series that has all terms of an outdated policy of catalog, with the terms of that
// policy's newest version.
func (d Definitions) PlanUpgrade(catalog policy.Catalog) (planned Definitions, _ error) {
	for i, series := range d {
		baseName, _ := splitName(series.Name)
		isSuperseded := slices.ContainsFunc(d[i+1:].selectByName(baseName), func(later claim.SeriesDefinition) bool { return hasAllTerms(later.Filter, series.Filter) })
		var newestTerms []claim.Term
		for _, outdated := range catalog.ListOutdated() {
			if versions := catalog.Chain.ListVersions(outdated.Name); hasAllTerms(series.Filter, outdated.Filter) {
				newestTerms = append(newestTerms, versions[len(versions)-1].Filter.Terms()...)
			}
		}
		if isSuperseded || IsHistory(series.Name) || len(newestTerms) == 0 {
			continue
		}
		filter, err := claim.NewFilter(slices.Concat(series.Filter.Terms(), newestTerms))
		if err != nil {
			return nil, err
		}
		added, err := slices.Concat(d, planned).PlanAddition(claim.SeriesDefinition{Name: series.Name, Filter: filter, Bond: series.Bond, WindowMs: series.WindowMs}, 0)
		if err != nil {
			return nil, err
		}
		planned = append(planned, added...)
	}
	return planned, nil
}

// DescribeMissingCoverage returns "" once the series of d and every history series are final, without a gap, through the
// highest attested first height of an active series, and all but the history series are swept through sweptHeight.
func (d Definitions) DescribeMissingCoverage(listed *bcrv1.ListSeriesResponse, sweptHeight uint64) string {
	awaited := slices.DeleteFunc(slices.Clone(listed.GetSeries()), func(series *bcrv1.Series) bool {
		name := series.GetDefinition().GetName()
		return series.GetRetired() || !IsHistory(name) && !slices.ContainsFunc(d, func(planned claim.SeriesDefinition) bool { return planned.Name == name })
	})
	var plannedHeight uint64
	for _, series := range awaited {
		plannedHeight = max(plannedHeight, series.GetDefinition().GetFirstHeight())
	}
	finalHeight := plannedHeight
	for _, series := range listed.GetSeries() {
		if height := series.GetDefinition().GetFirstHeight(); !series.GetRetired() && height <= sweptHeight {
			finalHeight = max(finalHeight, height)
		}
	}
	for _, planned := range d {
		hasName := func(series *bcrv1.Series) bool { return series.GetDefinition().GetName() == planned.Name }
		switch {
		case slices.ContainsFunc(awaited, hasName):
		case !IsHistory(planned.Name):
			return fmt.Sprintf("series %s is not active", planned.Name)
		case !slices.ContainsFunc(listed.GetSeries(), func(series *bcrv1.Series) bool { return hasName(series) && series.GetFinalHeight() >= plannedHeight }):
			return fmt.Sprintf("series %s was retired before it was final; run this command again", planned.Name)
		}
	}
	for _, series := range awaited {
		switch name := series.GetDefinition().GetName(); {
		case len(series.GetGaps()) > 0:
			return fmt.Sprintf("series %s has a gap at height %d", name, series.GetGaps()[0].GetFromHeight())
		case series.FinalHeight == nil || series.GetFinalHeight() < finalHeight:
			return fmt.Sprintf("series %s is not final through height %d", name, finalHeight)
		case !IsHistory(name) && series.GetSweptHeight() < sweptHeight:
			return fmt.Sprintf("series %s is not swept through the checkpoint", name)
		}
	}
	return ""
}
