package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/cmd/internal/policycheck"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const policyDateTimeout = 2 * time.Second

func init() { registerCommand(newPolicyCommand) }

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show, check and upgrade policies"}
	bindJSONFlag(command)
	var flags catalogFlags
	list := &cobra.Command{
		Use:   "list",
		Short: "List the built-in policies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list := new(cliv1.PolicyList)
			for _, builtin := range flags.loadCatalog(command).ListBuiltins() {
				list.Policies = append(list.Policies, builtin.ToReport())
			}
			return printResult(command, list, display.FormatPolicyList(list))
		},
	}
	show := &cobra.Command{
		Use:   "show NAME|FILE",
		Short: "Check a policy and show every term of its filter",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			loaded, err := flags.loadCatalog(command).Load(args[0])
			if err != nil {
				return err
			}
			return printResult(command, loaded.ToReport(), display.FormatPolicy(loaded))
		},
	}
	for _, offline := range []*cobra.Command{list, show} {
		flags.bindFlags(offline)
		offline.Flags().Uint64Var((*uint64)(&flags.chain), "chain-id", uint64(policy.Mainnet), "`id` of the chain whose built-in policies to use")
	}
	command.AddCommand(list, show, newPolicyCheckCommand(), newPolicyUpgradeCommand())
	return command
}

type catalogFlags struct {
	connectionFlags
	chain policy.Chain
}

// loadCatalog has the policy date of the registry if one is configured and answers, and otherwise the newest versions.
func (f *catalogFlags) loadCatalog(command *cobra.Command) policy.Catalog {
	catalog := policy.Catalog{Chain: f.chain}
	if f.genesisPath == "" && len(f.registryURLs) == 0 {
		return catalog
	}
	ctx, cancel := context.WithTimeout(command.Context(), policyDateTimeout)
	defer cancel()
	if state, err := f.fetchRegistry(ctx); err != nil {
		command.PrintErrf("Bare names mean their newest versions here, because the registry's policy date is unknown: %v\n", err)
	} else {
		catalog.Date = policy.GetRegistryCatalog(state).Date
	}
	return catalog
}

type policyCheckFlags struct {
	connectionFlags
	scanBlockCount uint64
}

func newPolicyCheckCommand() *cobra.Command {
	var flags policyCheckFlags
	command := &cobra.Command{
		Use:   "check NAME|FILE",
		Short: "Count each term's events on a source, and list other contracts that emit the policy's events",
		Long: `Count each term's events on a source, and list other contracts that emit the policy's events.

The exit code is 2 if there is such a contract, or if no term has a latest event with an address in its slot.`,
		Args: cobra.ExactArgs(1),
		RunE: flags.checkPolicy,
	}
	flags.bindFlags(command)
	flags.bindSource(command)
	command.Flags().Uint64Var(&flags.scanBlockCount, "scan-blocks", 50_000, "`number` of recent blocks to search for unlisted contracts")
	return command
}

func (f *policyCheckFlags) checkPolicy(command *cobra.Command, args []string) error {
	sources, sourceErr := f.newSource()
	httpClient, clientErr := f.newHTTPClient()
	if err := cmp.Or(sourceErr, clientErr); err != nil {
		return err
	}
	state, _, err := client.CallSourcesWithTimeout(command.Context(), sources, 0, func(ctx context.Context, source client.Source) (*bcrv1.GetSourceResponse, error) {
		state, err := source.GetSource(ctx, &bcrv1.GetSourceRequest{})
		if state.GetHead() == nil {
			return nil, cmp.Or(err, errors.New("the source has no attested checkpoint yet"))
		}
		return state, nil
	})
	if err != nil {
		return err
	}
	identity, _, identityErr := ledger.SourceFromProto(state.GetSource())
	loaded, policyErr := policy.Catalog{Chain: policy.Chain(identity.ChainID)}.LoadForSource(args[0])
	if err := cmp.Or(identityErr, policyErr); err != nil {
		return err
	}
	checker := policycheck.Checker{Source: sources, HTTPClient: httpClient, Identity: identity, HeadHeight: state.GetHead().GetHeight()}
	report, err := checker.CheckFilter(command.Context(), loaded.Filter, f.scanBlockCount)
	if err != nil {
		return err
	}
	if err := printResult(command, report, display.FormatPolicyCheck(report)); err != nil {
		return err
	}
	// A count includes the events that have no address in the term's slot, which match no wallet.
	hasWallet := func(term *cliv1.PolicyCheck_Activity) bool { return term.GetLastWallet() != "" }
	if len(report.GetUnlisted()) > 0 || !slices.ContainsFunc(report.GetTerms(), hasWallet) {
		return exitError{2}
	}
	return nil
}
