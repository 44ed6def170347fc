package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// discoverSources sets the source URLs to those that the registry publishes, unless --source names some. Without --genesis,
// the registry also supplies the authority of their certificates. A source is not trusted, so a wrong URL costs only an error.
func (f *connectionFlags) discoverSources(ctx context.Context) error {
	if len(f.sourceURLs) > 0 || f.genesisPath == "" && len(f.registryURLs) == 0 {
		return nil
	}
	state, err := f.fetchDescription(ctx)
	if err != nil {
		return fmt.Errorf("--source (BCR_SOURCE) is not set, so the registry must name the sources: %w", err)
	}
	f.sourceURLs, f.discoveredCACertificate = state.GetSourceUrls(), state.GetCaCertificate()
	return nil
}

// loadOrDiscoverGenesis returns the genesis of --genesis. Without that file, the result has only the id, source and current
// attestors that --registry reports.
func (f *connectionFlags) loadOrDiscoverGenesis(ctx context.Context) (*genesis.Genesis, error) {
	if f.genesisPath != "" || len(f.registryURLs) == 0 {
		return f.loadGenesis()
	}
	state, err := f.fetchDescription(ctx)
	if err != nil {
		return nil, err
	}
	discovered := new(genesis.Genesis)
	discovered.Source, discovered.Attestors, err = ledger.SourceFromProto(state.GetSource())
	return discovered, errors.Join(err, discovered.RegistryID.UnmarshalText([]byte(state.GetRegistryId())))
}

func (f *connectionFlags) fetchDescription(ctx context.Context) (*bcrv1.GetRegistryResponse, error) {
	registry, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	request := newStaleRegistryRequest()
	request.IncludesCaCertificate = f.genesisPath == ""
	return registry.GetRegistry(ctx, request)
}
