package main

import (
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

func newNodeCommand() *cobra.Command {
	var config node.Config
	var canShed bool
	command := &cobra.Command{
		Use:   "node --data-dir DIRECTORY",
		Short: "Run a replica on a file system and network that can fail (started by fault workloads)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			environment, err := faultnode.NewEnvironment(config.DataDirectory)
			if err != nil {
				return err
			}
			config.FS, config.Dial = environment.FS(), environment.Dial
			if canShed {
				config.Network = environment
			}
			group, ctx := errgroup.WithContext(command.Context())
			group.Go(func() error { return environment.Run(ctx) })
			group.Go(func() error { return node.Run(ctx, config) })
			return group.Wait()
		},
	}
	cliflag.BindNode(command.Flags(), &config)
	command.Flags().BoolVar(&canShed, "can-shed", false, "enable the fault shedding, which replaces the API's socket by one with default options")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}
