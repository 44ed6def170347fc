package source_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// newFork returns a chain of blockCount blocks that differs from sourcetest.NewChain from height 3 on.
func newFork(blockCount int) sourcetest.Chain {
	fork := sourcetest.NewChain(3)
	for range blockCount - 3 {
		fork.AddBlock(ledger.Event{})
	}
	return fork
}

// openAttestor returns an attestor with the keys and all headers of chain.
func openAttestor(t *testing.T, directory string, identity ledger.Source, chain sourcetest.Chain) *source.StandaloneAttestor {
	opened, err := source.OpenAttestor(directory, identity, chain.Keys, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.Headers.ExtendLog(t.Context(), chain, chain.Head()+1, func() {}))
	return opened
}

func openWithConfig(t *testing.T, config source.Config, chain sourcetest.Chain) *source.Source {
	config.Logger, config.OpenChain = slog.New(slog.DiscardHandler), func(ledger.Source, uint64) (source.Chain, error) { return chain, nil }
	opened, err := source.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func TestUnattestedBlocksAreNotIndexed(t *testing.T) {
	chain := sourcetest.NewChain(3)
	built := sourcetest.Build(t, t.TempDir(), chain)
	built.SetAttestors(source.NewAttestorSet(2, 1, []ed25519.PublicKey{chain.Attestors.PublicKeys[0]}))
	chain.AddBlock()
	require.NoError(t, built.Build(t.Context(), sourcetest.IgnoreProgress))
	require.EqualValues(t, 4, built.Headers.NextHeight())
	require.EqualValues(t, 3, built.Index.NextHeight())
}

func TestIndexOfAForkIsDiscardedWhenTheHeadersAreReplaced(t *testing.T) {
	for name, headerCount := range map[string]int{"rolled back": 3, "copied from another source": 8} {
		t.Run(name, func(t *testing.T) {
			directory, copiedDirectory := t.TempDir(), t.TempDir()
			require.NoError(t, sourcetest.Build(t, directory, sourcetest.NewChain(3)).Close())
			sourcetest.CopyDirectory(t, copiedDirectory, directory)
			require.NoError(t, sourcetest.Build(t, copiedDirectory, sourcetest.NewChain(headerCount)).Close())
			require.NoError(t, sourcetest.Build(t, directory, newFork(6)).Close())

			sourcetest.CopyDirectory(t, filepath.Join(directory, "headers"), filepath.Join(copiedDirectory, "headers"))
			opened, err := sourcetest.Open(t, directory, sourcetest.NewChain(8))
			require.NoError(t, err)
			require.Zero(t, opened.Index.NextHeight())
		})
	}
}

func TestForkThatTheIndexCheckpointDoesNotCoverIsRebuilt(t *testing.T) {
	for name, hasCheckpoint := range map[string]bool{"no checkpoint": false, "checkpoint below the fork": true} {
		t.Run(name, func(t *testing.T) {
			directory, copiedDirectory, chain := t.TempDir(), t.TempDir(), sourcetest.NewChain(8)
			require.NoError(t, sourcetest.Build(t, directory, sourcetest.NewChain(3)).Close())
			checkpointPath := filepath.Join(directory, "index", "checkpoint.json")
			lowerCheckpoint, err := os.ReadFile(checkpointPath)
			require.NoError(t, err)
			sourcetest.CopyDirectory(t, copiedDirectory, directory)
			require.NoError(t, sourcetest.Build(t, copiedDirectory, chain).Close())
			require.NoError(t, sourcetest.Build(t, directory, newFork(5)).Close())

			require.NoError(t, os.RemoveAll(filepath.Join(copiedDirectory, "index")))
			sourcetest.CopyDirectory(t, filepath.Join(copiedDirectory, "index"), filepath.Join(directory, "index"))
			checkpointPath = filepath.Join(copiedDirectory, "index", "checkpoint.json")
			require.NoError(t, os.Remove(checkpointPath))
			if hasCheckpoint {
				require.NoError(t, os.WriteFile(checkpointPath, lowerCheckpoint, 0o644))
			}
			opened := sourcetest.Build(t, copiedDirectory, chain)
			require.NoError(t, opened.CheckAttested(7))
			_, err = opened.Index.Verify(t.Context(), opened.Headers.Source(), func(_ context.Context, from, through uint64, visit func(*ledger.Block) error) error {
				for height := from; height <= through; height++ {
					var block ledger.Block
					if err := cmp.Or(chain.ReadBlock(height, &block), visit(&block)); err != nil {
						return err
					}
				}
				return nil
			}, nil)
			require.NoError(t, err)
		})
	}
}

func TestIndexOfRetiredAttestorsIsDiscardedIfTheCurrentOnesSignAnotherChain(t *testing.T) {
	directory, chain, fork := t.TempDir(), sourcetest.NewChain(8), newFork(6)
	retired := sourcetest.Build(t, directory, fork)
	require.NoError(t, retired.Close())
	signer := openAttestor(t, t.TempDir(), retired.Headers.Source(), chain).Signer()
	opened := openWithConfig(t, source.Config{DataDirectory: directory, RemoteSigners: []attestor.Signer{signer}}, fork)
	opened.SetAttestors(source.NewAttestorSet(2, 0, chain.Attestors.PublicKeys))
	require.NoError(t, opened.Build(t.Context(), sourcetest.IgnoreProgress))
	require.Zero(t, opened.Index.NextHeight())
}

func TestAttestorThatSignedAnotherChainIsStalledAndNotReady(t *testing.T) {
	directory, chain := t.TempDir(), sourcetest.NewChain(8)
	opened := openAttestor(t, directory, chain.Source, newFork(6))
	_, err := opened.Signer().SignCheckpoint(t.Context(), 1, 5)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "headers")))

	opened = openAttestor(t, directory, chain.Source, chain)
	require.ErrorContains(t, opened.CheckReady(), "conflicts with the checkpoint signed at height 5")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pollCount := 0
	opened.Run(ctx, func(context.Context, *headerlog.Log) (bool, error) {
		if pollCount++; pollCount == 2 {
			cancel()
		}
		return false, nil
	}, pollInterval)
	require.Contains(t, opened.GetStallReason(), "this attestor signs nothing")
}

func TestRestartedSourceOfARegistryAttestsNoNewBlockBeforeItKnowsTheCurrentAttestors(t *testing.T) {
	directory, chain := t.TempDir(), sourcetest.NewChain(3)
	require.NoError(t, sourcetest.Build(t, directory, chain).Close())
	chain.AddBlock()
	opened := openWithConfig(t, source.Config{DataDirectory: directory, HasRegistry: true}, chain)
	require.NoError(t, opened.Build(t.Context(), sourcetest.IgnoreProgress))
	require.EqualValues(t, 2, opened.GetCheckpoint().Height)
	opened.SetAttestors(opened.GetAttestors())
	require.NoError(t, opened.Build(t.Context(), sourcetest.IgnoreProgress))
	require.EqualValues(t, 3, opened.GetCheckpoint().Height)
}
