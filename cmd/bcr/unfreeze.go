package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func newUnfreezeCommand(flags *clusterFlags) *cobra.Command {
	request := &bcrv1.UnfreezeRequest{Attestors: new(bcrv1.AttestorSet)}
	command := &cobra.Command{
		Use:   "unfreeze --last-good-height HEIGHT --epoch EPOCH --threshold COUNT PUBLIC_KEY...",
		Short: "End a freeze with a new attestor set; claims above the last good height stop counting",
		Long: `End a freeze with a new attestor set; claims above the last good height stop counting.

The command also records the unfreeze in the --genesis file. Publish that file: with it, bcr evidence verify and
bcr certificate verify refuse what was revoked. Repeating the command is safe, and updates another copy of the file.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, publicKeys []string) error {
			request.Attestors.PublicKeys = publicKeys
			return unfreezeRegistry(command, flags, request)
		},
	}
	command.Flags().Uint64Var(&request.LastGoodHeight, "last-good-height", 0, "last `height` at which the attested chain is correct")
	command.Flags().Uint64Var(&request.Attestors.Epoch, "epoch", 0, "the new attestor `epoch`")
	command.Flags().Uint32Var(&request.Attestors.Threshold, "threshold", 0, "`count` of the new attestors that must sign a checkpoint")
	requireFlags(command, "last-good-height", "epoch", "threshold")
	return command
}

func unfreezeRegistry(command *cobra.Command, flags *clusterFlags, request *bcrv1.UnfreezeRequest) error {
	attestors, attestorsErr := ledger.AttestorSetFromProto(request.GetAttestors())
	_, genesisErr := flags.loadGenesis()
	if err := cmp.Or(attestorsErr, genesisErr); err != nil {
		return err
	}
	listed, err := flags.fetchSeries(command.Context())
	if err != nil {
		return err
	}
	if err := callAdmin(command, flags, "The registry is unfrozen", bcrv1connect.AdminServiceClient.Unfreeze, request); err != nil {
		return err
	}
	document, err := flags.editGenesisWithUnfreezes(command, listed, func(document *genesis.Genesis) error {
		document.AddUnfreeze(genesis.Unfreeze{LastGoodHeight: request.GetLastGoodHeight(), Attestors: attestors})
		return nil
	})
	if err != nil {
		return fmt.Errorf("the registry is unfrozen, but its genesis file is unchanged; repeat the command with --genesis set to a writable copy: %w", err)
	}
	if err := flags.checkPublishable(command.Context(), document); err != nil {
		return fmt.Errorf("the registry is unfrozen, and the genesis file records that, but do not publish it yet: %w", err)
	}
	_, err = fmt.Fprintf(command.ErrOrStderr(), "%s now records the unfreeze. Publish it to everyone who verifies evidence or certificates.\n", flags.genesisPath)
	return err
}
