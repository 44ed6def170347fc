package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestDevSourceTakesItsHeightAndChainFromTheServeArguments(t *testing.T) {
	endpoint, directory := sourcetest.NewEndpoint(t, sourcetest.LoadBlocks(t, "base-*")), t.TempDir()
	endpoint.ChainID.Store(8453)
	require.NoError(t, describeEVMSource(t.Context(), directory, []string{"--tls-key", "source.key", "--rpc-url", endpoint.URL, "--first-height=02000000"}))
	descriptor, err := source.LoadDescriptor(filepath.Join(directory, source.DescriptorFile))
	require.NoError(t, err)
	require.Equal(t, []uint64{8453, 2_000_000}, []uint64{descriptor.Source.ChainID, descriptor.Source.FirstHeight})
}

// v0.2.0 wrote no chain id to either file.
func TestDevGivesAnUnnamedRegistryTheChainOfItsBlocks(t *testing.T) {
	t.Parallel()
	for pattern, expected := range map[string]uint64{"base-*": evm.PrivateChainID, "mainnet-13004256": ledger.MainnetChainID} {
		sourceDirectory, layout := t.TempDir(), provision.Layout(t.TempDir())
		descriptorPath := filepath.Join(sourceDirectory, source.DescriptorFile)
		for _, arguments := range [][]string{
			{"source", "import", "--data-dir", sourceDirectory, sourcetest.FindBlockFiles(t, pattern)[0]},
			{"init", "--dir", string(layout), "--source", descriptorPath},
		} {
			output, err := runBinary(t.Context(), devnettest.BuildBinary(t), nil, arguments...)
			require.NoError(t, err, output)
		}
		for _, path := range []string{descriptorPath, layout.GenesisPath()} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, regexp.MustCompile(`,\s*"chain_id":\s*"\d+"`).ReplaceAll(content, nil), 0o600))
		}

		// The wrong replica count ends the command after it has upgraded the files.
		output, _ := runBinary(t.Context(), devnettest.BuildBinary(t), nil, "dev", "--data-dir", string(layout), "--source-dir", sourceDirectory, "--replicas", "2")
		upgraded, err := genesis.Load(layout.GenesisPath())
		require.NoError(t, err)
		require.Equal(t, expected, upgraded.Source.ChainID, output)
	}
}
