package relay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// commitChain returns a registry that has committed chain, and another directory of its source that has no blocks.
func commitChain(t *testing.T, chain sourcetest.Chain) (_ *recordingRegistry, copiedDirectory string) {
	directory, copiedDirectory := t.TempDir(), t.TempDir()
	_, err := source.Init(directory, source.InitOptions{})
	require.NoError(t, err)
	sourcetest.CopyDirectory(t, copiedDirectory, directory)
	return newRegistry(sourcetest.Build(t, directory, chain)), copiedDirectory
}

// newLongFork returns 10 blocks that differ from sourcetest.NewChain from height 3 on.
func newLongFork() sourcetest.Chain {
	fork := sourcetest.NewChain(3)
	for range 7 {
		fork.AddBlock(ledger.Event{})
	}
	return fork
}

// requireServed checks whether origin serves the block at height, and whether its index counts in that block.
func requireServed(t *testing.T, origin *source.Source, height uint64, isExpected bool) {
	t.Helper()
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.NoSlot}})
	require.NoError(t, err)
	_, err = index.CountScope(t.Context(), origin.Index, claim.Scope{SourceID: origin.Headers.Source().ID, ThroughHeight: height, Filter: filter})
	require.Equal(t, isExpected, err == nil, "count: %v", err)
	require.Equal(t, isExpected, origin.CheckAttested(height) == nil)
}

func TestSourceWithoutAttestorsServesOnlyCommittedBlocks(t *testing.T) {
	for isCommitted, chain := range map[bool]sourcetest.Chain{true: sourcetest.NewChain(10), false: newLongFork()} {
		registry, directory := commitChain(t, sourcetest.NewChain(6))
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "attestors")))
		origin := sourcetest.Build(t, directory, chain)
		require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
		require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
		requireServed(t, origin, 5, isCommitted)
		requireServed(t, origin, 6, false)
	}
}

func TestSourceIndexWithoutACheckpointCountsOnlyInCommittedBlocks(t *testing.T) {
	for isPrefix, committedCount := range map[bool]int{true: 3, false: 6} {
		registry, directory := commitChain(t, sourcetest.NewChain(committedCount))
		require.NoError(t, sourcetest.Build(t, directory, newLongFork()).Close())
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "attestors")))
		require.NoError(t, os.Remove(filepath.Join(directory, "index", "checkpoint.json")))
		origin, err := sourcetest.Open(t, directory, newLongFork())
		require.NoError(t, err)
		requireServed(t, origin, 3, false)

		require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
		require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
		requireServed(t, origin, 2, isPrefix)
		requireServed(t, origin, 3, false)
	}
}

func TestSourceOfAnAttestedForkServesNoBlock(t *testing.T) {
	registry, directory := commitChain(t, sourcetest.NewChain(6))
	origin := sourcetest.Build(t, directory, newLongFork())
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	requireServed(t, origin, 3, false)
}

func TestLaggingSourceServesItsCommittedBlocksAfterARotation(t *testing.T) {
	for name, test := range map[string]struct {
		editResponse func(*bcrv1.GetCheckpointResponse)
		isServed     bool
	}{
		"committed": {func(*bcrv1.GetCheckpointResponse) {}, true},
		"revoked":   {func(response *bcrv1.GetCheckpointResponse) { response.Revoked = true }, false},
		"another chain": {func(response *bcrv1.GetCheckpointResponse) {
			response.Checkpoint.Checkpoint.HeadersRoot = common.Hash{1}.Hex()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			registry, directory := commitChain(t, sourcetest.NewChain(6))
			origin := sourcetest.Build(t, directory, sourcetest.NewChain(3))
			rotated := origin.GetAttestors()
			rotated.Epoch++
			registry.state.Source = origin.Headers.Source().ToProto(rotated)
			require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
			requireServed(t, origin, 2, false)

			registry.earlier = &bcrv1.GetCheckpointResponse{Checkpoint: origin.GetCheckpoint().ToProto()}
			test.editResponse(registry.earlier)
			require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
			requireServed(t, origin, 2, test.isServed)
		})
	}
}
