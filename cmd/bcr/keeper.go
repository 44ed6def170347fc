package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/keeper"
)

func init() { registerCommand(newKeeperCommand) }

type keeperFlags struct {
	connectionFlags
	config        keeper.Config
	keyPath       string
	indexLocation string
}

func newKeeperCommand() *cobra.Command {
	var flags keeperFlags
	command := &cobra.Command{
		Use:   "keeper",
		Short: "Extend and repair every series after each checkpoint",
		Long: "Extend and repair every series after each checkpoint.\n\n" +
			"The keeper counts the events of each claim in attested blocks, or in --index, before it bonds the claim.\n" +
			"Run several keepers: the registry seals one claim for each range.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runKeeper(command.Context()) },
	}
	flags.bindFlags(command)
	flags.bindSource(command)
	command.Flags().StringVar(&flags.keyPath, "key", "", "key `file` of the account that bonds the claims (required)")
	command.Flags().StringVar(&flags.indexLocation, "index", "",
		"`location` of an index that you built or verified, for long ranges (default: read every block)")
	cliflag.BindListener(command.Flags(), &flags.config.Monitoring, "")
	requireFlags(command, "key")
	return command
}

func (f *keeperFlags) runKeeper(ctx context.Context) (err error) {
	config := f.config
	config.Logger = slog.Default()
	if config.Genesis, err = f.loadGenesis(); err != nil {
		return err
	}
	if config.Key, err = client.LoadKey(f.keyPath); err != nil {
		return err
	}
	if config.Sources, err = f.newSources(ctx); err != nil {
		return err
	}
	if err := f.checkURLLists(ctx, []string{f.indexLocation}, nil); err != nil {
		return err
	}
	clientConfig, err := f.getClientConfig()
	if err != nil {
		return err
	}
	clientConfig.Key, clientConfig.AttemptTimeout = config.Key, keeper.AttemptTimeout
	config.Heartbeats = clientConfig
	if config.Registry, err = client.New(clientConfig); err != nil {
		return err
	}
	if f.indexLocation == "" {
		return keeper.Run(ctx, config)
	}
	for location := range strings.SplitSeq(f.indexLocation, ",") {
		if slices.Contains(f.sourceURLs, location) {
			return fmt.Errorf("--index %s is a source, whose wrong count would cost a bond: name an index that you built, or none", location)
		}
	}
	httpClient, err := f.newHTTPClient()
	if err != nil {
		return err
	}
	opened, closeIndex, err := remote.Open(ctx, httpClient, f.indexLocation)
	if err != nil {
		return fmt.Errorf("open index %s: %w", f.indexLocation, err)
	}
	defer closeIndex() //nolint:errcheck // The index is read-only.
	config.Index = opened
	return keeper.Run(ctx, config)
}
