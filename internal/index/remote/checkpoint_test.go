package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
)

// newForkedChains returns two chains that differ only in the subject of the event of block 170: 0 in chain, and 1 in fork.
func newForkedChains() (chain, fork *ledgertest.Chain) {
	chain, fork = newChain(), newChain()
	chain.AddBlock(ledgertest.NewEvent(testTerm, *getSubject(0)))
	fork.AddBlock(ledgertest.NewEvent(testTerm, *getSubject(1)))
	return chain, fork
}

func requireEventOfBlock170(t *testing.T, chain *ledgertest.Chain, reader *index.Reader) {
	_, err := reader.GetCoverage(t.Context()) // It lists the directory again.
	require.NoError(t, err)
	scope := newScope(t, chain, 0)
	scope.FromHeight, scope.ThroughHeight = 170, 170
	count, err := index.CountScope(t.Context(), reader, scope)
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}

func TestIndexTakesNoCheckpointOfAnotherChainInTheSameEpoch(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	require.NoError(t, buildIndex(t, chain, directory, index.Shard{}).Close())
	writer := openWriter(t, chain, directory, index.Shard{})
	fork.AddBlock()
	require.ErrorContains(t, catchUp(t, &fakeSource{chain: fork}, writer), "is of another chain")
	require.EqualValues(t, 171, writer.NextHeight())
}

func TestIndexOfRetiredAttestorsIsRebuiltOnTheChainOfTheirSuccessors(t *testing.T) {
	for _, addedCount := range []int{0, 5} {
		chain, fork := newForkedChains()
		writer := buildIndex(t, fork, t.TempDir(), index.Shard{})
		chain.Attestors.Epoch = 2
		for range addedCount {
			chain.AddBlock()
		}
		require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
		requireEventOfBlock170(t, chain, writer.Reader)
	}
}

func TestRestartedIndexRefusesAnEpochThatItHasSeenRetired(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	writer := buildIndex(t, chain, directory, index.Shard{})
	chain.Attestors.Epoch = 2
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
	require.NoError(t, writer.Close())
	_, fork := newForkedChains()
	require.ErrorContains(t, catchUp(t, &fakeSource{chain: fork}, openWriter(t, chain, directory, index.Shard{})), "the earlier epoch 1")
}

func TestDownloadReplacesASegmentOfTheSameHeightsFromAnotherChain(t *testing.T) {
	chain, fork := newForkedChains()
	directory := t.TempDir()
	require.NoError(t, buildIndex(t, fork, directory, index.Shard{}).Close())
	reader, err := index.OpenReader(t.Context(), directory)
	require.NoError(t, err)
	defer reader.Close()
	_, peer := serveIndex(t, buildIndex(t, chain, t.TempDir(), index.Shard{}))
	_, err = index.Download(t.Context(), directory, peer, nil)
	require.NoError(t, err)
	requireEventOfBlock170(t, chain, reader)
	chain.AddBlock()
	require.EqualValues(t, 172, buildIndex(t, chain, directory, index.Shard{}).NextHeight())
}

func TestIndexFollowsARegistryThatIsRestoredToAnEarlierEpoch(t *testing.T) {
	chain, fork := newForkedChains()
	for _, indexed := range []*ledgertest.Chain{newChain(), fork} {
		indexed.Attestors.Epoch = 2
		source := &fakeSource{chain: chain}
		follower := &Follower{Upstream: newUpstream(source), Writer: buildIndex(t, indexed, t.TempDir(), index.Shard{})}
		follower.Upstream.HasRegistry = true
		require.NoError(t, extendIndexes(t.Context(), client.Source{SourceServiceClient: source}, follower))
		requireEventOfBlock170(t, chain, follower.Writer.Reader)
		coverage, err := follower.Writer.GetCoverage(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, coverage.AttestorEpoch)
	}
}
