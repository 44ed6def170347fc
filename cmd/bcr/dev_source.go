package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/ledger"
)

// describeEVMSource writes the first height and the chain id that bcr source serve would find with serveArguments to
// the source's descriptor, before a genesis copies it. It does nothing for a simulated chain.
func describeEVMSource(ctx context.Context, dataDirectory string, serveArguments []string) error {
	var flags chainFlags
	serve := &cobra.Command{FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true}}
	flags.bindFlags(serve)
	cliflag.EnforceSyntax(serve)
	if err := serve.ParseFlags(serveArguments); err != nil {
		return err
	}
	if descriptor, _ := source.LoadDescriptor(filepath.Join(dataDirectory, source.DescriptorFile)); descriptor.Source.ChainID != 0 {
		return nil
	}
	rpcURL, err := flags.endpoint.loadURL()
	if err != nil || (rpcURL == "" && !evm.HasChain(dataDirectory)) {
		return err
	}
	if rpcURL != "" {
		endpoint, err := evm.NewEndpoint(rpcURL, flags.chainID, slog.Default())
		if err != nil {
			return err
		}
		defer endpoint.Close()
		if flags.chainID, err = endpoint.CheckChainID(ctx); err != nil {
			return err
		}
	}
	opened, err := flags.openSource(ctx, source.Config{DataDirectory: dataDirectory, Logger: slog.Default()})
	if err != nil {
		return err
	}
	return opened.Close()
}

// addChainIDToGenesis copies the source's chain id to an existing genesis that has none.
func addChainIDToGenesis(layout provision.Layout, sourceDirectory string) error {
	document, err := genesis.Load(layout.GenesisPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || document.Source.ChainID != 0 {
		return err
	}
	descriptor, err := source.LoadDescriptor(filepath.Join(sourceDirectory, source.DescriptorFile))
	if err := cmp.Or(err, document.Source.CheckID(descriptor.Source.ID)); err != nil {
		return err
	}
	if document.Source.ChainID = descriptor.Source.ChainID; !evm.HasChain(sourceDirectory) {
		document.Source.ChainID = ledger.MainnetChainID
	}
	return provision.ReplaceGenesis(layout, document)
}

// addSignersToGenesis creates the signing keys of a directory that v0.2.0 created.
func addSignersToGenesis(layout provision.Layout) error {
	document, err := genesis.Load(layout.GenesisPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || document.Signers != nil {
		return err
	}
	var voterIDs []uint64
	for _, replica := range document.Replicas {
		voterIDs = append(voterIDs, replica.ID)
	}
	_, err = provision.RotateSigners(layout, voterIDs)
	return err
}
