package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
)

func newAgeCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "age WORKLOAD.json",
		Short: "Write a workload's retained claims for a cluster that has not started yet",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := flags.loadWorkload(command, args[0])
			if err != nil {
				return err
			}
			runner, err := harness.New(flags.options)
			if err != nil {
				return err
			}
			defer runner.Close()
			return runner.AgeRegistry(command.Context(), config, flags.seed)
		},
	}
	flags.bindFlags(command)
	running := &flags.options.Running
	command.Flags().StringVar(&running.GenesisPath, "genesis", "", "genesis `file` of the cluster")
	command.Flags().StringVar(&running.KeyPath, "key", "", "key `file` of an account that its genesis funds")
	command.Flags().StringVar(&running.SourceURL, "source", "", "`URL` of its source")
	for _, name := range []string{"genesis", "key", "source", "aged-dir"} {
		_ = command.MarkFlagRequired(name) // Each flag is defined above.
	}
	return command
}
