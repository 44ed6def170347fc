package main

import (
	"cmp"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
)

// exitNoOmission is the exit code of an attempt to refute a complete claim.
const exitNoOmission = 2

func init() { registerCommand(newRefuteCommand) }

func newRefuteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "refute CLAIM",
		Short: "Find an event that a claim omits, and prove it; exit 2 if there is none",
		Long: `Find an event that a claim omits, and prove it; exit 2 if there is none.

CLAIM is a claim's id or its sequence number. Refuting an open claim pays half of its bond to the payee,
and needs no funds or signature. An omission from a settled claim is stored as late evidence.`,
		Args: cobra.ExactArgs(1),
	}
	flags := bindClientFlags(command)
	flags.bindSource(command)
	flags.bindKey(command)
	payeeText := command.Flags().String("payee", "", "`address` that receives the reward (default: the key's)")
	command.RunE = flags.withClaim(func(command *cobra.Command, registry *client.Client, claimID string) error {
		payee, payeeErr := flags.resolveAddress(registry, "--payee", *payeeText)
		source, sourceErr := flags.newSource(command.Context())
		if err := cmp.Or(payeeErr, checkPayee(payee), sourceErr); err != nil {
			return err
		}
		report, err := evidence.Refute(command.Context(), registry, source, claimID, payee)
		if err != nil {
			return err
		}
		if len(report.GetOmittedEvents()) > 0 {
			return printWriteResult(command, report, display.FormatRefutation(report))
		}
		if err := printResult(command, report, display.FormatRefutation(report)); err != nil {
			return err
		}
		return exitError{exitNoOmission}
	})
	return command
}

func checkPayee(payee common.Address) error {
	if payee == (common.Address{}) {
		return errors.New("--payee is the zero address, from which nobody can move the reward")
	}
	return nil
}
