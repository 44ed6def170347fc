package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func newProposeRotationCommand() *cobra.Command {
	var connection connectionFlags
	var threshold int
	command := &cobra.Command{
		Use:   "propose-rotation FILE PUBLIC_KEY...",
		Short: "Write an unsigned rotation to the registry's next attestor set",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKeys, err := parsePublicKeys(arguments[1:])
			if err != nil {
				return err
			}
			current, err := connection.fetchDescriptor(command.Context())
			next := source.NewAttestorSet(current.Attestors.Epoch+1, threshold, publicKeys)
			if err := cmp.Or(err, next.Validate()); err != nil {
				return err
			}
			proposal := &attestor.Proposal{Rotation: ledger.Rotation{SourceID: current.Source.ID, Next: next}, Current: current.Attestors}
			if err := writeOutput(command, arguments[0], func(output io.Writer) error { return writeJSON(output, proposal.ToProto()) }); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), proposal)
			return nil
		},
	}
	connection.bindFlags(command)
	cliflag.BindForce(command)
	command.Flags().IntVar(&threshold, "threshold", 0, "`number` of the new attestors that must sign (default: more than two thirds)")
	return command
}

func newSignRotationCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sign-rotation FILE KEY_FILE...",
		Short: "Add the signatures of current attestors to a rotation, offline",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			proposal, proposalErr := attestor.LoadProposal(arguments[0])
			keys, keyErr := attestor.LoadKeys(arguments[1:]...)
			if err := cmp.Or(proposalErr, keyErr); err != nil {
				return err
			}
			for i, key := range keys {
				if err := proposal.AddSignature(key); err != nil {
					return fmt.Errorf("%s: %w", arguments[1+i], err)
				}
			}
			if err := replaceOutput(arguments[0], func(output io.Writer) error { return writeJSON(output, proposal.ToProto()) }); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), proposal)
			return nil
		},
	}
}

func newSubmitRotationCommand() *cobra.Command {
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "submit-rotation FILE",
		Short: "Commit a rotation that the threshold of current attestors has signed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			proposal, proposalErr := attestor.LoadProposal(arguments[0])
			registry, clientErr := connection.newClient()
			if err := cmp.Or(proposalErr, clientErr); err != nil {
				return err
			}
			defer registry.Close()
			response, err := registry.SubmitRotation(command.Context(), &bcrv1.SubmitRotationRequest{Rotation: proposal.Rotation.ToProto()})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Attestor epoch %d starts at commit index %d.\n", proposal.Rotation.Next.Epoch, response.GetCommitIndex())
			}
			return err
		},
	}
	connection.bindFlags(command)
	return command
}
