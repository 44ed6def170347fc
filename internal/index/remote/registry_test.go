package remote

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newRegistryUpstream has a registry with the attestors of the source's chain, which it has committed through committedHeight.
func newRegistryUpstream(source *fakeSource, registryEpoch, committedHeight uint64) *Upstream {
	chain, upstream := source.chain, newUpstream(source)
	upstream.GetRegistry = func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
		return &bcrv1.GetRegistryResponse{
			RegistryEpoch: registryEpoch, Source: chain.Source.ToProto(chain.Attestors), Checkpoint: chain.SignCheckpoint(committedHeight).Checkpoint.ToProto(),
		}, nil
	}
	return upstream
}

func compareWithRegistry(t *testing.T, writer *index.Writer, chain *ledgertest.Chain, committedHeight uint64) {
	require.NoError(t, newRegistryUpstream(&fakeSource{chain: chain}, 1, committedHeight).CompareWithRegistry(t.Context(), writer))
}

// countThrough returns the error of a count through height by another reader of directory.
func countThrough(t *testing.T, directory string, height uint64) error {
	reader := index.NewReader(directory)
	defer reader.Close()
	scope := newScope(t, ledgertest.NewChain(100), 0)
	scope.ThroughHeight = height
	_, err := index.CountScope(t.Context(), reader, scope)
	return err
}

func TestLongerForkOfRetiredAttestorsIsSuspendedUntilItIsReplaced(t *testing.T) {
	chain, fork := newForkedChains()
	fork.AddBlock()
	directory := t.TempDir()
	writer := buildIndex(t, fork, directory, index.Shard{})
	chain.Attestors.Epoch, fork.Attestors.Epoch = 2, 2
	compareWithRegistry(t, writer, fork, 169)
	require.NoError(t, countThrough(t, directory, 169))
	require.ErrorContains(t, countThrough(t, directory, 170), "suspended from height 170")

	compareWithRegistry(t, writer, chain, 170)
	require.ErrorContains(t, countThrough(t, directory, 170), "retired attestors")
	_, peer := serveIndex(t, writer)
	_, err := index.Download(t.Context(), t.TempDir(), peer, nil)
	require.ErrorContains(t, err, "suspended")

	chain.AddBlock()
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
	requireEventOfBlock170(t, chain, writer.Reader)
}

func TestForkIsSuspendedWhenOtherAttestorsReuseItsEpoch(t *testing.T) {
	for addedCount := range 2 {
		chain, fork := newForkedChains()
		for range addedCount {
			fork.AddBlock()
		}
		directory := t.TempDir()
		require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
		chain.Attestors.PublicKeys = chain.Attestors.PublicKeys[:chain.Attestors.Threshold]
		compareWithRegistry(t, openWriter(t, chain, directory, index.Shard{}), chain, 170)
		require.ErrorContains(t, countThrough(t, directory, 170), "suspended")
	}
}

func TestMissingProofNeitherSuspendsNorResumesAnIndexOfTheCurrentAttestors(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	writer := buildIndex(t, fork, directory, index.Shard{})
	compareWithRegistry(t, writer, newChain(), 169)
	require.NoError(t, countThrough(t, directory, 170))
	compareWithRegistry(t, writer, chain, 170)
	compareWithRegistry(t, writer, newChain(), 169)
	require.ErrorContains(t, countThrough(t, directory, 170), "another chain")
	compareWithRegistry(t, writer, fork, 170)
	require.NoError(t, countThrough(t, directory, 170))
}

func TestIndexWithoutACheckpointIsVerifiedOnlyAfterARotation(t *testing.T) {
	for name, test := range map[string]struct {
		epoch  uint64
		isFork bool
	}{"no rotation": {1, false}, "rotation": {2, false}, "rotation and fork": {2, true}} {
		t.Run(name, func(t *testing.T) {
			chain, indexed := newForkedChains()
			if !test.isFork {
				indexed = chain
			}
			directory := t.TempDir()
			require.NoError(t, buildIndex(t, indexed, directory, index.Shard{}).Close())
			require.NoError(t, os.Remove(filepath.Join(directory, "checkpoint.json")))
			chain.Attestors.Epoch = test.epoch
			writer, source := openWriter(t, chain, directory, index.Shard{}), &fakeSource{chain: chain}
			compareWithRegistry(t, writer, chain, 170)
			require.Equal(t, test.epoch == 1, countThrough(t, directory, 170) == nil)
			follower := &Follower{Upstream: newRegistryUpstream(source, 1, 170), Writer: writer}
			require.NoError(t, extendIndexes(t.Context(), client.Source{SourceServiceClient: source}, follower))
			requireEventOfBlock170(t, chain, writer.Reader)
			require.Equal(t, test.epoch == 1, source.refusalCount.Load() == 0, "each GetBlocks call decrements refusalCount")
		})
	}
}

func TestForkWithoutACheckpointIsReplacedIfItsEpochMayBeReused(t *testing.T) {
	for name, hasRegistry := range map[string]bool{"restored registry": true, "no registry": false} {
		t.Run(name, func(t *testing.T) {
			chain, fork := newForkedChains()
			directory := t.TempDir()
			require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
			require.NoError(t, os.Remove(filepath.Join(directory, "checkpoint.json")))
			chain.Attestors.PublicKeys = chain.Attestors.PublicKeys[:chain.Attestors.Threshold]
			source := &fakeSource{chain: chain}
			follower := &Follower{Upstream: newUpstream(source), Writer: openWriter(t, chain, directory, index.Shard{})}
			if hasRegistry {
				follower.Upstream = newRegistryUpstream(source, 2, 170)
				require.NoError(t, follower.Upstream.CompareWithRegistry(t.Context(), follower.Writer))
				require.ErrorContains(t, countThrough(t, directory, 170), "suspended")
			}
			require.NoError(t, extendIndexes(t.Context(), client.Source{SourceServiceClient: source}, follower))
			requireEventOfBlock170(t, chain, follower.Writer.Reader)
		})
	}
}

func TestAllCountsOfABatchNameTheCheckpointOfTheirBlocks(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	writer := buildIndex(t, fork, directory, index.Shard{})
	reader, err := index.OpenReader(t.Context(), directory)
	require.NoError(t, err)
	defer reader.Close()
	chain.Attestors.Epoch = 2
	chain.AddBlock()
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))

	// Only the second scope is outside the fork that reader has mapped.
	scopes, results := []claim.Scope{newScope(t, chain, 0), newScope(t, chain, 0)}, make([]index.CountResult, 2)
	scopes[0].ThroughHeight, scopes[1].ThroughHeight = 170, 171
	reader.CountEvents(t.Context(), scopes, results)
	for _, result := range results {
		require.EqualValues(t, 11, result.Count)
		require.Equal(t, writer.GetCheckpoint(), result.Checkpoint)
	}
}

// hideFile makes every system call on path fail with ELOOP, until restore is called.
func hideFile(t *testing.T, path string) (restore func()) {
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(path, hiddenPath))
	require.NoError(t, os.Symlink(path, path))
	return func() { require.NoError(t, os.Rename(hiddenPath, path)) }
}

func TestForkWhoseSegmentsAreUnreadableIsNotTakenForAnEmptyIndex(t *testing.T) {
	for _, hasCheckpoint := range []bool{true, false} {
		chain, fork := newForkedChains()
		directory := t.TempDir()
		require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
		if !hasCheckpoint {
			require.NoError(t, os.Remove(filepath.Join(directory, "checkpoint.json")))
		}
		writer := openWriter(t, chain, directory, index.Shard{})
		coverage, err := writer.GetCoverage(t.Context())
		require.NoError(t, err)
		require.Len(t, coverage.Segments, 1)
		restore := hideFile(t, filepath.Join(directory, coverage.Segments[0].Name))
		blocks, err := newUpstream(&fakeSource{chain: chain}).FetchCheckpoint(t.Context())
		require.NoError(t, err)
		require.Error(t, blocks.bindCheckpoint(t.Context(), writer, nil))
		restore()
		require.NotEqual(t, &blocks.Checkpoint, writer.GetCheckpoint())
	}
}

func TestUnreadableSuspensionEndsOnlyWithAProof(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	writer := buildIndex(t, fork, directory, index.Shard{})
	compareWithRegistry(t, writer, chain, 170)
	restore := hideFile(t, filepath.Join(directory, "suspension.json"))
	_, err := writer.GetCoverage(t.Context()) // It reads the suspension again.
	require.NoError(t, err)
	compareWithRegistry(t, writer, newChain(), 169)
	require.ErrorContains(t, countThrough(t, directory, 170), "suspended")
	restore()
	compareWithRegistry(t, writer, fork, 170)
	require.NoError(t, countThrough(t, directory, 170))
}

func TestFirstCheckpointIsNotStoredUntilTheSuspensionHasEnded(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	checkpointPath := filepath.Join(directory, "checkpoint.json")
	require.NoError(t, buildIndex(t, chain, directory, index.Shard{}).Close())
	require.NoError(t, os.Remove(checkpointPath))
	writer := openWriter(t, chain, directory, index.Shard{})
	// The failure to store the checkpoint leaves the files of a crash at that step.
	require.NoError(t, os.MkdirAll(filepath.Join(checkpointPath, "entry"), 0o755))
	require.Error(t, catchUp(t, &fakeSource{chain: chain}, writer))
	require.NoFileExists(t, filepath.Join(directory, "suspension.json"))

	require.NoError(t, errors.Join(writer.Close(), os.RemoveAll(checkpointPath)))
	writer = openWriter(t, chain, directory, index.Shard{})
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
	require.NotNil(t, writer.GetCheckpoint())
	require.NoError(t, countThrough(t, directory, chain.Head()))
}

func TestLongerForkIsRebuiltAtOnceOnlyAfterAnUnfreeze(t *testing.T) {
	for _, unfreezeEpoch := range []uint64{0, 1, 2} {
		chain, fork := newForkedChains()
		fork.AddBlock()
		writer, source := buildIndex(t, fork, t.TempDir(), index.Shard{}), &fakeSource{chain: chain}
		chain.Attestors.Epoch = 2
		follower := &Follower{Upstream: newUpstream(source), Writer: writer}
		follower.Upstream.GetRegistry = func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
			return &bcrv1.GetRegistryResponse{UnfreezeEpoch: unfreezeEpoch}, nil
		}
		err := extendIndexes(t.Context(), client.Source{SourceServiceClient: source}, follower)
		if unfreezeEpoch < chain.Attestors.Epoch { // After a rotation, the source may only be behind the index.
			require.ErrorContains(t, err, "the source is behind")
			require.EqualValues(t, 172, writer.NextHeight())
			continue
		}
		require.NoError(t, err)
		requireEventOfBlock170(t, chain, writer.Reader)
	}
}
