package remote

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// requireCountOfFork checks that a reader of directory answers with a count that lacks the event of chain at height 170.
func requireCountOfFork(t *testing.T, chain *ledgertest.Chain, directory string) {
	reader := index.NewReader(directory)
	defer reader.Close()
	scope := newScope(t, chain, 0)
	scope.FromHeight, scope.ThroughHeight = 170, 170
	count, err := index.CountScope(t.Context(), reader, scope)
	require.NoError(t, err)
	require.Zero(t, count)
}

// Expected to fail: a reader does not count in a fork of retired attestors, even while no writer compares it with the registry.
func TestKnownIssueForkedIndexStaysInServiceUntilItsWriterCompares(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
	chain.Attestors.Epoch = 2
	requireCountOfFork(t, chain, directory)

	writer, upstream := openWriter(t, chain, directory, index.Shard{}), newUpstream(&fakeSource{chain: chain})
	upstream.GetRegistry = func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
		return nil, apierror.New(apierror.Unavailable, "connection refused")
	}
	require.ErrorContains(t, upstream.CompareWithRegistry(t.Context(), writer), "connection refused")
	requireCountOfFork(t, chain, directory)

	compareWithRegistry(t, writer, chain, 170)
	require.ErrorContains(t, countThrough(t, directory, 170), "suspended")
}

// Expected to fail: an index without checkpoint.json is verified if other attestors have reused its epoch after a restore.
func TestKnownIssueForkedIndexWithoutCheckpointIsAdoptedInReusedEpoch(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
	require.NoError(t, os.Remove(filepath.Join(directory, "checkpoint.json")))
	chain.Attestors.PublicKeys = chain.Attestors.PublicKeys[:chain.Attestors.Threshold]

	writer := openWriter(t, chain, directory, index.Shard{})
	compareWithRegistry(t, writer, chain, 170)
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
	compareWithRegistry(t, writer, chain, 170)
	require.NotNil(t, writer.GetCheckpoint())
	requireCountOfFork(t, chain, directory)
}
