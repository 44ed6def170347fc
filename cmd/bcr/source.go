package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/ballast"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/source/relay"
	"github.com/wuyan-lending/bcr/internal/source/server"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
)

func init() { registerCommand(newSourceCommand) }

func newSourceCommand() *cobra.Command {
	command := &cobra.Command{Use: "source", Short: "Create, build and serve a source ledger"}
	dataDirectory := command.PersistentFlags().String("data-dir", "bcr-source", "the source's data `directory`")
	command.AddCommand(
		newSourceInitCommand(dataDirectory),
		newSourceBuildCommand(dataDirectory),
		newSourceImportCommand(dataDirectory),
		newSourceServeCommand(dataDirectory),
	)
	return command
}

func newSourceInitCommand(dataDirectory *string) *cobra.Command {
	var options source.InitOptions
	var publicKeys []string
	var chain chainFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a source's id, attestor keys and descriptor",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ExternalKeys, err = parsePublicKeys(publicKeys); err != nil {
				return err
			}
			descriptor, err := chain.initializeSource(*dataDirectory, options)
			if err != nil {
				return err
			}
			return printSourceReport(command, &cliv1.SourceReport{Source: descriptor.Source.ToProto(descriptor.Attestors)})
		},
	}
	bindChainID(command, &options.ChainID)
	flags := command.Flags()
	chain.bindFlags(new(cobra.Command))
	flags.AddFlagSet(chain.simulatedFlags)
	flags.Uint64Var(&options.FirstHeight, "first-height", 0, "the lowest `height` of the source")
	flags.IntVar(&options.AttestorCount, "attestors", 0,
		fmt.Sprintf("`number` of attestor keys to generate (default %d, or none with --attestor-public-key)", source.DefaultAttestorCount))
	flags.StringSliceVar(&publicKeys, "attestor-public-key", nil, "public `keys` of attestors that run as their own processes")
	flags.IntVar(&options.Threshold, "threshold", 0, "`number` of attestors that must sign (default: more than two thirds)")
	bindJSONFlag(command)
	return command
}

func parsePublicKeys(texts []string) ([]ed25519.PublicKey, error) {
	var parser hexfield.FieldParser
	var keys []ed25519.PublicKey
	for _, text := range texts {
		keys = append(keys, parser.ParseBytes("attestor public key", text, ed25519.PublicKeySize))
	}
	return keys, parser.Err()
}

func newSourceBuildCommand(dataDirectory *string) *cobra.Command {
	var chain chainFlags
	command := &cobra.Command{
		Use:   "build",
		Short: "Build the headers, index and checkpoint up to the chain's head; run it again to resume",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			opened, err := chain.openSource(command.Context(), source.Config{DataDirectory: *dataDirectory, Logger: slog.Default()})
			if err != nil {
				return err
			}
			defer opened.Close()
			return buildSource(command, opened, 0)
		},
	}
	chain.bindFlags(command)
	bindJSONFlag(command)
	return command
}

func newSourceImportCommand(dataDirectory *string) *cobra.Command {
	var chainID uint64
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Add consecutive EVM blocks from files, creating the source if need be",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			blocks, excludedLogCount, err := evm.ReadFiles(paths...)
			if err != nil {
				return err
			}
			if err := source.EnsureInitialized(*dataDirectory, source.InitOptions{FirstHeight: blocks[0].Height, ChainID: chainID}); err != nil {
				return err
			}
			openChain := func(identity ledger.Source, _ uint64) (source.Chain, error) {
				return openEVMChain(command.Context(), *dataDirectory, identity, "")
			}
			opened, err := source.Open(command.Context(), source.Config{DataDirectory: *dataDirectory, OpenChain: openChain, Logger: slog.Default()})
			if err != nil {
				return err
			}
			defer opened.Close()
			if err := opened.Chain.(*evm.Chain).ImportBlocks(blocks); err != nil {
				return err
			}
			return buildSource(command, opened, excludedLogCount)
		},
	}
	bindChainID(command, &chainID)
	bindJSONFlag(command)
	return command
}

func buildSource(command *cobra.Command, opened *source.Source, excludedLogCount int) error {
	if err := opened.Build(command.Context(), newProgressLogger()); err != nil {
		return err
	}
	identity := opened.GetIdentity()
	return printSourceReport(command, &cliv1.SourceReport{
		Source:           identity.ToProto(opened.GetAttestors()),
		BlockCount:       opened.Headers.NextHeight() - identity.FirstHeight,
		ExcludedLogCount: uint32(excludedLogCount),
	})
}

// newProgressLogger logs the progress of a build at intervals.
func newProgressLogger() func(index.Progress) {
	logProgress := progress.NewLogger("building")
	return func(state index.Progress) { logProgress(state.Phase, state.Done, state.Total) }
}

func printSourceReport(command *cobra.Command, report *cliv1.SourceReport) error {
	descriptor := report.GetSource()
	text := fmt.Sprintf("Source %s\nFirst height: %d\nBlocks: %d", descriptor.GetSourceId(), descriptor.GetFirstHeight(), report.GetBlockCount())
	switch chainID := descriptor.GetChainId(); chainID {
	case 0:
		text += "\nChain id: not set; bcr init assumes Ethereum mainnet until the source has followed a chain"
	case evm.PrivateChainID:
		text += fmt.Sprintf("\nChain id: %d, a private or unidentified chain without built-in policies", chainID)
	default:
		text += fmt.Sprintf("\nChain id: %d", chainID)
	}
	if count := report.GetExcludedLogCount(); count > 0 {
		text += fmt.Sprintf("\nUnprovable state-sync logs left out: %d", count)
	}
	return printResult(command, report, text)
}

// sourceServeFlags are the flags of bcr source serve.
type sourceServeFlags struct {
	chain        chainFlags
	connection   connectionFlags
	listener     httpserver.Config
	attestorURLs []string
	peerURLs     []string
	relayKeyPath string
}

func newSourceServeCommand(dataDirectory *string) *cobra.Command {
	var flags sourceServeFlags
	command := &cobra.Command{
		Use:   "serve",
		Short: "Follow the chain, serve its proofs and index, and relay its checkpoints to a registry",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return ballast.RunWithBallast(func() error { return flags.serveSource(command, *dataDirectory) })
		},
	}
	flags.chain.bindFlags(command)
	flags.connection.bindFlags(command)
	cliflag.BindListener(command.Flags(), &flags.listener, "127.0.0.1:7400")
	command.Flags().StringSliceVar(&flags.attestorURLs, "attestor", nil, "`URLs` of attestors that run as their own processes")
	command.Flags().StringSliceVar(&flags.peerURLs, "peers", nil,
		"`URLs` of all shards in order, and then of their replicas; with them, --shard divides the blocks, headers and tables too")
	command.Flags().StringVar(&flags.relayKeyPath, "relay-key", "", "key `file` of a designated relay, for which replicas reserve capacity; needs --genesis")
	return command
}

func (f *sourceServeFlags) serveSource(command *cobra.Command, dataDirectory string) error {
	if len(f.peerURLs) > 0 && f.chain.shard.Count == 0 {
		return errors.New("--peers needs --shard")
	}
	if len(f.peerURLs) > 0 && !filesystem.MayExist(filepath.Join(dataDirectory, source.DescriptorFile)) {
		return fmt.Errorf("%s has no %s: all shards start from copies of one directory of bcr source init", dataDirectory, source.DescriptorFile)
	}
	signers, err := f.newRemoteSigners()
	if err != nil {
		return err
	}
	clientConfig, err := f.connection.getClientConfig()
	if err != nil {
		return err
	}
	if err := f.connection.checkURLLists(command.Context(), nil, f.attestorURLs); err != nil {
		return err
	}
	listener, err := httpserver.Listen(f.listener)
	if err != nil {
		return err
	}
	hasRegistry := f.connection.genesisPath != "" || len(f.connection.registryURLs) > 0
	opened, err := f.chain.openSource(command.Context(), source.Config{
		DataDirectory: dataDirectory, RemoteSigners: signers, HasRegistry: hasRegistry, Logger: slog.Default(),
		PeerURLs: f.peerURLs, StripeLength: stripe.DefaultLength, CACertificate: clientConfig.CACertificate,
	})
	if err != nil {
		return err
	}
	defer opened.Close()

	group, ctx := errgroup.WithContext(command.Context())
	if hasRegistry {
		registry, err := f.newRelayClient()
		if err != nil {
			return err
		}
		group.Go(func() error { relay.Run(ctx, opened, registry, slog.Default()); return nil })
	}
	slog.Info("serving", "source_id", opened.Headers.Source().ID, "address", listener.Addr())
	group.Go(func() error { opened.Run(ctx, getPollInterval(opened.Chain), newProgressLogger()); return nil })
	group.Go(func() error {
		return httpserver.Serve(ctx, listener, server.NewHandler(opened, httpserver.NewMetrics()))
	})
	return group.Wait()
}

func (f *sourceServeFlags) newRelayClient() (*client.Client, error) {
	if f.relayKeyPath == "" {
		return f.connection.newClient()
	}
	if f.connection.genesisPath == "" {
		return nil, errors.New("--relay-key needs --genesis (BCR_GENESIS)")
	}
	config, err := f.connection.getClientConfig()
	if err != nil {
		return nil, err
	}
	if config.Key, err = client.LoadKey(f.relayKeyPath); err != nil {
		return nil, fmt.Errorf("--relay-key: %w", err)
	}
	return client.New(config)
}

func (f *sourceServeFlags) newRemoteSigners() ([]attestor.Signer, error) {
	httpClient, err := f.connection.newHTTPClient()
	if err != nil {
		return nil, err
	}
	var signers []attestor.Signer
	for _, url := range f.attestorURLs {
		if _, err := genesis.ParseURL(url); err != nil {
			return nil, fmt.Errorf("attestor %w", err)
		}
		signers = append(signers, attestor.NewRemoteSigner(httpClient, url))
	}
	return signers, nil
}
