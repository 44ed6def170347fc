package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// fixtureBlockCount is the number of blocks of each source in testdata/sources-bd576dd, which that release wrote. Those
// of an EVM chain are from sourcetest.GenerateBlocks.
const fixtureBlockCount = 5

func copySourceFixture(t *testing.T, name string) (directory string) {
	directory = t.TempDir()
	sourcetest.CopyDirectory(t, directory, filepath.Join("testdata", "sources-bd576dd", name))
	require.NoError(t, os.Chmod(filepath.Join(directory, "attestors", "attestor-1.key"), 0o600))
	return directory
}

func openSourceWithFlags(t *testing.T, directory string, arguments ...string) (*source.Source, error) {
	var flags chainFlags
	command := new(cobra.Command)
	flags.bindFlags(command)
	require.NoError(t, command.ParseFlags(arguments))
	return flags.openSource(t.Context(), source.Config{DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)})
}

// requestHeadConfirmation runs a source until it has confirmed its head or has stalled.
func requestHeadConfirmation(t *testing.T, directory string, arguments ...string) (stallReason string) {
	opened, err := openSourceWithFlags(t, directory, arguments...)
	require.NoError(t, err)
	defer opened.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	group.Go(func() { opened.Run(ctx, time.Millisecond, sourcetest.IgnoreProgress) })
	group.Go(func() {
		for ctx.Err() == nil {
			if _, err := opened.ConfirmHead(ctx, ledger.HeadChallenge{SourceID: opened.GetIdentity().ID, AttestorEpoch: 1}); err == nil {
				cancel()
			}
		}
	})
	require.Eventually(t, func() bool { return ctx.Err() != nil || opened.GetStallReason() != "" }, time.Minute, time.Millisecond)
	if ctx.Err() != nil {
		return ""
	}
	return opened.GetStallReason()
}

func importBlocks(t *testing.T, directory string, blocks []sourcetest.EVMBlock) {
	arguments := append([]string{"source", "import", "--data-dir", directory}, sourcetest.WriteBlockFiles(t, blocks)...)
	output, err := runBinary(t.Context(), devnettest.BuildBinary(t), nil, arguments...)
	require.NoError(t, err, output)
}

func TestSourceThatHasFollowedAnEndpointConfirmsNoHeadWithoutIt(t *testing.T) {
	t.Parallel()
	directory, blocks := t.TempDir(), sourcetest.GenerateBlocks(t, 4)
	importBlocks(t, directory, blocks[:1])
	importBlocks(t, directory, blocks[1:2])
	require.Empty(t, requestHeadConfirmation(t, directory))
	endpoint := sourcetest.NewEndpoint(t, blocks[:3])
	endpoint.ChainID.Store(evm.PrivateChainID)
	require.Empty(t, requestHeadConfirmation(t, directory, "--rpc-url", endpoint.URL))
	require.Contains(t, requestHeadConfirmation(t, directory), "follows an endpoint and has no URL")
	importBlocks(t, directory, blocks)
	require.Contains(t, requestHeadConfirmation(t, directory), "follows an endpoint and has no URL")
}

func TestSourceWithAChainIDCreatesNoSimulatedChain(t *testing.T) {
	directory := t.TempDir()
	_, err := source.Init(directory, source.InitOptions{ChainID: ledger.MainnetChainID})
	require.NoError(t, err)
	_, err = openSourceWithFlags(t, directory)
	require.ErrorContains(t, err, "a source of chain 1 needs --rpc-url")
	require.NoFileExists(t, filepath.Join(directory, simulated.DefinitionFile))
}

func TestSourceDirectoriesOfAnEarlierReleaseOpenWhole(t *testing.T) {
	for _, name := range []string{"simulated", "followed", "imported"} {
		t.Run(name, func(t *testing.T) {
			opened, err := openSourceWithFlags(t, copySourceFixture(t, name))
			require.NoError(t, err)
			defer opened.Close()
			for _, nextHeight := range []uint64{opened.Headers.NextHeight(), opened.Index.NextHeight()} {
				require.EqualValues(t, fixtureBlockCount, nextHeight)
			}
			headers, err := opened.Headers.ReadHeaders(0, fixtureBlockCount-1)
			require.NoError(t, err)
			for _, header := range headers {
				var block ledger.Block
				require.NoError(t, opened.Chain.ReadBlock(header.Height, &block))
				require.Equal(t, header, block.Header(header.SourceID))
			}
			require.NoError(t, opened.Build(t.Context(), sourcetest.IgnoreProgress))
			require.Equal(t, opened.Headers.NextHeight()-1, opened.GetCheckpoint().Height)
			require.Equal(t, opened.Headers.NextHeight(), opened.Groups.NextHeight(), "the tables of format 1 are built again")
		})
	}
}

func TestBlocksOfUnknownOriginAreConfirmedOnlyByAnEndpointOrAWholeImport(t *testing.T) {
	t.Parallel()
	blocks, followed, imported := sourcetest.GenerateBlocks(t, fixtureBlockCount), copySourceFixture(t, "followed"), copySourceFixture(t, "imported")
	require.Contains(t, requestHeadConfirmation(t, followed), "confirms no head")
	require.Empty(t, requestHeadConfirmation(t, followed, "--rpc-url", sourcetest.NewEndpoint(t, blocks).URL))
	importBlocks(t, imported, blocks[1:])
	require.Contains(t, requestHeadConfirmation(t, imported), "confirms no head")
	importBlocks(t, imported, blocks)
	require.Empty(t, requestHeadConfirmation(t, imported))
}
