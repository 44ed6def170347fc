package main

import (
	"github.com/spf13/cobra"
	"github.com/wuyan-lending/bcr/internal/base/diag"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/base/heaplimit"
	"github.com/wuyan-lending/bcr/internal/node"
)

// nodeHeapBytes, the default memory for uploads and the databases, which are outside the heap, stay below 4 GiB.
const nodeHeapBytes = 2816 << 20

func init() { registerCommand(newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var config node.Config
	command := &cobra.Command{
		Use:   "node --data-dir DIRECTORY [--source URL]",
		Short: "Run a replica",
		Long: "Run a replica from a directory that bcr init wrote. It listens on the addresses given there.\n" +
			"On SIGTERM it hands over leadership and finishes the requests in progress.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			go diag.Run()
			go heaplimit.Maintain(command.Context(), int64(nodeHeapBytes+config.UploadMemoryBytes))
			return node.Run(command.Context(), config)
		},
	}
	cliflag.BindNode(command.Flags(), &config)
	return command
}
