package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/successor"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func init() { registerCommand(newSeriesCommand) }

func newSeriesCommand() *cobra.Command {
	flags := &clusterFlags{}
	command := &cobra.Command{Use: "series", Short: "List, add and retire the series that keep every wallet's verdict current"}
	flags.bindFlags(command)
	command.AddCommand(newListSeriesCommand(flags), newAddSeriesCommand(flags), newRetireSeriesCommand(flags))
	return command
}

func newListSeriesCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show each series with its final, swept and claimed heights and its gaps",
		Args:  cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
			registry, err := flags.newClient()
			if err != nil {
				return err
			}
			defer registry.Close()
			response, err := registry.ListSeries(command.Context(), &bcrv1.ListSeriesRequest{})
			if err != nil {
				return err
			}
			return printResult(command, response, display.FormatSeriesList(response)+formatLostHeights(response))
		}),
	}
}

func formatLostHeights(listed *bcrv1.ListSeriesResponse) (lines string) {
	for _, series := range listed.GetSeries() {
		if series.LostHeight != nil {
			lines += fmt.Sprintf("\nRetired series %s has a gap from height %d that no keeper repairs: "+
				"run bcr series add --first-height %[2]d with the successor's --policy and --name.", series.GetDefinition().GetName(), series.GetLostHeight())
		}
	}
	return lines
}

func newAddSeriesCommand(flags *clusterFlags) *cobra.Command {
	var (
		policyName, name  string
		bond, firstHeight uint64
		window            time.Duration
	)
	command := &cobra.Command{
		Use:   "add",
		Short: "Register a series for a policy's filter, add terms to that series, or lower its first height",
		Example: `  bcr series add --policy never-liquidated
  bcr series add --policy lender.yaml --name book --first-height 0`,
		Args: cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
			registry, token, err := flags.newOperatorClient()
			if err != nil {
				return err
			}
			defer registry.Close()
			state, err := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
			if err != nil {
				return err
			}
			loaded, policyErr := policy.GetRegistryCatalog(state).LoadForRegistry(policyName, state.GetRegistryId())
			limits, limitsErr := claim.LimitsFromProto(state.GetLimits())
			listed, listErr := registry.ListSeries(command.Context(), &bcrv1.ListSeriesRequest{})
			active, _, parseErr := successor.ParseDefinitions(listed)
			if err := cmp.Or(policyErr, limitsErr, listErr, parseErr); err != nil {
				return err
			}
			loaded.Name = cmp.Or(name, loaded.Name)
			definition := provision.DefineSeries(loaded, limits)
			if predecessors := active.ListPredecessors(loaded.Name, loaded.Filter); len(predecessors) > 0 {
				definition = successor.DefineSeries(loaded.Name, loaded, predecessors[0])
			}
			overrideIfSet(command, "bond", &definition.Bond, bond)
			overrideIfSet(command, "window", &definition.WindowMs, uint64(window.Milliseconds()))
			overrideIfSet(command, "first-height", &definition.FirstHeight, &firstHeight)
			planned, err := active.PlanAddition(definition, loaded.FirstHeight)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("bond") && !command.Flags().Changed("window") {
				planned = active.RaiseToLimits(planned, limits)
			}
			if err := active.CheckAdditions(planned, limits); err != nil {
				return err
			}
			return addSeries(command, registry.NewAdmin(token), planned)
		}),
	}
	command.Flags().StringVar(&policyName, "policy", policy.NeverLiquidated, "a built-in policy's name, or a policy `file`")
	command.Flags().StringVar(&name, "name", "", "`name` of the series (default: the policy's)")
	command.Flags().Uint64Var(&bond, "bond", 0,
		fmt.Sprintf("bond `amount` of each claim (default %d, or a higher minimum of the policy or registry)", provision.DefaultSeriesBond))
	command.Flags().DurationVar(&window, "window", 0, "challenge window of each claim (default: the shortest that the policy and registry accept)")
	command.Flags().Uint64Var(&firstHeight, "first-height", 0, "`height` at which coverage starts (default: the latest checkpoint's)")
	return command
}

func addSeries(command *cobra.Command, admin bcrv1connect.AdminServiceClient, planned successor.Definitions) (err error) {
	var response *bcrv1.AddSeriesResponse
	var lines []string
	for _, definition := range planned {
		if response, err = admin.AddSeries(command.Context(), &bcrv1.AddSeriesRequest{Definition: definition.ToProto()}); err != nil {
			return err
		}
		lines = append(lines, fmt.Sprintf("Active series: %s (commit index %d)", display.FormatSeriesDefinition(definition.ToProto()), response.GetCommitIndex()))
	}
	if len(planned) > 1 {
		lines = append(lines, "The added terms count once they are final. bcr policy upgrade waits for that, and retires the history series.")
	}
	return printResult(command, response, strings.Join(lines, "\n"))
}

func newRetireSeriesCommand(flags *clusterFlags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "retire NAME",
		Short: "Stop a series from covering further blocks",
		Args:  cobra.ExactArgs(1),
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, arguments []string) error {
			retireSeries := func() error {
				return callAdmin(command, flags, fmt.Sprintf("Series %s is retired", arguments[0]),
					bcrv1connect.AdminServiceClient.RetireSeries, &bcrv1.RetireSeriesRequest{Name: arguments[0]})
			}
			if isForced {
				return retireSeries()
			}
			// The check follows the read of updateSettings, so it is repeated if another command may have retired a successor.
			return updateSettings(command, flags, func(*bcrv1.GetRegistryResponse) error {
				if err := waitForSuccessors(command.Context(), flags, arguments[0]); err != nil {
					return err
				}
				return retireSeries()
			})
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "retire the series even if that ends CLEAN")
	return command
}

func waitForSuccessors(ctx context.Context, flags *clusterFlags, name string) error {
	registry, err := flags.newClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	return successor.WaitForSuccessors(ctx, registry, name)
}

func newSetAccountsCommand(flags *clusterFlags) *cobra.Command {
	var keepers, relays []string
	isNone := func(text string) bool { return text == "none" }
	command := &cobra.Command{
		Use:   "set-accounts [--keepers ADDRESS,...] [--relays ADDRESS,...]",
		Short: "Replace the designated keepers or relays, which have reserved capacity; a list that is not named stays",
		Args:  cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
			return updateSettings(command, flags, func(state *bcrv1.GetRegistryResponse) error {
				accounts := cmp.Or(state.GetDesignatedAccounts(), &bcrv1.DesignatedAccounts{})
				overrideIfSet(command, "keepers", &accounts.Keepers, slices.DeleteFunc(slices.Clone(keepers), isNone))
				overrideIfSet(command, "relays", &accounts.Relays, slices.DeleteFunc(slices.Clone(relays), isNone))
				summary := fmt.Sprintf("Designated keepers: %d; designated relays: %d", len(accounts.GetKeepers()), len(accounts.GetRelays()))
				return callAdmin(command, flags, summary, bcrv1connect.AdminServiceClient.SetDesignatedAccounts, &bcrv1.SetDesignatedAccountsRequest{Accounts: accounts})
			})
		}),
	}
	command.Flags().StringSliceVar(&keepers, "keepers", nil, "`addresses` of the designated keepers, or none")
	command.Flags().StringSliceVar(&relays, "relays", nil, "`addresses` of the designated checkpoint relays, or none")
	command.MarkFlagsOneRequired("keepers", "relays")
	return command
}
