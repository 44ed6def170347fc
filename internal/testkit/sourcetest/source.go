// Package sourcetest provides sources, real EVM blocks and a JSON-RPC endpoint for tests.
package sourcetest

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

// Chain makes a ledgertest.Chain with at least one block a source.Chain.
type Chain struct{ *ledgertest.Chain }

// NewChain returns a chain of blockCount empty blocks from height 0.
func NewChain(blockCount int) Chain {
	chain := Chain{ledgertest.NewChain(0)}
	for range blockCount {
		chain.AddBlock()
	}
	return chain
}

// Sync implements source.Chain.
func (c Chain) Sync(context.Context) (uint64, bool, error) { return c.Head() + 1, false, nil }

// Open opens, or creates at height 0, the source of chain in dataDirectory, and closes it when the test ends.
func Open(t testing.TB, dataDirectory string, chain source.Chain) (*source.Source, error) {
	t.Helper()
	if _, err := source.Init(dataDirectory, source.InitOptions{}); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	opened, err := source.Open(t.Context(), source.Config{
		DataDirectory: dataDirectory,
		OpenChain:     func(ledger.Source, uint64) (source.Chain, error) { return chain, nil },
		Logger:        slog.New(slog.DiscardHandler),
	})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
	}
	return opened, err
}

// Build is Open followed by a build up to the head of chain.
func Build(t testing.TB, dataDirectory string, chain source.Chain) *source.Source {
	t.Helper()
	opened, err := Open(t, dataDirectory, chain)
	require.NoError(t, err)
	require.NoError(t, opened.Build(t.Context(), IgnoreProgress))
	return opened
}

// IgnoreProgress is an onProgress argument.
func IgnoreProgress(index.Progress) {}

// BuildLog returns a temporary log of the headers of chain below nextHeight.
func BuildLog(t testing.TB, chain Chain, nextHeight uint64) *headerlog.Log {
	t.Helper()
	log, err := headerlog.Open(t.TempDir(), chain.Source)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Extend(t.Context(), chain, nextHeight, func() {}))
	return log
}

// CopyDirectory copies a source's data directory with the modes of its key files.
func CopyDirectory(t testing.TB, destination, origin string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "cp", "-a", origin+"/.", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
