package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/demo"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show an honest and a false claim on a temporary cluster that loses a whole host",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(command.Context(), binary, command.OutOrStdout())
		},
	}
}
