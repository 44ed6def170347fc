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
			group, ctx := errgroup.WithContext(command.Context())
			group.Go(func() error { return environment.Run(ctx) })
			group.Go(func() error { return node.Run(ctx, config) })
			return group.Wait()
		},
	}
	cliflag.BindNode(command.Flags(), &config)
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}
