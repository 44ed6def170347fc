package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

func init() { registerCommand(newHistoryCommand) }

type historyFlags struct {
	lenderFlags
	boundFlags
}

func newHistoryCommand() *cobra.Command {
	var flags historyFlags
	command := &cobra.Command{
		Use:   "history (--wallet ADDRESS | --wallets FILE)",
		Short: "List or count a wallet's proven events under a policy, and say where they are complete",
		Long: `List or count a wallet's proven events under a policy, and say where they are complete.

A list is complete if final claims reach the policy's target. A summary has the counts by kind, and is complete with the coverage
of a CLEAN verdict. It replaces the list for a book, a bound, a certificate or several chains.

The exit code is 0 if the answer is complete or meets the bounds, 2 if it violates one, 4 if that is unknown, and 1 after an error.`,
		Example: `  bcr history --wallet 0x... --policy repayments --min-bond 1000
  bcr history --wallet 0x... --at-most 1 --lookback 731d --certificate liquidations.json
  bcr history --wallets book.csv --policy repayments --at-least 5 --group-by Borrower`,
		Args: cobra.NoArgs,
	}
	shared := bindClientFlags(command)
	flags.connection = &shared.connectionFlags
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if err = cmp.Or(flags.prepareFlags(command), flags.checkBounds()); err == nil && shared.genesisPath != "" {
			shared.loadedChains, err = shared.loadChains() // BCR_CHAIN must not narrow the answer.
		}
		if err != nil {
			return err
		}
		required, err := flags.loadRequirements()
		if err != nil {
			return err
		}
		// Only --chain narrows a pinned policy to the list of one chain.
		isOneChain := shared.chainName != "" || max(len(shared.loadedChains), len(required.PinnedChains)) < 2
		if isOneChain && !flags.isSummaryRequested() && flags.certificatePath == "" && !command.Flags().Changed("wallets") {
			return shared.withClient(flags.printEvents)(command, arguments)
		}
		chains, err := flags.loadCombinedChains(command, flags.connection)
		if err != nil {
			return err
		}
		if chains != nil {
			return flags.printCombinedSummaries(command, chains)
		}
		return shared.withClient(flags.printSummaries)(command, arguments)
	}
	flags.bindLenderFlags(command, "gives the sum of each one's distinct wallets")
	flags.bindBounds(command)
	command.MarkFlagsMutuallyExclusive("wallets", "certificate")
	return command
}

func (f *historyFlags) printEvents(command *cobra.Command, registry *client.Client, _ []string) error {
	requirement, policyName, err := f.loadRequirement(command, registry)
	if err != nil {
		return err
	}
	history, err := registry.GetFullHistory(command.Context(), &bcrv1.GetHistoryRequest{Wallet: f.wallet, Policy: requirement})
	if err != nil {
		return err
	}
	if err := printResult(command, history, display.FormatHistory(history, f.wallet, policyName)); err != nil || history.GetComplete() {
		return err
	}
	return requireMet(summary.Unknown)
}

// loadRequirement returns the API form of the policy for registry, and its description.
func (f *historyFlags) loadRequirement(command *cobra.Command, registry *client.Client) (_ *bcrv1.Policy, policyName string, _ error) {
	lenderPolicy, err := f.loadPolicy(command, registry)
	if err != nil {
		return nil, "", err
	}
	requirement, err := f.buildRequirement(command, lenderPolicy)
	return requirement, lenderPolicy.Name + f.connection.formatChainSuffix() + display.FormatLookbackSuffix(requirement.GetLookbackMs()), err
}
