package successor

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const claimPageSize = 1000

// Change is the growth of a policy's filter.
type Change struct {
	// Name is how a command names the policy with the filter Next.
	Name          string
	Current, Next *claim.Filter
}

// ListChanges returns the change from each outdated policy of catalog to its newest version.
func ListChanges(catalog policy.Catalog) (changes []Change) {
	for _, outdated := range catalog.ListOutdated() {
		versions := catalog.Chain.ListVersions(outdated.Name)
		newest := versions[len(versions)-1]
		changes = append(changes, Change{Name: newest.Name + "@" + newest.Date, Current: outdated.Filter, Next: newest.Filter})
	}
	return changes
}

// CheckSourceHistory returns an error if one of changes adds a contract that is older than the first block of source. No wallet
// would then be CLEAN, unless its lender requires no block below firstHeight.
func CheckSourceHistory(changes []Change, source ledger.Source, firstHeight uint64) error {
	for _, change := range changes {
		if chainpolicy.ResolveFirstHeight(source, change.Next, firstHeight) < chainpolicy.ResolveFirstHeight(source, change.Current, firstHeight) {
			return fmt.Errorf("%s adds a contract that is older than the source's first block, so no wallet would be CLEAN: "+
				"have every lender set --first-height %d, and then pass it to this command too", change.Name, source.FirstHeight)
		}
	}
	return nil
}

// Requirement is the highest min_bond and min_window of the lenders whose verdicts must continue.
type Requirement struct{ Bond, WindowMs uint64 }

// FindHighestRequirement returns the highest bond and window of the wallets' claims that lack a term which changes add.
// No lender who requires more has a CLEAN verdict that rests on such a claim.
func FindHighestRequirement(ctx context.Context, registry bcrv1connect.RegistryServiceClient, changes []Change) (highest Requirement, _ error) {
	for request := (&bcrv1.ListClaimsRequest{ExcludeSeries: true, HasLateEvidence: new(false), PageSize: claimPageSize, FromSequence: 1}); request.GetFromSequence() != 0; {
		page, err := registry.ListClaims(ctx, request)
		if err != nil {
			return highest, err
		}
		for _, sealed := range page.GetClaims() {
			statement := sealed.GetClaim()
			raised := Requirement{max(highest.Bond, statement.GetBond()), max(highest.WindowMs, statement.GetWindowMs())}
			isCoverage := sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_OPEN || sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
			if raised == highest || !isCoverage {
				continue
			}
			scope, err := claim.ScopeFromProto(statement.GetScope())
			if err != nil {
				return highest, err
			}
			if slices.ContainsFunc(changes, func(change Change) bool { return change.outdates(scope.Filter) }) {
				highest = raised
			}
		}
		request.FromSequence = page.GetNextSequence()
	}
	return highest, nil
}

// outdates reports whether filter has a term of c.Current, and lacks one of c.Next.
func (c Change) outdates(filter *claim.Filter) bool {
	return len(listAddedTerms(filter, c.Current)) < len(c.Current.Terms()) && !hasAllTerms(filter, c.Next) && !hasAllTerms(c.Current, c.Next)
}

func startsBy(series claim.SeriesDefinition, height uint64) bool {
	return series.FirstHeight != nil && *series.FirstHeight <= height
}

// coversTerms reports whether the series of d together have every term of filter.
func (d Definitions) coversTerms(filter *claim.Filter) bool {
	return !slices.ContainsFunc(filter.Terms(), func(term claim.Term) bool {
		return !slices.ContainsFunc(d, func(series claim.SeriesDefinition) bool { return slices.Contains(series.Filter.Terms(), term) })
	})
}

func (d Definitions) selectFunc(isSelected func(claim.SeriesDefinition) bool) Definitions {
	return slices.DeleteFunc(slices.Clone(d), func(series claim.SeriesDefinition) bool { return !isSelected(series) })
}

func (d Definitions) selectWithoutHistory() Definitions {
	return d.selectFunc(func(series claim.SeriesDefinition) bool { return !IsHistory(series.Name) })
}

// PlanHistory returns planned with whatever else covers the terms that change adds from historyHeight, for every lender up
// to required and up to the bond and window of each series that has the policy.
func PlanHistory(listed *bcrv1.ListSeriesResponse, planned Definitions, change Change, required Requirement, historyHeight uint64) (Definitions, error) {
	active, all, err := ParseDefinitions(listed)
	addedTerms := listAddedTerms(change.Current, change.Next)
	if err != nil || len(addedTerms) == 0 || !active.coversTerms(change.Current) {
		return planned, err
	}
	filter, err := claim.NewFilter(addedTerms)
	if err != nil {
		return nil, err
	}
	successors := slices.Concat(planned, active).selectWithoutHistory().selectFunc(func(series claim.SeriesDefinition) bool { return hasAllTerms(series.Filter, filter) })
	if len(successors) == 0 {
		return nil, fmt.Errorf("no series would have the added terms of %s: run bcr series add --policy %[1]s --name NAME first", change.Name)
	}
	for _, next := range successors {
		history := claim.SeriesDefinition{Filter: filter, Bond: max(next.Bond, required.Bond), WindowMs: max(next.WindowMs, required.WindowMs), FirstHeight: &historyHeight}
		isSufficient := func(series claim.SeriesDefinition) bool {
			return hasAllTerms(series.Filter, filter) && series.Bond >= history.Bond && series.WindowMs >= history.WindowMs && startsBy(series, historyHeight)
		}
		planned = planned.includeSeries(next)
		endHeight := listed.GetCheckpoint().GetHeight()
		if index := slices.IndexFunc(active, next.HasSameClaims); index >= 0 && active[index].FirstHeight != nil {
			endHeight = *active[index].FirstHeight
		}
		isFinished := slices.ContainsFunc(listed.GetSeries(), func(series *bcrv1.Series) bool {
			return series.GetRetired() && isSufficient(all[series.GetSeriesId()-1]) && len(series.GetGaps()) == 0 && series.GetFinalHeight() >= endHeight
		})
		running := slices.Concat(planned, active)
		switch index := slices.IndexFunc(running, isSufficient); {
		case index >= 0:
			planned = planned.includeSeries(running[index])
		case !isFinished:
			history.Name = running.nameHistory(next.Name, history)
			planned = planned.includeSeries(history)
		}
	}
	return planned, nil
}

// includeSeries returns d with added, which replaces a series of its name unless that one has a lower first height.
func (d Definitions) includeSeries(added claim.SeriesDefinition) Definitions {
	index := d.findName(added.Name)
	if index < 0 {
		return append(slices.Clone(d), added)
	}
	if d = slices.Clone(d); added.FirstHeight != nil && !startsBy(d[index], *added.FirstHeight) {
		d[index] = added
	}
	return d
}

func (d Definitions) findName(name string) (index int) {
	return slices.IndexFunc(d, func(series claim.SeriesDefinition) bool { return series.Name == name })
}

// nameHistory returns the name of the series of d with the claims of history, or else one that d does not use.
func (d Definitions) nameHistory(successorName string, history claim.SeriesDefinition) string {
	if index := slices.IndexFunc(d, history.HasSameClaims); index >= 0 {
		return d[index].Name
	}
	for baseName, number := splitName(successorName); ; number++ {
		if name := fmt.Sprintf("%s.v%d%s", baseName, number, historySuffix); d.findName(name) < 0 {
			return name
		}
	}
}

// DescribeUnfinishedHistory returns "" once each series of d that has all terms from historyHeight is final through finalHeight.
func (d Definitions) DescribeUnfinishedHistory(listed *bcrv1.ListSeriesResponse, historyHeight, finalHeight uint64) string {
	for _, series := range listed.GetSeries() {
		name := series.GetDefinition().GetName()
		hasHistory := !series.GetRetired() && d.selectWithoutHistory().findName(name) >= 0 && series.GetDefinition().GetFirstHeight() <= historyHeight
		if hasHistory && series.GetFinalHeight() < finalHeight {
			return fmt.Sprintf("series %s is not final through height %d", name, finalHeight)
		}
	}
	return ""
}
