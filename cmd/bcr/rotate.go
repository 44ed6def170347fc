package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func init() { register(newRotateCommand) }

func newRotateCommand() *cobra.Command {
	const installOnReplicas = "Copy each replica's files to its host, and restart the replicas one at a time."
	const installGenesis = installOnReplicas + "\nGive genesis.json or ca.crt to every other daemon and client."
	var layout provision.Layout
	command := &cobra.Command{Use: "rotate", Short: "Replace the certificates, the certificate authority or the operator token"}
	addStep := func(name, summary string, rotate func(provision.Layout) ([]string, error), nextStep string) {
		step := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			paths, err := rotate(layout)
			if err != nil {
				return err
			}
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), "wrote", path)
			}
			fmt.Fprintln(command.OutOrStdout(), nextStep)
			return nil
		}}
		step.Flags().StringVar((*string)(&layout), "dir", "", "cluster `directory` that bcr init wrote (required)")
		requireFlags(step, "dir")
		command.AddCommand(step)
	}
	addStep("token", "Replace the operator token", provision.RotateOperatorToken, installOnReplicas)
	addStep("certificates", "Replace every certificate and its key, using the newest authority", provision.RotateCertificates, installOnReplicas)
	addStep("add-authority", "Create a certificate authority, and trust it beside the current one", provision.AddAuthority,
		installGenesis+"\nOnly then run bcr rotate certificates.")
	addStep("retire-authority", "Trust only the newest certificate authority", provision.RetireAuthorities, installGenesis)
	return command
}
