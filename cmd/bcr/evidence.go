package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
	"github.com/wuyan-lending/bcr/genesis"
)

func init() { registerCommand(newEvidenceCommand) }

func newEvidenceCommand() *cobra.Command {
	command := &cobra.Command{Use: "evidence", Short: "Export a refutation or an event, and verify one offline"}
	flags := bindClientFlags(command)
	command.AddCommand(newEvidenceExportCommand(flags), newEvidenceEventCommand(flags), newEvidenceVerifyCommand(flags))
	return command
}

func newEvidenceExportCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "export CLAIM", Short: "Write the proof that a refuted or disproved claim is false, as JSON", Args: cobra.ExactArgs(1)}
	outputPath := command.Flags().StringP("output", "o", "", "`file` to write (default: standard output)")
	cliflag.BindForce(command)
	command.RunE = flags.withClaim(func(command *cobra.Command, registry *client.Client, claimID string) error {
		bundle, err := evidence.ExportBundle(command.Context(), registry, claimID)
		if err != nil {
			return err
		}
		return writeOutput(command, *outputPath, func(output io.Writer) error { return writeJSON(output, bundle) })
	})
	return command
}

func newEvidenceVerifyCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check an exported refutation or event against the attestors' keys, without a network",
		Args:  cobra.ExactArgs(1),
	}
	descriptorPath := command.Flags().String("attestors", "", "source.json `file` with the trusted keys, in place of those in genesis")
	command.RunE = func(command *cobra.Command, args []string) error {
		trusted, err := flags.loadDescriptor("--attestors", *descriptorPath)
		if err != nil {
			return err
		}
		document := new(genesis.Genesis)
		if flags.genesisPath != "" {
			if document, err = flags.loadGenesis(); err != nil {
				return err
			}
		}
		if document.Source.ID != trusted.Source.ID {
			document.Unfreezes = nil // --attestors names another source.
		}
		bundle, err := readTextInput(command, args[0], evidence.ReadBundle)
		if err != nil {
			return err
		}
		report, err := evidence.Verify(bundle, trusted.Source, trusted.Attestors, document.Unfreezes...)
		if err != nil {
			return fmt.Errorf("the evidence is invalid: %w", err)
		}
		return printResult(command, report, display.FormatEvidence(report))
	}
	return command
}
