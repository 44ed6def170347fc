package remote

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// fakeSource serves a chain, three blocks to a response, with optional faults.
type fakeSource struct {
	bcrv1connect.SourceServiceClient
	chain *ledgertest.Chain

	hasOneAttestation bool
	// emptiedHeight is served without its events.
	emptiedHeight uint64
	// skipsFirstHeader makes each chunk of several headers start one height late.
	skipsFirstHeader bool
	// refusalCount is the number of GetBlocks calls that are still to be refused as overloaded.
	refusalCount atomic.Int64
}

func (s *fakeSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	signed := s.chain.SignCheckpoint(s.chain.Head())
	if s.hasOneAttestation {
		signed.Attestations = signed.Attestations[:1]
	}
	return &bcrv1.GetSourceResponse{Checkpoint: signed.ToProto()}, nil
}

func (s *fakeSource) GetHeaders(_ context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	if request.GetCheckpointHeight() > s.chain.Head() {
		return nil, apierror.New(apierror.RangeNotCovered, "the source is behind")
	}
	var headers []ledger.Header
	for height := request.GetFromHeight(); height <= request.GetThroughHeight(); height++ {
		headers = append(headers, s.chain.Header(height))
	}
	if s.skipsFirstHeader && len(headers) > 1 {
		headers = headers[1:]
	}
	chunk, err := s.chain.Source.BuildHeaderChunk(s.chain, headers, request.GetCheckpointHeight())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

func (s *fakeSource) GetBlocks(_ context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if s.refusalCount.Add(-1) >= 0 {
		return nil, apierror.New(apierror.Overloaded, "overloaded")
	}
	response := &bcrv1.GetBlocksResponse{}
	for height := request.GetFromHeight(); height <= request.GetThroughHeight() && len(response.Blocks) < 3; height++ {
		var block ledger.Block
		if err := s.chain.ReadBlock(height, &block); err != nil {
			return nil, err
		}
		if height == s.emptiedHeight {
			block.Events = nil
		}
		response.Blocks = append(response.Blocks, block.AppendPacked(nil))
	}
	return response, nil
}

func newUpstream(source *fakeSource) *Upstream {
	getAttestors := func(context.Context, uint64) (ledger.AttestorSet, error) { return source.chain.Attestors, nil }
	return &Upstream{Sources: client.NewSourceSet(source), Source: source.chain.Source, GetAttestors: getAttestors}
}

func catchUp(t testing.TB, source *fakeSource, writer *index.Writer) error {
	return extendIndexes(t.Context(), client.Source{SourceServiceClient: source}, (&Follower{Upstream: newUpstream(source), Writer: writer}))
}

func TestUnattestedBlocksNeverEnterTheIndex(t *testing.T) {
	chain := newChain()
	for message, source := range map[string]*fakeSource{
		"verify the source's checkpoint":               {chain: chain, hasOneAttestation: true},
		"block 150 does not match its attested header": {chain: chain, emptiedHeight: 150},
		"the source sent heights":                      {chain: chain, skipsFirstHeader: true},
	} {
		writer := openWriter(t, chain, t.TempDir(), index.Shard{})
		require.ErrorContains(t, catchUp(t, source, writer), message)
		require.EqualValues(t, 100, writer.NextHeight())
	}
}

func TestBuildRetriesAnOverloadedSource(t *testing.T) {
	source := &fakeSource{chain: newChain()}
	source.refusalCount.Store(2)
	writer := openWriter(t, source.chain, t.TempDir(), index.Shard{})
	require.NoError(t, catchUp(t, source, writer))
	require.EqualValues(t, 170, writer.NextHeight())
}

func TestFollowIndexesEachNewBlock(t *testing.T) {
	chain := newChain()
	writer := openWriter(t, chain, t.TempDir(), index.Shard{})
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	follower.Go(func() {
		RunFollowers(t.Context(), []*Follower{{Upstream: newUpstream(&fakeSource{chain: chain}), Writer: writer, Logger: slog.Default()}})
	})
	for range 3 {
		height := chain.AddBlock().Height
		require.Eventually(t, func() bool { return writer.NextHeight() > height }, time.Minute, time.Millisecond)
	}
}

func TestIndexKeepsTheAttestorEpochOfItsFirstBlock(t *testing.T) {
	chain := newChain()
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	blocks, err := newUpstream(&fakeSource{chain: chain}).FetchCheckpoint(t.Context())
	require.NoError(t, err)
	blocks.Checkpoint.AttestorEpoch = 2
	require.NoError(t, blocks.BuildIndex(t.Context(), writer, nil))
	blocks.Checkpoint.AttestorEpoch = 0
	require.ErrorContains(t, blocks.BuildIndex(t.Context(), writer, nil), "is of attestor epoch 1, and takes no blocks")
}

// silentSource accepts calls and never answers.
type silentSource struct {
	bcrv1connect.SourceServiceClient
}

func (silentSource) GetSource(ctx context.Context, _ *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return nil, wait.Sleep(ctx, time.Hour)
}

func (silentSource) GetHeaders(ctx context.Context, _ *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	return nil, wait.Sleep(ctx, time.Hour)
}

func (silentSource) GetBlocks(ctx context.Context, _ *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	return nil, wait.Sleep(ctx, time.Hour)
}

func TestFollowerUsesTheSecondSourceIfTheFirstFails(t *testing.T) {
	chain := newChain()
	head := chain.AddBlock().Height
	for name, first := range map[string]bcrv1connect.SourceServiceClient{
		"silent":       silentSource{},
		"behind":       &fakeSource{chain: newChain()},
		"wrong block":  &fakeSource{chain: chain, emptiedHeight: 150},
		"wrong header": &fakeSource{chain: chain, skipsFirstHeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			second := &fakeSource{chain: chain}
			follower := &Follower{Upstream: newUpstream(second), Writer: openWriter(t, chain, t.TempDir(), index.Shard{}), Logger: slog.Default()}
			follower.Upstream.Sources = client.NewSourceSet(first, second)
			require.Error(t, follower.CheckProgress())
			var group sync.WaitGroup
			t.Cleanup(group.Wait)
			group.Go(func() { RunFollowers(t.Context(), []*Follower{follower}) })
			require.Eventually(t, func() bool { return follower.Writer.NextHeight() > head && follower.CheckProgress() == nil }, time.Minute, time.Millisecond)
		})
	}
}
