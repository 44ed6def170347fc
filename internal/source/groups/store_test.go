package groups_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// countingChain counts the reads of whole blocks.
type countingChain struct {
	*simulated.Chain
	readCount atomic.Int64
	// isSizeUnknown selects the large groups.
	isSizeUnknown bool
}

func (c *countingChain) EstimateSize() (blockCount, eventCount uint64) {
	if c.isSizeUnknown {
		return 0, 0
	}
	return c.Chain.EstimateSize()
}

func (c *countingChain) ReadBlock(height uint64, block *ledger.Block) error {
	c.readCount.Add(1)
	return c.Chain.ReadBlock(height, block)
}

func (c *countingChain) Sync(context.Context) (uint64, bool, error) {
	return c.Config().BlockCount, false, nil
}

type fixture struct {
	*source.Source
	chain     *countingChain
	directory string
}

func newChain(t *testing.T, blockCount uint64, eventsPerBlock float64, extraEvents ...simulated.ExtraEvent) *simulated.Chain {
	config, err := simulated.GetPreset("small")
	require.NoError(t, err)
	config.BlockCount, config.EventsPerBlock = blockCount, eventsPerBlock
	chain, err := simulated.New(config, extraEvents)
	require.NoError(t, err)
	return chain
}

func newFixture(t *testing.T, blockCount uint64, eventsPerBlock float64) *fixture {
	chain, directory := &countingChain{Chain: newChain(t, blockCount, eventsPerBlock)}, t.TempDir()
	return &fixture{sourcetest.Build(t, directory, chain), chain, directory}
}

// request is a query with its blocks, and with its result as whole blocks give it.
type request struct {
	query    *groups.Query
	blocks   []index.HeightCount
	expected memberproof.Builder
}

func (f *fixture) newRequest(t *testing.T, subject *common.Address) *request {
	filter, err := claim.NewFilter([]claim.Term{
		{Contract: f.chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1},
		{Contract: f.chain.Token(2), Topic0: simulated.TransferTopic, Slot: claim.Topic2},
	})
	require.NoError(t, err)
	scope := claim.Scope{ThroughHeight: f.Headers.NextHeight() - 1, Subject: subject, Filter: filter}
	result := &request{query: groups.NewQuery(scope)}
	var block ledger.Block
	for height := range f.Headers.NextHeight() {
		require.NoError(t, f.chain.ReadBlock(height, &block))
		var logIndexes []uint32
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				logIndexes = append(logIndexes, uint32(i))
			}
		}
		if result.expected.AddBlock(&block, logIndexes); len(logIndexes) > 0 {
			result.blocks = append(result.blocks, index.HeightCount{Height: height, Count: uint32(len(logIndexes))})
		}
	}
	require.NotEmpty(t, result.blocks)
	return result
}

func (f *fixture) requireExpectedProof(t *testing.T, request *request) {
	var actual memberproof.Builder
	require.NoError(t, f.Groups.ProveMembers(&actual, request.query, request.blocks))
	require.Equal(t, []byte(request.expected.ProvenMembers()), []byte(actual.ProvenMembers()))
	require.Equal(t, request.expected.MembersRoot(), actual.MembersRoot())
}

func (f *fixture) reopenSource(t *testing.T) {
	require.NoError(t, f.Close())
	var err error
	f.Source, err = sourcetest.Open(t, f.directory, f.chain)
	require.NoError(t, err)
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, "groups", name) }

func (f *fixture) requireProofsFromTables(t *testing.T) {
	for _, subject := range []*common.Address{nil, new(f.chain.Wallet(0)), new(f.chain.Wallet(50))} {
		request := f.newRequest(t, subject)
		f.chain.readCount.Store(0)
		f.requireExpectedProof(t, request)
		require.Zero(t, f.chain.readCount.Load())
	}
}

func (f *fixture) getDataSize(t *testing.T) int64 {
	info, err := os.Stat(f.getPath("data"))
	require.NoError(t, err)
	return info.Size()
}

func TestProofsReadNoWholeBlock(t *testing.T) {
	f := newFixture(t, 2000, 75)
	f.requireProofsFromTables(t)
	smallGroupBytes := f.getDataSize(t)
	require.InEpsilon(t, groups.EstimateBytes(2000, 2000*75), smallGroupBytes, 0.1)

	f.chain.isSizeUnknown = true
	f.reopenSource(t) // A store keeps its group size.
	f.requireProofsFromTables(t)

	require.NoError(t, os.RemoveAll(f.getPath("")))
	f.reopenSource(t)
	require.NoError(t, f.Build(t.Context(), sourcetest.IgnoreProgress))
	f.requireProofsFromTables(t)
	require.Less(t, f.getDataSize(t), smallGroupBytes*2/3)
}

func TestGroupsAreTheSmallestThatFit(t *testing.T) {
	const blockCount, eventCount = 40e6, 3e9
	for shardCount, expectedSize := range map[uint64]treehash.GroupSize{1: 4, 4: 4, 8: 2, 16: 1, 64: 1} {
		require.Equal(t, expectedSize, groups.SelectGroupSize(blockCount/shardCount, eventCount/shardCount), "%d shards", shardCount)
	}
}

// The files of format 1 are a record log without format.json.
func TestTablesOfFormat1AreRebuilt(t *testing.T) {
	f := newFixture(t, 200, 75)
	require.NoError(t, os.Remove(f.getPath("format.json")))
	f.reopenSource(t)
	require.Zero(t, f.Groups.NextHeight())
	f.requireExpectedProof(t, f.newRequest(t, nil))
	require.NoError(t, f.Build(t.Context(), sourcetest.IgnoreProgress))
	f.requireProofsFromTables(t)
}

func TestTablesOfAnotherChainAreDiscarded(t *testing.T) {
	f, other := newFixture(t, 8, 75), newFixture(t, 8, 60)
	sourcetest.CopyDirectory(t, f.getPath(""), other.getPath(""))
	f.reopenSource(t)
	require.Zero(t, f.Groups.NextHeight())
}

func TestNoCorruptByteChangesAProof(t *testing.T) {
	f := newFixture(t, 8, 30)
	request := f.newRequest(t, new(f.chain.Wallet(0)))
	for _, name := range []string{"data", "offsets"} {
		original, err := os.ReadFile(f.getPath(name))
		require.NoError(t, err)
		file, err := os.OpenFile(f.getPath(name), os.O_WRONLY, 0)
		require.NoError(t, err)
		f.chain.readCount.Store(0)
		for offset, value := range original {
			for _, mask := range []byte{0xff, 1, 0} {
				_, err := file.WriteAt([]byte{value ^ mask}, int64(offset))
				require.NoError(t, err)
				f.requireExpectedProof(t, request)
			}
		}
		require.NotZero(t, f.chain.readCount.Load())
		require.NoError(t, file.Close())
	}
}

func TestTruncatedFileChangesNoProofAndIsRebuilt(t *testing.T) {
	f := newFixture(t, 200, 75)
	request := f.newRequest(t, nil)
	for _, name := range []string{"data", "offsets", "state.json"} {
		require.NoError(t, os.Truncate(f.getPath(name), 0))
		f.requireExpectedProof(t, request)
		f.reopenSource(t)
		require.NoError(t, f.Build(t.Context(), sourcetest.IgnoreProgress))
		f.chain.readCount.Store(0)
		f.requireExpectedProof(t, request)
		require.Zero(t, f.chain.readCount.Load())
	}
}

func TestWrongIndexCountIsAnError(t *testing.T) {
	f := newFixture(t, 8, 75)
	request := f.newRequest(t, nil)
	block := slices.MaxFunc(request.blocks, func(left, right index.HeightCount) int { return int(left.Count) - int(right.Count) })
	for _, count := range []uint32{block.Count - 1, block.Count + 1} {
		err := f.Groups.ProveMembers(new(memberproof.Builder), request.query, []index.HeightCount{{Height: block.Height, Count: count}})
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	}
}

func TestBlockThatDiffersFromItsHeaderIsAnError(t *testing.T) {
	f := newFixture(t, 8, 75)
	request := f.newRequest(t, nil)
	require.NoError(t, os.RemoveAll(f.getPath("")))
	f.reopenSource(t)
	f.chain.Chain = newChain(t, 8, 75, simulated.ExtraEvent{Height: request.blocks[0].Height})
	require.ErrorContains(t, f.Groups.ProveMembers(new(memberproof.Builder), request.query, request.blocks), "differs from its stored header")
}

// A data directory of v0.2.0 differs only in having no group tables.
func TestDirectoryWithoutTablesServesWhileTheyAreBuiltAndResumes(t *testing.T) {
	const blockCount = groups.BatchSize + 100
	f := newFixture(t, blockCount, 4)
	request := f.newRequest(t, new(f.chain.Wallet(0)))
	require.NoError(t, os.RemoveAll(f.getPath("")))
	f.reopenSource(t)
	f.requireExpectedProof(t, request)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.Run(ctx, time.Millisecond, func(index.Progress) { cancel() })
	require.NoError(t, f.CheckReady())
	f.reopenSource(t)
	require.EqualValues(t, groups.BatchSize, f.Groups.NextHeight())
	f.requireExpectedProof(t, request)

	f.chain.readCount.Store(0)
	require.NoError(t, f.Build(t.Context(), sourcetest.IgnoreProgress))
	f.requireExpectedProof(t, request)
	require.EqualValues(t, blockCount-groups.BatchSize, f.chain.readCount.Load())
}
