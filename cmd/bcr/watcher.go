package main

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/ballast"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/watcher"
)

// watcherBallastBytes is a watcher's garbage of 3 s at 10,000 claims a second. See journal/watcher-cost.md.
const watcherBallastBytes = 2 << 20

func init() { registerCommand(newWatcherCommand) }

func newWatcherCommand() *cobra.Command {
	var (
		connection       connectionFlags
		payees, keyPaths []string
		config           = watcher.HostConfig{Logger: slog.Default()}
	)
	command := &cobra.Command{
		Use:   "watcher",
		Short: "Sweep every claim and refute the false ones",
		Long: "Sweep every claim and refute the false ones.\n\n" +
			"The process hosts one watcher for each --payee and --key, each with its own connection and cursor.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if len(config.IndexLocations) == 0 && len(keyPaths) > 0 {
				return errors.New("--key needs --index: a watermark must come from an index that you built or verified")
			}
			if connection.genesisPath == "" && len(keyPaths) > 0 {
				return errors.New("--key needs --genesis (BCR_GENESIS): a replica must not choose the registry for which the key signs")
			}
			if config.Genesis, err = connection.loadOrDiscoverGenesis(command.Context()); err != nil {
				return err
			}
			if config.Sources, err = connection.newSources(command.Context()); err != nil {
				return err
			}
			if config.Client, err = connection.getClientConfig(); err != nil {
				return err
			}
			if len(config.IndexLocations) == 0 {
				config.IndexLocations = connection.sourceURLs
			}
			if config.Identities, err = loadWatcherIdentities(payees, keyPaths); err != nil {
				return err
			}
			if err := connection.checkURLLists(command.Context(), config.IndexLocations, nil); err != nil {
				return err
			}
			return ballast.RunWithSmallerBallast(watcherBallastBytes*len(config.Identities), func() error { return watcher.RunHost(command.Context(), config) })
		},
	}
	connection.bindFlags(command)
	connection.bindSource(command)
	connection.bindGateways(command)
	flags := command.Flags()
	flags.StringSliceVar(&payees, "payee", nil, "`address` that receives the rewards")
	flags.StringSliceVar(&keyPaths, "key", nil, "key `file` of a designated watcher, which also receives the rewards")
	flags.StringArrayVar(&config.IndexLocations, "index", nil,
		"`location` of an index: a directory, a URL, or its shards separated by commas; repeat for several (default: the source's)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the cursor (default: start at the oldest open claim)")
	cliflag.BindListener(flags, &config.Monitoring, "")
	command.MarkFlagsOneRequired("payee", "key")
	return command
}

func loadWatcherIdentities(payees, keyPaths []string) ([]watcher.Identity, error) {
	var identities []watcher.Identity
	for _, text := range payees {
		payee, err := hexfield.ParseAddress("--payee", text)
		if err := cmp.Or(err, checkPayee(payee)); err != nil {
			return nil, err
		}
		identities = append(identities, watcher.Identity{Payee: payee})
	}
	for _, path := range keyPaths {
		key, err := client.LoadKey(path)
		if err != nil {
			return nil, err
		}
		identities = append(identities, watcher.Identity{Payee: crypto.PubkeyToAddress(key.PublicKey), Key: key})
	}
	return identities, nil
}
