package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/revocation"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// importRevocations is revocation.Import for the chain of --chain, or else for each chain of root.
func (f *connectionFlags) importRevocations(command *cobra.Command, root provision.Layout, isPublished bool) error {
	chains, err := root.SelectChains(f.chainName)
	if err != nil {
		return err
	}
	var copies []*genesis.Genesis
	if f.genesisPath != "" {
		published, err := (&connectionFlags{genesisPath: f.genesisPath}).loadChains()
		if err != nil {
			return err
		}
		for _, chain := range published {
			copies = append(copies, chain.Genesis)
		}
	}
	for _, chain := range chains {
		config := revocation.ImportConfig{
			Layout: chain.Layout, Copies: copies, TrustsCopies: command.Flags().Changed("genesis"), IsPublished: isPublished, Warnings: command.ErrOrStderr(),
		}
		if root.HasSeveralChains() {
			config.Warnings = newChainWriter(config.Warnings, chain.Name)
			config.TrustsCopies = config.TrustsCopies && hasCopy(copies, chain.Layout)
		}
		if config.Registry, err = f.selectLayout(chain).newClient(); err == nil {
			err = revocation.Import(command.Context(), config)
			config.Registry.Close()
		}
		if err != nil && root.HasSeveralChains() {
			return fmt.Errorf("chain %s: %w", chain.Name, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasCopy reports whether one of copies is of the registry of layout.
func hasCopy(copies []*genesis.Genesis, layout provision.Layout) bool {
	document, err := genesis.Load(layout.GenesisPath())
	return err == nil && slices.ContainsFunc(copies, func(other *genesis.Genesis) bool { return other.RegistryID == document.RegistryID })
}

// checkPublishable is revocation.CheckPublishable for document, the content of --genesis.
func (f *connectionFlags) checkPublishable(ctx context.Context, document *genesis.Genesis) error {
	registry, err := f.newClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	return revocation.CheckPublishable(ctx, registry, document, f.genesisPath)
}

// editGenesisWithUnfreezes is editGenesis after revocation.AddUnfreezes. It returns the saved genesis.
func (f *connectionFlags) editGenesisWithUnfreezes(
	command *cobra.Command, listed *bcrv1.ListSeriesResponse, edit func(*genesis.Genesis) error,
) (saved *genesis.Genesis, err error) {
	err = f.editGenesis(command, func(document *genesis.Genesis) error {
		saved = document
		return cmp.Or(revocation.AddUnfreezes(document, listed), edit(document))
	})
	return saved, err
}

func (f *connectionFlags) fetchSeries(ctx context.Context) (*bcrv1.ListSeriesResponse, error) {
	registry, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	return registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
}
