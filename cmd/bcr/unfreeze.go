package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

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
	loaded, genesisErr := flags.loadGenesis()
	if err := cmp.Or(attestorsErr, genesisErr); err != nil {
		return err
	}
	listed, err := flags.fetchSeries(command.Context())
	if err != nil {
		return err
	}
	requested, applied := genesis.Unfreeze{LastGoodHeight: request.GetLastGoodHeight(), Attestors: attestors}, findAppliedUnfreeze(listed, request)
	if applied != nil && applied.GetAttestors() == nil && hasConflictingRecord(loaded, requested) {
		return fmt.Errorf("%s records the unfreeze to attestor epoch %d with another threshold or key list, and the registry has not stored that set: "+
			`pass the recorded values, or delete the record from "unfreezes" if it is wrong`, flags.genesisPath, attestors.Epoch)
	}
	if err := callAdmin(command, flags, "The registry is unfrozen", bcrv1connect.AdminServiceClient.Unfreeze, request); err != nil {
		if applied != nil {
			return errors.Join(err, recordAppliedUnfreeze(command, flags, listed, applied))
		}
		return err
	}
	document, err := flags.editGenesisWithUnfreezes(command, listed, func(document *genesis.Genesis) error {
		document.AddUnfreeze(requested)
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

// findAppliedUnfreeze returns the unfreeze of listed with the attestor epoch and last good height of request, or nil.
func findAppliedUnfreeze(listed *bcrv1.ListSeriesResponse, request *bcrv1.UnfreezeRequest) *bcrv1.UnfreezeRecord {
	for _, record := range listed.GetUnfreezes() {
		if record.GetAttestorEpoch() == request.GetAttestors().GetEpoch() && record.GetLastGoodHeight() == request.GetLastGoodHeight() {
			return record
		}
	}
	return nil
}

// hasConflictingRecord reports whether document records the attestor epoch and last good height of requested with other attestors.
func hasConflictingRecord(document *genesis.Genesis, requested genesis.Unfreeze) bool {
	return slices.ContainsFunc(document.Unfreezes, func(record genesis.Unfreeze) bool {
		return record.Attestors.Epoch == requested.Attestors.Epoch && record.LastGoodHeight == requested.LastGoodHeight &&
			!proto.Equal(record.Attestors.ToProto(), requested.Attestors.ToProto())
	})
}

// recordAppliedUnfreeze adds the unfreezes of listed to --genesis after the registry has refused a repetition of applied, as a
// frozen one does. It records no value of the refused request.
func recordAppliedUnfreeze(command *cobra.Command, flags *clusterFlags, listed *bcrv1.ListSeriesResponse, applied *bcrv1.UnfreezeRecord) error {
	if applied.GetAttestors() == nil {
		return errors.New("if the registry is frozen again, end that freeze with a higher --epoch, and then repeat this command")
	}
	if _, err := flags.editGenesisWithUnfreezes(command, listed, func(*genesis.Genesis) error { return nil }); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.ErrOrStderr(), "%s records the earlier unfreeze to attestor epoch %d. The repetition failed, and ends no later freeze.\n",
		flags.genesisPath, applied.GetAttestorEpoch())
	return err
}
