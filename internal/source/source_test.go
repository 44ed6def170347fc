package source_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestInitCreatesFiveOfSevenAttestorsOnce(t *testing.T) {
	directory := t.TempDir()
	created, err := source.Init(directory, source.InitOptions{FirstHeight: 9})
	require.NoError(t, err)
	require.Equal(t, 5, created.Attestors.Threshold)
	require.Len(t, created.Attestors.PublicKeys, 7)

	_, err = source.Init(directory, source.InitOptions{})
	require.ErrorIs(t, err, fs.ErrExist)
	loaded, err := source.LoadDescriptor(filepath.Join(directory, source.DescriptorFile))
	require.NoError(t, err)
	require.Equal(t, created, loaded)
}

func TestInitWithExternalKeysStoresNoPrivateKey(t *testing.T) {
	directory, publicKeys := t.TempDir(), []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}
	created, err := source.Init(directory, source.InitOptions{ExternalKeys: publicKeys})
	require.NoError(t, err)
	require.Equal(t, publicKeys, created.Attestors.PublicKeys)
	require.NoFileExists(t, filepath.Join(directory, "attestors", "attestor-1.key"))
}

func TestInitSucceedsAfterInvalidThreshold(t *testing.T) {
	directory := t.TempDir()
	_, err := source.Init(directory, source.InitOptions{Threshold: 8})
	require.ErrorContains(t, err, "threshold is 8")
	_, err = source.Init(directory, source.InitOptions{})
	require.NoError(t, err)
}

func TestInitCreatesNothingWhileTheDescriptorCannotBeLookedUp(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink(source.DescriptorFile, filepath.Join(directory, source.DescriptorFile)))
	require.ErrorIs(t, source.EnsureInitialized(directory, source.InitOptions{}), syscall.ELOOP)
	require.NoDirExists(t, filepath.Join(directory, "attestors"))
}

func TestOpenFailsWhileTheKeysCannotBeListed(t *testing.T) {
	directory := t.TempDir()
	_, err := source.Init(directory, source.InitOptions{})
	require.NoError(t, err)
	keyDirectory := filepath.Join(directory, "attestors")
	require.NoError(t, errors.Join(os.RemoveAll(keyDirectory), os.Symlink(keyDirectory, keyDirectory)))
	_, err = sourcetest.Open(t, directory, sourcetest.NewChain(3))
	require.ErrorIs(t, err, syscall.ELOOP)
}

func TestOpenExcludesSecondUser(t *testing.T) {
	directory, chain := t.TempDir(), sourcetest.NewChain(1)
	sourcetest.Build(t, directory, chain)
	_, err := sourcetest.Open(t, directory, chain)
	require.ErrorContains(t, err, "in use by another process")
}

func TestOpenRejectsChainThatDiffersFromHeaders(t *testing.T) {
	directory, other := t.TempDir(), sourcetest.NewChain(2)
	require.NoError(t, sourcetest.Build(t, directory, sourcetest.NewChain(3)).Close())
	other.AddBlock(ledger.Event{})
	_, err := sourcetest.Open(t, directory, other)
	require.ErrorContains(t, err, "block 2 differs from its stored header")
}

func TestBuildRecreatesDeletedDerivedData(t *testing.T) {
	directory, chain := t.TempDir(), sourcetest.NewChain(100)
	built := sourcetest.Build(t, directory, chain)
	expected := built.GetCheckpoint()
	require.NoError(t, built.GetAttestors().VerifyCheckpoint(built.Headers.Source().ID, *expected))
	require.EqualValues(t, 99, expected.Height)
	for _, name := range []string{"headers", "index", "groups"} {
		require.NoError(t, built.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
		built = sourcetest.Build(t, directory, chain)
		require.Equal(t, expected, built.GetCheckpoint())
		require.EqualValues(t, 100, built.Index.NextHeight())
		require.EqualValues(t, 100, built.Groups.NextHeight())
	}
}

// unstableChain drops the events of each block after its first read.
type unstableChain struct {
	sourcetest.Chain
	readHeights sync.Map
}

func (c *unstableChain) ReadBlock(height uint64, block *ledger.Block) error {
	err := c.Chain.ReadBlock(height, block)
	if _, wasRead := c.readHeights.LoadOrStore(height, true); wasRead {
		block.Events = nil
	}
	return err
}

func TestBuildDoesNotIndexBlockThatDiffersFromItsHeader(t *testing.T) {
	chain := &unstableChain{Chain: sourcetest.NewChain(50)}
	chain.AddBlock(ledger.Event{})
	opened, err := sourcetest.Open(t, t.TempDir(), chain)
	require.NoError(t, err)
	require.ErrorContains(t, opened.Build(t.Context(), sourcetest.IgnoreProgress), "block 50 differs")
	require.Error(t, opened.CheckReady())
}

// failingChain reports an error with each Sync while isFailing is set.
type failingChain struct {
	sourcetest.Chain
	isFailing atomic.Bool
}

func (c *failingChain) Sync(ctx context.Context) (uint64, bool, error) {
	nextHeight, isBehind, err := c.Chain.Sync(ctx)
	if c.isFailing.Load() {
		err = errors.New("block 3 is missing")
	}
	return nextHeight, isBehind, err
}

func TestRunAttestsUpToFailureAndResumes(t *testing.T) {
	chain := &failingChain{Chain: sourcetest.NewChain(3)}
	chain.isFailing.Store(true)
	opened, err := sourcetest.Open(t, t.TempDir(), chain)
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { opened.Run(t.Context(), pollInterval, sourcetest.IgnoreProgress) })
	t.Cleanup(running.Wait)

	require.Eventually(t, func() bool { return opened.GetStallReason() == "block 3 is missing" }, testTimeout, pollInterval)
	require.EqualValues(t, 2, opened.GetCheckpoint().Height)
	chain.AddBlock()
	chain.isFailing.Store(false)
	require.Eventually(t, func() bool { return opened.GetStallReason() == "" && opened.GetCheckpoint().Height == 3 }, testTimeout, pollInterval)
}

func TestCheckFreeDiskRefusesOversizedChain(t *testing.T) {
	require.ErrorContains(t, source.CheckFreeDisk(1<<40, 1<<50, source.Config{DataDirectory: t.TempDir()}), "free disk")
}

func TestStopDuringAnIndexBuildIsNotAStall(t *testing.T) {
	chain := sourcetest.NewChain(100)
	opened, err := sourcetest.Open(t, t.TempDir(), chain)
	require.NoError(t, err)
	require.NoError(t, opened.Headers.ExtendLog(t.Context(), chain, chain.Head()+1, func() {}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	opened.Run(ctx, pollInterval, sourcetest.IgnoreProgress)
	require.Empty(t, opened.GetStallReason())
}

func TestAttestorIsReadyOnlyWithAHeaderAndWithoutAStall(t *testing.T) {
	chain := sourcetest.NewChain(1)
	opened, err := source.OpenAttestor(t.TempDir(), chain.Source, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer opened.Close()
	require.Error(t, opened.CheckReady())
	require.NoError(t, opened.Headers.Append([]ledger.Header{chain.Header(0)}))
	require.NoError(t, opened.CheckReady())

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	opened.Run(ctx, func(context.Context, *headerlog.Log) (bool, error) {
		if opened.GetStallReason() != "" {
			cancel()
		}
		return false, errors.New("the endpoint is down")
	}, pollInterval)
	require.ErrorContains(t, opened.CheckReady(), "the endpoint is down")
}

func TestAttestorDoesNotReachTheHeadOfAChainThatDiffersFromItsHeaders(t *testing.T) {
	other := sourcetest.NewChain(2)
	other.AddBlock(ledger.Event{})
	_, err := source.FollowChain(other)(t.Context(), sourcetest.BuildLog(t, sourcetest.NewChain(3), 3))
	require.ErrorContains(t, err, "block 2 differs from its stored header")
}
