package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// exitIncompleteHistory is also the exit code of an unknown verdict.
const exitIncompleteHistory = int(bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	var (
		flags  requirementFlags
		wallet string
	)
	command := &cobra.Command{
		Use:   "history --wallet ADDRESS",
		Short: "List a wallet's proven events under a policy, and the heights over which final claims make the list complete",
		Long: `List a wallet's proven events under a policy, and the heights over which final claims make the list complete.

The exit code is 0 if the list is complete through the policy's target, 4 if it is not, and 1 after an error.`,
		Example: `  bcr history --wallet 0x... --policy repayments --min-bond 1000
  bcr history --wallet 0x... --policy borrows --json`,
		Args: cobra.NoArgs,
	}
	shared := bindClientFlags(command)
	command.PreRunE = func(*cobra.Command, []string) error { return shared.requireNamedChain() }
	command.RunE = shared.withClient(func(command *cobra.Command, registry *client.Client, _ []string) error {
		lenderPolicy, err := flags.loadPolicy(command, registry)
		if err != nil {
			return err
		}
		requirement, err := flags.buildRequirement(command, lenderPolicy)
		if err != nil {
			return err
		}
		history, err := registry.GetFullHistory(command.Context(), &bcrv1.GetHistoryRequest{Wallet: wallet, Policy: requirement})
		if err != nil {
			return err
		}
		if err := printResult(command, history, display.FormatHistory(history, wallet, lenderPolicy.Name+shared.formatChainSuffix())); err != nil || history.GetComplete() {
			return err
		}
		return exitError{exitIncompleteHistory}
	})
	flags.bindClaimRequirement(command)
	command.Flags().StringVar(&wallet, "wallet", "", "the wallet's `address`")
	requireFlags(command, "wallet")
	return command
}
