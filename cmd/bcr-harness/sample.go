package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/machine"
)

func newSampleCommand() *cobra.Command {
	var sampler machine.Sampler
	var genesisPath string
	command := &cobra.Command{
		Use:   "sample ROLE",
		Short: "Print this machine's counters once a second until interrupted, for the command machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			registry, err := genesis.Load(genesisPath)
			if err != nil {
				return err
			}
			if sampler.HTTPClient, err = client.NewHTTPClient(registry.CACertificate); err != nil {
				return err
			}
			sampler.Role = args[0]
			return sampler.Run(command.Context(), command.OutOrStdout())
		},
	}
	hostname, _ := os.Hostname() // It is only the flag's default.
	command.Flags().StringVar(&sampler.Machine, "name", hostname, "this machine's name in the summary")
	command.Flags().StringVar(&sampler.DaemonURL, "daemon", "", "`URL` of the daemon whose metrics to record")
	command.Flags().StringVar(&genesisPath, "genesis", "genesis.json", "the registry's genesis `file`")
	return command
}
