package main

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const defaultAccountKeyPath = "account.key"

func init() { registerCommand(newAccountCommand) }

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Create accounts, read balances and transfer funds"}
	flags := bindClientFlags(command)
	flags.bindKey(command)
	command.AddCommand(newAccountNewCommand(flags), newAccountBalanceCommand(flags), newAccountTransferCommand(flags), newAccountSupplyCommand(flags))
	return command
}

func newAccountNewCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "new [FILE]",
		Short: "Write a new private key to FILE (default: --key, or " + defaultAccountKeyPath + "), which must not exist",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			path := cmp.Or(cmp.Or(args...), flags.keyPath, defaultAccountKeyPath)
			key, err := client.CreateKey(path)
			if err != nil {
				return err
			}
			account := crypto.PubkeyToAddress(key.PublicKey)
			report := &cliv1.AccountReport{Account: hexfield.FormatAddress(account), KeyFile: path}
			return printResult(command, report, fmt.Sprintf("Account   %s\nKey file  %s", account, path))
		},
	}
}

func newAccountBalanceCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "balance [ADDRESS]",
		Short: "Show the available and escrowed funds of ADDRESS (default: the key's)",
		Args:  cobra.MaximumNArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, registry *client.Client, args []string) error {
			account, err := flags.resolveAddress(registry, "ADDRESS", cmp.Or(args...))
			if err != nil {
				return err
			}
			balance, err := registry.GetBalance(command.Context(), &bcrv1.GetBalanceRequest{Account: hexfield.FormatAddress(account)})
			if err != nil {
				return err
			}
			return printResult(command, balance, display.FormatBalance(account, balance))
		}),
	}
}

func newAccountTransferCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "transfer --to ADDRESS --amount AMOUNT", Short: "Move funds from the key's account", Args: cobra.NoArgs}
	recipientText := command.Flags().String("to", "", "the recipient's `address`")
	amount := command.Flags().Uint64("amount", 0, "the `amount` to move")
	requireFlags(command, "to", "amount")
	command.RunE = flags.withClient(func(command *cobra.Command, registry *client.Client, _ []string) error {
		recipient, recipientErr := hexfield.ParseAddress("--to", *recipientText)
		account, accountErr := flags.loadAccount(registry)
		if err := cmp.Or(recipientErr, accountErr); err != nil {
			return err
		}
		response, err := account.Transfer(command.Context(), recipient, *amount)
		if err != nil {
			return err
		}
		return printWriteResult(command, response, fmt.Sprintf("Moved %d to %s at commit index %d.", *amount, recipient, response.GetCommitIndex()))
	})
	return command
}

func newAccountSupplyCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "supply",
		Short: "Show the sum of all balances",
		Args:  cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, registry *client.Client, _ []string) error {
			supply, err := registry.GetSupply(command.Context(), &bcrv1.GetSupplyRequest{})
			if err != nil {
				return err
			}
			return printResult(command, supply, display.FormatSupply(supply))
		}),
	}
}
