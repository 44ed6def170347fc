package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/ballast"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/node/gateway"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	var config gateway.Config
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "gateway --data-dir DIRECTORY",
		Short: "Run a gateway, which verifies claims for the replicas",
		Long: "Run a gateway from a directory that bcr init gateway wrote. It verifies the signatures and proofs of claims,\n" +
			"and passes them to the replicas in batches. It holds no state, so it can be stopped at any time.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clientConfig, err := connection.getClientConfig()
			if err != nil {
				return err
			}
			config.RegistryURLs = clientConfig.ReplicaURLs
			return ballast.RunWithBallast(func() error { return gateway.Run(command.Context(), config) })
		},
	}
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "the gateway's `directory`, written by bcr init gateway")
	connection.bindRegistry(command)
	cliflag.BindListener(command.Flags(), &config.Listener, "")
	requireFlags(command, "data-dir")
	return command
}

func newInitGatewayCommand(layout *provision.Layout) *cobra.Command {
	var id uint64
	var clientURL, chainName string
	command := &cobra.Command{
		Use:     "gateway",
		Short:   "Write the directory of a gateway, with a certificate that the replicas accept",
		Example: "  bcr init gateway --dir cluster --id 1 --client-url https://gateway1:7406",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			chains, err := layout.SelectChains(chainName)
			if err != nil {
				return err
			}
			if len(chains) > 1 {
				return fmt.Errorf("a gateway serves one of the %d chains of %s: set --chain", len(chains), *layout)
			}
			if err := provision.AddGateway(chains[0].Layout, id, clientURL); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "gateway %d: %s (%s)\n", id, chains[0].Layout.GatewayDirectory(id), clientURL)
			return nil
		},
	}
	command.Flags().Uint64Var(&id, "id", 0, "gateway `id` that the cluster has never used (required)")
	command.Flags().StringVar(&clientURL, "client-url", "", "`URL` at which clients reach the gateway (required)")
	command.Flags().StringVar(&chainName, "chain", "", "`name` or id of the gateway's chain, if there are several")
	requireFlags(command, "id", "client-url")
	return command
}

func newRevokeGatewayCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke-gateway ID",
		Short: "Refuse every later claim from a gateway; its id cannot be used again",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("gateway id %q is not a positive integer", arguments[0])
			}
			return callAdmin(command, flags, fmt.Sprintf("Gateway %d is revoked", id),
				bcrv1connect.AdminServiceClient.RevokeGateway, &bcrv1.RevokeGatewayRequest{GatewayId: id})
		},
	}
}
