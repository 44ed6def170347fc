package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/cmd/internal/policycheck"
	"github.com/wuyan-lending/bcr/genesis"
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
			catalog, err := flags.loadCatalog(command)
			if err != nil {
				return err
			}
			list := new(cliv1.PolicyList)
			for _, builtin := range catalog.ListBuiltins() {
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
			catalog, err := flags.loadCatalog(command)
			if err != nil {
				return err
			}
			loaded, err := flags.loadPinnedPolicy(args[0], catalog, catalog.Load)
			if err != nil {
				return err
			}
			return printResult(command, loaded.ToReport(), display.FormatPolicy(loaded))
		},
	}
	for _, offline := range []*cobra.Command{list, show} {
		flags.bindFlags(offline)
		offline.Flags().Uint64Var((*uint64)(&flags.chain), "chain-id", 0, "`id` of the chain whose built-in policies to use (default: the registry's, or else 1)")
	}
	command.AddCommand(list, show, newPolicyCheckCommand(), newPolicyUpgradeCommand(), newPolicyPinCommand(), newPolicyRequirementsCommand())
	return command
}

type catalogFlags struct {
	connectionFlags
	chain policy.Chain
}

// loadCatalog returns the catalog of the registry, or that of mainnet if none is named. Without an answer from the registry, the
// genesis file gives the chain and the versions are the newest.
func (f *catalogFlags) loadCatalog(command *cobra.Command) (catalog policy.Catalog, err error) {
	catalog.Chain = policy.Mainnet
	if f.genesisPath != "" || len(f.registryURLs) > 0 {
		catalog, err = f.fetchCatalog(command)
	}
	overrideIfSet(command, "chain-id", &catalog.Chain, f.chain)
	return catalog, err
}

func (f *catalogFlags) fetchCatalog(command *cobra.Command) (catalog policy.Catalog, _ error) {
	var registryID common.Hash
	if f.genesisPath != "" {
		initial, err := f.loadGenesis()
		if err != nil {
			return catalog, err
		}
		registryID, catalog.Chain = initial.RegistryID, policy.Chain(initial.Source.ChainID)
	}
	ctx, cancel := context.WithTimeout(command.Context(), policyDateTimeout)
	defer cancel()
	switch state, err := f.fetchRegistry(ctx); {
	case err == nil:
		return policy.GetRegistryCatalog(state), genesis.CheckRegistryID(registryID, state.GetRegistryId())
	case apierror.ReasonOf(err) == apierror.WrongRegistry:
		return catalog, err
	case f.genesisPath == "" && !command.Flags().Changed("chain-id"):
		return catalog, fmt.Errorf("the registry's chain is unknown, so set --chain-id or --genesis: %w", err)
	default:
		command.PrintErrf("Bare names mean their newest versions here, because the registry's policy date is unknown: %v\n", err)
		return catalog, nil
	}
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
	sources, sourceErr := f.newSource(command.Context())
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
	catalog := policy.Catalog{Chain: policy.Chain(identity.ChainID)}
	loaded, policyErr := f.loadPinnedPolicy(args[0], catalog, catalog.LoadForSource)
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
