package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// connectionFlags are the flags with which a command finds the registry and the source.
type connectionFlags struct {
	genesisPath  string
	chainName    string
	registryURLs []string
	gatewayURLs  []string
	sourceURLs   []string
	// discoveredCACertificate is a result of discoverSources. It applies only without a genesis file.
	discoveredCACertificate string
	// loadedChains, unless nil, is the content of genesisPath, or the chain of chainName.
	loadedChains []genesis.Chain
}

func (f *connectionFlags) bindFlags(command *cobra.Command) {
	f.bindGenesis(command)
	command.PersistentFlags().StringVar(&f.chainName, "chain", "", "`name` or id of one chain of a chains.json (BCR_CHAIN, for a command that needs one)")
}

// bindGenesis is bindFlags for a command that always acts on every chain.
func (f *connectionFlags) bindGenesis(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.genesisPath, "genesis", os.Getenv("BCR_GENESIS"), "the registry's genesis `file`, or the chains.json of several chains (BCR_GENESIS)")
	f.bindRegistry(command)
}

func (f *connectionFlags) bindRegistry(command *cobra.Command) {
	command.PersistentFlags().StringSliceVar(&f.registryURLs, "registry", getEnvList("BCR_REGISTRY"), "replica `URLs` in place of those in genesis (BCR_REGISTRY)")
}

func (f *connectionFlags) bindSource(command *cobra.Command) {
	command.PersistentFlags().StringSliceVar(&f.sourceURLs, "source", getEnvList("BCR_SOURCE"), "source `URLs`, in order of preference (BCR_SOURCE; default: those that the registry publishes)")
}

func (f *connectionFlags) bindGateways(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.gatewayURLs, "gateway", getEnvList("BCR_GATEWAY"), "`URLs` of gateways that take the claims and relay the sweep feed (BCR_GATEWAY)")
}

func getEnvList(name string) []string {
	return strings.Fields(strings.ReplaceAll(os.Getenv(name), ",", " "))
}

func (f *connectionFlags) getClientConfig() (client.Config, error) {
	config := client.Config{ReplicaURLs: f.registryURLs, GatewayURLs: f.gatewayURLs, CACertificate: f.discoveredCACertificate}
	for _, url := range f.registryURLs {
		if _, err := genesis.ParseURL(url); err != nil {
			return config, fmt.Errorf("--registry (BCR_REGISTRY): %w", err)
		}
	}
	if f.genesisPath == "" && f.chainName == "" {
		return config, nil
	}
	chain, err := f.loadChain()
	if err != nil {
		return config, err
	}
	config.CACertificate, config.RegistryID = chain.Genesis.CACertificate, chain.Genesis.RegistryID
	if len(config.ReplicaURLs) == 0 {
		config.ReplicaURLs = chain.ListClientURLs()
	}
	return config, nil
}

func (f *connectionFlags) newClient() (*client.Client, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	if len(config.ReplicaURLs) == 0 {
		return nil, errors.New("no registry is named: set --genesis (BCR_GENESIS) or --registry (BCR_REGISTRY)")
	}
	return client.New(config)
}

// checkRegistryID returns an error if --registry and --genesis are both set and name different registries.
func (f *connectionFlags) checkRegistryID(ctx context.Context, registry *client.Client) error {
	if f.genesisPath == "" || len(f.registryURLs) == 0 {
		return nil
	}
	expected, err := f.loadGenesis()
	if err != nil {
		return err
	}
	state, err := registry.GetRegistry(ctx, newStaleRegistryRequest())
	if err == nil && state.GetRegistryId() != expected.RegistryID.Hex() {
		return fmt.Errorf("--registry (BCR_REGISTRY) serves registry %s, but %s names %s", state.GetRegistryId(), f.genesisPath, expected.RegistryID)
	}
	return err
}

func newStaleRegistryRequest() *bcrv1.GetRegistryRequest {
	return &bcrv1.GetRegistryRequest{Consistency: &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}}
}

// fetchRegistry reads the registry's state over a connection of its own.
func (f *connectionFlags) fetchRegistry(ctx context.Context) (*bcrv1.GetRegistryResponse, error) {
	registry, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	return registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
}

// fetchDescriptor returns the registry's source with its current attestor set.
func (f *connectionFlags) fetchDescriptor(ctx context.Context) (descriptor source.Descriptor, err error) {
	state, err := f.fetchRegistry(ctx)
	if err == nil {
		descriptor.Source, descriptor.Attestors, err = ledger.SourceFromProto(state.GetSource())
	}
	return descriptor, err
}

// loadDescriptor reads the source.json at path, which is the value of flagName, or else the descriptor in genesis.
func (f *connectionFlags) loadDescriptor(flagName, path string) (source.Descriptor, error) {
	if path != "" {
		return source.LoadDescriptor(path)
	}
	if f.genesisPath == "" {
		return source.Descriptor{}, errors.New("the attestors to trust are unknown: set --genesis (BCR_GENESIS) or " + flagName)
	}
	loaded, err := f.loadGenesis()
	if err != nil {
		return source.Descriptor{}, err
	}
	return source.Descriptor{Source: loaded.Source, Attestors: loaded.Attestors}, nil
}

func (f *connectionFlags) newHTTPClient() (*http.Client, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	return client.NewHTTPClient(config.CACertificate)
}

func (f *connectionFlags) newSources(ctx context.Context) ([]bcrv1connect.SourceServiceClient, error) {
	if err := f.discoverSources(ctx); err != nil {
		return nil, err
	}
	if len(f.sourceURLs) == 0 {
		return nil, errors.New("no source is named: set --source or BCR_SOURCE")
	}
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	return client.NewSources(f.sourceURLs, config.CACertificate)
}

// newSource returns one client of all the sources, which prefers the first.
func (f *connectionFlags) newSource(ctx context.Context) (*client.SourceSet, error) {
	sources, err := f.newSources(ctx)
	return client.NewSourceSet(sources...), err
}
