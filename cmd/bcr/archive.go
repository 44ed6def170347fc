package main

import (
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func newSetArchiveCommand(flags *clusterFlags) *cobra.Command {
	request := new(bcrv1.SetArchiveRequest)
	command := &cobra.Command{
		Use:   "set-archive URL",
		Short: "Name the S3 bucket or the directory that holds the registry's archive",
		Long: "Name the archive, which every replica and gateway must reach. They take its credentials from the AWS SDK's usual sources.\n" +
			"It receives the log, checkpoints and every pack, from which bcr restore can reach any commit position.\n" +
			"The URL cannot change once the archive may hold the only copy of a pack. Until then, none in place of URL removes the archive.",
		Example: "  bcr cluster set-archive 's3://bcr-archive?region=eu-west-1' --allow-eviction\n" +
			"  bcr cluster set-archive file:///mnt/shared/bcr",
		Args: cobra.ExactArgs(1),
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, arguments []string) error {
			request := proto.CloneOf(request)
			if arguments[0] != "none" {
				request.Url = arguments[0]
			}
			return callAdmin(command, flags, "The archive is set", bcrv1connect.AdminServiceClient.SetArchive, request)
		}),
	}
	command.Flags().BoolVar(&request.AllowsEviction, "allow-eviction", false, "let the archive hold the only copy of claims' members, so that replicas can evict theirs")
	return command
}
