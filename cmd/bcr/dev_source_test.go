package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

func TestDevSourceTakesItsHeightAndChainFromTheServeArguments(t *testing.T) {
	endpoint, directory := sourcetest.NewEndpoint(t, sourcetest.LoadBlocks(t, "base-*")), t.TempDir()
	endpoint.ChainID.Store(8453)
	require.NoError(t, describeEVMSource(t.Context(), directory, []string{"--tls-key", "source.key", "--rpc-url", endpoint.URL, "--first-height=02000000"}))
	descriptor, err := source.LoadDescriptor(filepath.Join(directory, source.DescriptorFile))
	require.NoError(t, err)
	require.Equal(t, []uint64{8453, 2_000_000}, []uint64{descriptor.Source.ChainID, descriptor.Source.FirstHeight})
}
