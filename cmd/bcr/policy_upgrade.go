package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/cmd/internal/successor"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	coveragePollInterval = 500 * time.Millisecond
	// maxImplicitExtraWindow bounds how much a borrower's claim, which anyone can seal, prolongs an upgrade without --min-window.
	maxImplicitExtraWindow = time.Hour
)

type policyUpgradeFlags struct {
	clusterFlags
	requirementFlags
	seriesName    string
	walletsPath   string
	columns       book.Columns
	isPreparation bool
}

// policyUpgrade is a change from the policy current to next.
type policyUpgrade struct {
	current, next policy.Policy
	series        successor.Definitions
	// historyHeight is the height from which the added terms need coverage.
	historyHeight uint64
	// policyDate is empty if the registry's date stays.
	policyDate string
}

func newPolicyUpgradeCommand() *cobra.Command {
	var flags policyUpgradeFlags
	command := &cobra.Command{
		Use:   "upgrade [FILE]",
		Short: "Move the built-in policies to their newest versions, or a policy file's series to its added terms",
		Long: `Move the built-in policies to their newest versions, or a policy file's series to its added terms.

Each affected series gets a successor, and the added terms are covered from the first height. The command waits
until that coverage is final, which takes at least one challenge window. Without FILE, it then moves the bare names.
No verdict is interrupted: the added terms get the longest window of any borrower's claim, unless --min-window states
the most that a lender requires. That flag is required if the window exceeds the series' by over an hour, and --min-bond
if such a claim has a higher bond than the series.
If the command is stopped, run it again.`,
		Example: `  bcr policy upgrade
  bcr policy upgrade --prepare --wallets book.csv >changes.csv
  bcr policy upgrade lender.yaml`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.upgradePolicy,
	}
	flags.connectionFlags.bindFlags(command)
	flags.bindToken(command)
	flags.bindRequirement(command)
	command.Flags().StringVar(&flags.seriesName, "name", "", "`name` of the series of FILE (default: the policy's)")
	command.Flags().StringVar(&flags.walletsPath, "wallets", "", "CSV `file` of wallets; those whose verdict under FILE or --policy changes are printed as CSV")
	command.Flags().StringVar(&flags.columns.Wallet, "column", "", "`header` or number of the wallets' column, if several hold addresses")
	command.Flags().BoolVar(&flags.isPreparation, "prepare", false, "stop before the bare names move")
	return command
}

func (f *policyUpgradeFlags) upgradePolicy(command *cobra.Command, arguments []string) error {
	registry, token, err := f.newOperatorClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	var entries []book.Entry
	if f.walletsPath != "" {
		if entries, err = readBook(command, registry, f.walletsPath, f.columns); err != nil {
			return err
		}
	}
	upgrade, err := f.planUpgrade(command, registry, arguments)
	if err != nil {
		return err
	}
	if len(upgrade.series) == 0 && upgrade.policyDate == "" {
		command.PrintErrln("Every built-in policy already has its newest version.")
		return nil
	}
	admin := registry.NewAdmin(token)
	for _, definition := range upgrade.series {
		if _, err := admin.AddSeries(command.Context(), &bcrv1.AddSeriesRequest{Definition: definition.ToProto()}); err != nil {
			return err
		}
		command.PrintErrf("Active series: %s\n", display.FormatSeriesDefinition(definition.ToProto()))
	}
	if err := completeCoverage(command, registry, admin, upgrade); err != nil {
		return err
	}
	if f.walletsPath != "" {
		if err := f.printChangedVerdicts(command, registry, upgrade, entries); err != nil {
			return err
		}
	}
	if upgrade.policyDate == "" || f.isPreparation {
		command.PrintErrln("The added terms have final coverage.")
		return nil
	}
	if _, err = admin.SetPolicyDate(command.Context(), &bcrv1.SetPolicyDateRequest{PolicyDate: upgrade.policyDate}); err == nil {
		command.PrintErrf("Bare names now mean the versions of %s. End the replaced series with bcr series retire.\n", upgrade.policyDate)
	}
	return err
}

func (f *policyUpgradeFlags) planUpgrade(command *cobra.Command, registry *client.Client, arguments []string) (upgrade policyUpgrade, err error) {
	state, stateErr := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
	listed, listErr := registry.ListSeries(command.Context(), &bcrv1.ListSeriesRequest{})
	active, all, parseErr := successor.ParseDefinitions(listed)
	if err := cmp.Or(stateErr, listErr, parseErr); err != nil {
		return upgrade, err
	}
	catalog := policy.GetRegistryCatalog(state)
	if len(arguments) > 0 && len(catalog.Chain.ListVersions(arguments[0])) == 0 {
		if upgrade.next, err = catalog.LoadForSource(arguments[0]); err != nil {
			return upgrade, err
		}
		if upgrade, err = planFileUpgrade(upgrade.next, cmp.Or(f.seriesName, upgrade.next.Name), active, all); err != nil {
			return upgrade, err
		}
		upgrade.historyHeight = upgrade.next.FirstHeight
		return f.planHistory(command, registry, state, listed, upgrade, []successor.Change{{Name: arguments[0], Current: upgrade.current.Filter, Next: upgrade.next.Filter}})
	}
	if len(catalog.ListOutdated()) == 0 {
		return upgrade, nil
	}
	if len(active) == 0 {
		return upgrade, errors.New("the registry has no active series to cover the added terms: run bcr series add first")
	}
	var currentErr, nextErr error
	nameOrPath := append(arguments, f.nameOrPath)[0]
	upgrade.policyDate = policy.NewestDate
	upgrade.current, currentErr = catalog.LoadForSource(nameOrPath)
	upgrade.next, nextErr = policy.Catalog{Chain: catalog.Chain}.LoadForSource(nameOrPath)
	upgrade.series, err = active.PlanUpgrade(catalog)
	changes, source := successor.ListChanges(catalog), ledger.Source{ChainID: uint64(catalog.Chain), FirstHeight: state.GetSource().GetFirstHeight()}
	if err := cmp.Or(currentErr, nextErr, err, successor.CheckSourceHistory(changes, source, f.firstHeight)); err != nil {
		return upgrade, err
	}
	return f.planHistory(command, registry, state, listed, upgrade, changes)
}

// planHistory adds the series that keep every lender's verdicts through changes, and checks that the registry accepts them all.
func (f *policyUpgradeFlags) planHistory(
	command *cobra.Command, registry *client.Client, state *bcrv1.GetRegistryResponse, listed *bcrv1.ListSeriesResponse, upgrade policyUpgrade, changes []successor.Change,
) (policyUpgrade, error) {
	limits, limitsErr := claim.LimitsFromProto(state.GetLimits())
	active, _, parseErr := successor.ParseDefinitions(listed)
	if err := cmp.Or(limitsErr, parseErr); err != nil {
		return upgrade, err
	}
	upgrade.series, upgrade.historyHeight = active.RaiseToLimits(upgrade.series, limits), max(upgrade.historyHeight, state.GetSource().GetFirstHeight())
	required, err := f.findRequirement(command, registry, slices.Concat(active, upgrade.series), changes)
	for _, change := range changes {
		if err == nil {
			upgrade.series, err = successor.PlanHistory(listed, upgrade.series, change, required, upgrade.historyHeight)
		}
	}
	upgrade.series = active.RaiseToLimits(upgrade.series, limits)
	return upgrade, cmp.Or(err, active.CheckAdditions(upgrade.series, limits))
}

// findRequirement takes from the borrowers' claims what the flags do not state. A bond above those of series needs the
// flag, because the keepers must fund it. So does a much longer window, because the upgrade waits for it.
func (f *policyUpgradeFlags) findRequirement(
	command *cobra.Command, registry *client.Client, series successor.Definitions, changes []successor.Change,
) (required successor.Requirement, err error) {
	hasBond, hasWindow := command.Flags().Changed("min-bond"), command.Flags().Changed("min-window")
	if !hasBond || !hasWindow {
		if required, err = successor.FindHighestRequirement(command.Context(), registry, changes); err != nil {
			return required, err
		}
	}
	if !hasBond && !slices.ContainsFunc(series, func(funded claim.SeriesDefinition) bool { return funded.Bond >= required.Bond }) {
		return required, fmt.Errorf("a borrower's claim has bond %d, which no series has: set --min-bond to the highest min_bond of any lender", required.Bond)
	}
	isNearWindow := func(other claim.SeriesDefinition) bool {
		return other.WindowMs+uint64(maxImplicitExtraWindow.Milliseconds()) >= required.WindowMs
	}
	if !hasWindow && !slices.ContainsFunc(series, isNearWindow) {
		return required, fmt.Errorf("a borrower's claim has window %v, for which the upgrade would wait: set --min-window to the highest min_window of any lender",
			time.Duration(required.WindowMs)*time.Millisecond)
	}
	overrideIfSet(command, "min-bond", &required.Bond, f.minBond)
	overrideIfSet(command, "min-window", &required.WindowMs, uint64(f.minWindow.Milliseconds()))
	return required, nil
}

func planFileUpgrade(next policy.Policy, seriesName string, active, all successor.Definitions) (upgrade policyUpgrade, err error) {
	predecessors := active.ListPredecessors(seriesName, next.Filter)
	if len(predecessors) == 0 {
		return upgrade, fmt.Errorf("no active series named %s has only terms of the policy: set --name, or run bcr series add", seriesName)
	}
	upgrade.current, upgrade.next = next, next
	earlier := all.ListPredecessors(seriesName, next.Filter)
	if index := slices.IndexFunc(earlier, func(series claim.SeriesDefinition) bool { return series.Filter.Hash() != next.Filter.Hash() }); index >= 0 {
		upgrade.current.Filter = earlier[index].Filter
	}
	upgrade.series, err = active.PlanAddition(defineSuccessor(seriesName, next, predecessors[0]), next.FirstHeight)
	return upgrade, err
}

// defineSuccessor returns a series for lenderPolicy whose claims count for every lender for whom those of predecessor do.
func defineSuccessor(name string, lenderPolicy policy.Policy, predecessor claim.SeriesDefinition) claim.SeriesDefinition {
	return claim.SeriesDefinition{
		Name: name, Filter: lenderPolicy.Filter,
		Bond: max(predecessor.Bond, lenderPolicy.MinBond), WindowMs: max(predecessor.WindowMs, uint64(lenderPolicy.MinWindow.Milliseconds())),
	}
}

// completeCoverage waits, through outages, until upgrade has final coverage, and then retires the history series.
func completeCoverage(command *cobra.Command, registry *client.Client, admin bcrv1connect.AdminServiceClient, upgrade policyUpgrade) error {
	var (
		ctx                       = command.Context()
		reported                  string
		recentHeight, startHeight uint64
		recentHeightExpiry        time.Time
	)
	for {
		listed, err := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
		if err != nil && !apierror.IsRetryable(err) {
			return err
		}
		// The newest checkpoint always precedes its sweep, so the target is one that a default verdict still accepts.
		if err == nil && time.Now().After(recentHeightExpiry) {
			recentHeight, recentHeightExpiry = listed.GetCheckpoint().GetHeight(), time.Now().Add(policy.DefaultMaxLag/2)
		}
		missing := "the registry is unavailable"
		if err == nil {
			startHeight = cmp.Or(startHeight, recentHeight)
			missing = cmp.Or(upgrade.series.DescribeMissingCoverage(listed, recentHeight), upgrade.series.DescribeUnfinishedHistory(listed, upgrade.historyHeight, startHeight))
		}
		if missing == "" {
			return retireHistorySeries(command, admin, listed)
		}
		if missing != reported {
			command.PrintErrf("Waiting: %s.\n", missing)
			reported = missing
		}
		if err := wait.Sleep(ctx, coveragePollInterval); err != nil {
			return err
		}
	}
}

func retireHistorySeries(command *cobra.Command, admin bcrv1connect.AdminServiceClient, listed *bcrv1.ListSeriesResponse) error {
	for _, series := range listed.GetSeries() {
		if name := series.GetDefinition().GetName(); successor.IsHistory(name) && !series.GetRetired() {
			if _, err := admin.RetireSeries(command.Context(), &bcrv1.RetireSeriesRequest{Name: name}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *policyUpgradeFlags) printChangedVerdicts(command *cobra.Command, registry *client.Client, upgrade policyUpgrade, entries []book.Entry) error {
	overrideIfSet(command, "first-height", &upgrade.current.FirstHeight, f.firstHeight)
	overrideIfSet(command, "first-height", &upgrade.next.FirstHeight, f.firstHeight)
	current, currentErr := f.buildRequirement(command, upgrade.current)
	next, nextErr := f.buildRequirement(command, upgrade.next)
	if err := cmp.Or(currentErr, nextErr); err != nil {
		return err
	}
	rowCount, err := book.WriteDifferences(command.Context(), registry, current, next, entries, command.OutOrStdout())
	if err == nil {
		command.PrintErrf("%d of %d rows change their verdict or are invalid.\n", rowCount, len(entries))
	}
	return err
}
