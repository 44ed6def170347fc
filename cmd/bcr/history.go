package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	var (
		flags  requirementFlags
		wallet string
	)
	command := &cobra.Command{
		Use:   "history --wallet ADDRESS",
		Short: "List a wallet's events under a policy, and the heights over which final claims make the list complete",
		Example: `  bcr history --wallet 0x... --policy repayments --min-bond 1000
  bcr history --wallet 0x... --policy borrows --json`,
		Args: cobra.NoArgs,
	}
	command.RunE = bindClientFlags(command).withClient(func(command *cobra.Command, registry *client.Client, _ []string) error {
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
		return printResult(command, history, display.FormatHistory(history, wallet, lenderPolicy.Name))
	})
	flags.bindClaimRequirement(command)
	command.Flags().StringVar(&wallet, "wallet", "", "the wallet's `address`")
	requireFlags(command, "wallet")
	return command
}
