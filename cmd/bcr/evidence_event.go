package main

import (
	"cmp"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func newEvidenceEventCommand(flags *clientFlags) *cobra.Command {
	var selected policyFlags
	var position ledger.Position
	command := &cobra.Command{
		Use:     "event --wallet ADDRESS",
		Short:   "Write the proof of a wallet's event, by default that of its verdict, as JSON",
		Example: "  bcr evidence event --wallet 0x... --output event.json\n  bcr evidence event --wallet 0x... --policy repayments --height 19000000 --log 12",
		Args:    cobra.NoArgs,
	}
	flags.bindSource(command)
	selected.bindPolicy(command)
	walletText := command.Flags().String("wallet", "", "the wallet's `address` (required)")
	command.Flags().Uint64Var(&position.Height, "height", 0, "`height` of the event, as bcr history lists it")
	command.Flags().Uint32Var(&position.LogIndex, "log", 0, "log `index` of the event")
	outputPath := command.Flags().StringP("output", "o", "", "`file` to write (default: standard output)")
	cliflag.BindForce(command)
	requireFlags(command, "wallet")
	command.MarkFlagsRequiredTogether("height", "log")
	command.RunE = flags.withClient(func(command *cobra.Command, registry *client.Client, _ []string) error {
		ctx := command.Context()
		wallet, walletErr := hexfield.ParseAddress("--wallet", *walletText)
		lenderPolicy, policyErr := selected.loadPolicy(command, registry)
		sources, sourceErr := flags.newSource(ctx)
		if err := cmp.Or(walletErr, policyErr, sourceErr); err != nil {
			return err
		}
		if !command.Flags().Changed("height") {
			response, err := registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: *walletText, Policy: lenderPolicy.ToReport()})
			if response.GetVerdict().GetEvent() == nil {
				return cmp.Or(err, errors.New("this chain's registry has no proven event of the wallet under this policy"))
			}
			position = ledger.PositionFromProto(response.GetVerdict().GetEvent().GetPosition())
		}
		bundle, err := evidence.ExportEvent(ctx, registry, sources, wallet, lenderPolicy.Filter, position)
		if err != nil {
			return err
		}
		return writeOutput(command, *outputPath, func(output io.Writer) error { return writeJSON(output, bundle) })
	})
	return command
}
