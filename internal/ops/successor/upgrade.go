package successor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxImplicitExtraWindow bounds how much a borrower's claim, which anyone can seal, prolongs an upgrade without MinWindowMs.
const maxImplicitExtraWindow = time.Hour

// UpgradeRequest has the arguments of bcr policy upgrade.
type UpgradeRequest struct {
	// Reference is the policy file whose series gains terms. If it is empty or a built-in policy, the built-in policies move.
	Reference string
	// ComparedPolicy is the default of Reference for Upgrade.Current and Upgrade.Next.
	ComparedPolicy string
	// SeriesName defaults to the name of the policy file.
	SeriesName string
	// FirstHeight is the lowest height that a lender asks about.
	FirstHeight uint64
	// MinBond and MinWindowMs are the most that any lender requires. Each defaults to that of the borrowers' claims.
	MinBond, MinWindowMs *uint64
}

// Upgrade is a change from the policy Current to Next.
type Upgrade struct {
	Current, Next policy.Policy
	// Series are the series to add.
	Series Definitions
	// PolicyDate is empty if the registry's date stays.
	PolicyDate string
	// historyHeight is the height from which the added terms need coverage.
	historyHeight uint64
}

// upgradePlanner holds one read of the registry.
type upgradePlanner struct {
	UpgradeRequest
	registry    *client.Client
	state       *bcrv1.GetRegistryResponse
	listed      *bcrv1.ListSeriesResponse
	active, all Definitions
}

// PlanUpgrade returns the upgrade for request, which is zero if there is nothing to do. It changes nothing.
func PlanUpgrade(ctx context.Context, registry *client.Client, request UpgradeRequest) (Upgrade, error) {
	state, stateErr := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	listed, listErr := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	active, all, parseErr := ParseDefinitions(listed)
	if err := cmp.Or(stateErr, listErr, parseErr); err != nil {
		return Upgrade{}, err
	}
	planner, catalog := upgradePlanner{request, registry, state, listed, active, all}, policy.GetRegistryCatalog(state)
	switch {
	case request.Reference != "" && len(catalog.Chain.ListVersions(request.Reference)) == 0:
		return planner.planFileUpgrade(ctx, catalog)
	case len(catalog.ListOutdated()) == 0:
		return Upgrade{}, nil
	case len(active) == 0:
		return Upgrade{}, errors.New("the registry has no active series to cover the added terms: run bcr series add first")
	}
	return planner.planBuiltinUpgrade(ctx, catalog)
}

func (p upgradePlanner) planBuiltinUpgrade(ctx context.Context, catalog policy.Catalog) (Upgrade, error) {
	reference := cmp.Or(p.Reference, p.ComparedPolicy)
	current, currentErr := catalog.LoadForRegistry(reference, p.state.GetRegistryId())
	next, nextErr := policy.Catalog{Chain: catalog.Chain}.LoadForRegistry(reference, p.state.GetRegistryId())
	series, planErr := p.active.PlanUpgrade(catalog)
	changes, source := ListChanges(catalog), ledger.Source{ChainID: uint64(catalog.Chain), FirstHeight: p.state.GetSource().GetFirstHeight()}
	if err := cmp.Or(currentErr, nextErr, planErr, CheckSourceHistory(changes, source, p.FirstHeight)); err != nil {
		return Upgrade{}, err
	}
	return p.planHistory(ctx, Upgrade{Current: current, Next: next, Series: series, PolicyDate: policy.NewestDate}, changes)
}

func (p upgradePlanner) planFileUpgrade(ctx context.Context, catalog policy.Catalog) (Upgrade, error) {
	next, err := catalog.LoadForRegistry(p.Reference, p.state.GetRegistryId())
	if err != nil {
		return Upgrade{}, err
	}
	seriesName := cmp.Or(p.SeriesName, next.Name)
	predecessors := p.active.ListPredecessors(seriesName, next.Filter)
	if len(predecessors) == 0 {
		return Upgrade{}, fmt.Errorf("no active series named %s has only terms of the policy: set --name, or run bcr series add", seriesName)
	}
	upgrade, earlier := Upgrade{Current: next, Next: next, historyHeight: next.FirstHeight}, p.all.ListPredecessors(seriesName, next.Filter)
	if index := slices.IndexFunc(earlier, func(series claim.SeriesDefinition) bool { return series.Filter.Hash() != next.Filter.Hash() }); index >= 0 {
		upgrade.Current.Filter = earlier[index].Filter
	}
	if upgrade.Series, err = p.active.PlanAddition(DefineSeries(seriesName, next, predecessors[0]), next.FirstHeight); err != nil {
		return Upgrade{}, err
	}
	return p.planHistory(ctx, upgrade, []Change{{Name: p.Reference, Current: upgrade.Current.Filter, Next: next.Filter}})
}

// planHistory adds the series that keep every lender's verdicts through changes, and checks that the registry accepts them all.
func (p upgradePlanner) planHistory(ctx context.Context, upgrade Upgrade, changes []Change) (Upgrade, error) {
	limits, err := claim.LimitsFromProto(p.state.GetLimits())
	if err != nil {
		return Upgrade{}, err
	}
	upgrade.Series, upgrade.historyHeight = p.active.RaiseToLimits(upgrade.Series, limits), max(upgrade.historyHeight, p.state.GetSource().GetFirstHeight())
	required, err := p.findRequirement(ctx, slices.Concat(p.active, upgrade.Series), changes)
	for _, change := range changes {
		if err == nil {
			upgrade.Series, err = PlanHistory(p.listed, upgrade.Series, change, required, upgrade.historyHeight)
		}
	}
	upgrade.Series = p.active.RaiseToLimits(upgrade.Series, limits)
	return upgrade, cmp.Or(err, p.active.CheckAdditions(upgrade.Series, limits))
}

// findRequirement takes from the borrowers' claims what the request does not state. A bond above those of series must be
// stated, because the keepers must fund it. So must a much longer window, because the upgrade waits for it.
func (p upgradePlanner) findRequirement(ctx context.Context, series Definitions, changes []Change) (required Requirement, err error) {
	if p.MinBond == nil || p.MinWindowMs == nil {
		if required, err = FindHighestRequirement(ctx, p.registry, changes); err != nil {
			return required, err
		}
	}
	if p.MinBond == nil && !slices.ContainsFunc(series, func(funded claim.SeriesDefinition) bool { return funded.Bond >= required.Bond }) {
		return required, fmt.Errorf("a borrower's claim has bond %d, which no series has: set --min-bond to the highest min_bond of any lender", required.Bond)
	}
	isNearWindow := func(other claim.SeriesDefinition) bool {
		return other.WindowMs+uint64(maxImplicitExtraWindow.Milliseconds()) >= required.WindowMs
	}
	if p.MinWindowMs == nil && !slices.ContainsFunc(series, isNearWindow) {
		return required, fmt.Errorf("a borrower's claim has window %v, for which the upgrade would wait: set --min-window to the highest min_window of any lender",
			time.Duration(required.WindowMs)*time.Millisecond)
	}
	return Requirement{Bond: *cmp.Or(p.MinBond, &required.Bond), WindowMs: *cmp.Or(p.MinWindowMs, &required.WindowMs)}, nil
}

// DefineSeries returns a series for lenderPolicy whose claims count for every lender for whom those of predecessor do.
func DefineSeries(name string, lenderPolicy policy.Policy, predecessor claim.SeriesDefinition) claim.SeriesDefinition {
	return claim.SeriesDefinition{
		Name: name, Filter: lenderPolicy.Filter,
		Bond: max(predecessor.Bond, lenderPolicy.MinBond), WindowMs: max(predecessor.WindowMs, uint64(lenderPolicy.MinWindow.Milliseconds())),
	}
}
