package remote

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const subjectCount = 7

var testTerm = claim.Term{Contract: common.Address{1}, Slot: claim.Topic1}

func getSubject(ordinal int) *common.Address { return &common.Address{2, byte(ordinal % subjectCount)} }

// newChain returns blocks 100 to 169, of which each subject has an event in 10.
func newChain() *ledgertest.Chain {
	chain := ledgertest.NewChain(100)
	for i := range 10 * subjectCount {
		chain.AddBlock(ledgertest.NewEvent(testTerm, *getSubject(i)))
	}
	return chain
}

// newScope returns a scope with 10 events, whose filter differs for each ordinal.
func newScope(t require.TestingT, chain *ledgertest.Chain, ordinal int) claim.Scope {
	filter, err := claim.NewFilter([]claim.Term{testTerm, {Topic0: common.Hash{byte(ordinal), byte(ordinal >> 8)}, Slot: claim.Topic1}})
	require.NoError(t, err)
	return claim.Scope{SourceID: chain.Source.ID, FromHeight: 100, ThroughHeight: 169, Subject: getSubject(ordinal), Filter: filter}
}

func openWriter(t *testing.T, chain *ledgertest.Chain, directory string, shard index.Shard) *index.Writer {
	writer, err := index.OpenWriter(t.Context(), index.WriterConfig{Directory: directory, Source: chain.Source, Shard: shard})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	return writer
}

func buildIndex(t *testing.T, chain *ledgertest.Chain, directory string, shard index.Shard) *index.Writer {
	writer := openWriter(t, chain, directory, shard)
	require.NoError(t, catchUp(t, &fakeSource{chain: chain}, writer))
	return writer
}

func startServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func serveIndex(t *testing.T, writer *index.Writer) (*httptest.Server, *Client) {
	_, handler := NewHandler(writer.Reader, &index.Monitor{Index: writer.Reader}, admission.Config{})
	server := startServer(t, handler)
	return server, NewClient(server.Client(), server.URL)
}

func TestRemoteCountsEqualLocalOnesAcrossBatchLimits(t *testing.T) {
	chain := newChain()
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	_, client := serveIndex(t, writer)
	scopes := make([]claim.Scope, 2*maxBatchScopes)
	for i := range scopes {
		scopes[i] = newScope(t, chain, min(i, 2*maxBatchFilters))
		scopes[i].ThroughHeight = 100 + uint64(i%80)
	}
	scopes[3].SourceID, scopes[5].Subject = common.Hash{9}, nil
	contractFilter, err := claim.NewFilter([]claim.Term{{Contract: testTerm.Contract}})
	require.NoError(t, err)
	scopes[8].Subject, scopes[8].Filter = nil, contractFilter
	expected, actual := make([]index.CountResult, len(scopes)), make([]index.CountResult, len(scopes))
	writer.CountEvents(t.Context(), scopes, expected)
	client.CountEvents(t.Context(), scopes, actual)
	require.Equal(t, expected, actual)
}

func TestOpenJoinsLocalAndRemoteShards(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	buildIndex(t, chain, directory, index.Shard{Index: 0, Count: 2})
	server, _ := serveIndex(t, buildIndex(t, chain, t.TempDir(), index.Shard{Index: 1, Count: 2}))
	shards, closeIndex, err := Open(t.Context(), server.Client(), directory+","+server.URL)
	require.NoError(t, err)
	for ordinal := range subjectCount {
		heights, err := shards.ListHeights(t.Context(), newScope(t, chain, ordinal), index.Limit{EventCount: 1, Latest: true})
		require.NoError(t, err)
		require.Equal(t, []index.HeightCount{{Height: 163 + uint64(ordinal), Count: 1}}, heights)
	}
	require.NoError(t, closeIndex())
}

func TestStoppedServerIsUnavailable(t *testing.T) {
	chain := newChain()
	server, client := serveIndex(t, buildIndex(t, chain, t.TempDir(), index.Shard{}))
	server.Close()
	_, err := index.CountScope(t.Context(), client, newScope(t, chain, 0))
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

type malformedService struct {
	bcrv1connect.UnimplementedIndexServiceHandler
	counts  *bcrv1.CountEventsResponse
	heights *bcrv1.ListHeightsResponse
}

func (s malformedService) CountEvents(context.Context, *bcrv1.CountEventsRequest) (*bcrv1.CountEventsResponse, error) {
	return s.counts, nil
}

func (s malformedService) ListHeights(context.Context, *bcrv1.ListHeightsRequest) (*bcrv1.ListHeightsResponse, error) {
	return s.heights, nil
}

func TestMalformedResponseIsAnError(t *testing.T) {
	scope := newScope(t, newChain(), 0)
	for _, service := range []malformedService{
		{counts: &bcrv1.CountEventsResponse{}, heights: &bcrv1.ListHeightsResponse{Heights: []uint64{100}}},
		{
			counts:  &bcrv1.CountEventsResponse{Counts: []uint64{0}, Errors: []*bcrv1.CountError{{ScopeIndex: 1}}},
			heights: &bcrv1.ListHeightsResponse{Heights: []uint64{101, 100}, Counts: []uint32{1, 1}},
		},
	} {
		_, handler := bcrv1connect.NewIndexServiceHandler(service)
		server := startServer(t, handler)
		client := NewClient(server.Client(), server.URL)
		_, err := index.CountScope(t.Context(), client, scope)
		require.ErrorContains(t, err, "malformed")
		_, err = client.ListHeights(t.Context(), scope, index.Limit{EventCount: 1})
		require.ErrorContains(t, err, "malformed")
	}
}

func TestDecodeBatchRefusesTooManyScopes(t *testing.T) {
	request, _ := encodeBatch([]claim.Scope{newScope(t, newChain(), 0)})
	request.Scopes = bytes.Repeat(request.GetScopes(), maxBatchScopes+1)
	_, err := decodeBatch(request)
	require.Equal(t, apierror.LimitExceeded, apierror.ReasonOf(err))
}

func FuzzDecodeBatch(f *testing.F) {
	seed, _ := encodeBatch([]claim.Scope{newScope(f, newChain(), 0)})
	f.Add(seed.GetFilters()[0], seed.GetScopes())
	f.Fuzz(func(t *testing.T, filter, packed []byte) {
		scopes, err := decodeBatch(&bcrv1.CountEventsRequest{SourceId: seed.GetSourceId(), Filters: [][]byte{filter}, Scopes: packed})
		if err != nil || len(scopes) == 0 || scopes[0].Validate() != nil {
			return
		}
		request, scopeCount := encodeBatch(scopes)
		decoded, err := decodeBatch(request)
		require.NoError(t, err)
		require.Equal(t, scopes[:scopeCount], decoded)
	})
}

// interceptedPeer calls beforeCopy before each segment is copied.
type interceptedPeer struct {
	*Client
	beforeCopy func(output io.Writer)
}

func (p interceptedPeer) CopySegment(ctx context.Context, info index.SegmentInfo, output io.Writer) error {
	p.beforeCopy(output)
	return p.Client.CopySegment(ctx, info, output)
}

func requireCopy(t *testing.T, chain *ledgertest.Chain, directory string) {
	reader, err := index.OpenReader(t.Context(), directory)
	require.NoError(t, err)
	defer reader.Close()
	count, err := index.CountScope(t.Context(), reader, newScope(t, chain, 0))
	require.NoError(t, err)
	require.EqualValues(t, 10, count)
}

func TestDownloadKeepsItsSegmentsWhenTheTailIsReplaced(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	for range 5000 {
		chain.AddBlock()
	}
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	require.NoError(t, writer.Append(chain.AddBlock()))
	_, client := serveIndex(t, writer)
	var copyCount int
	coverage, err := index.Download(t.Context(), directory, interceptedPeer{client, func(io.Writer) {
		if copyCount++; copyCount == 1 {
			require.NoError(t, writer.Append(chain.AddBlock()))
		}
	}}, nil)
	require.NoError(t, err)
	require.Equal(t, 3, copyCount, "the segment, the replaced tail and the new tail")
	require.Equal(t, chain.Head(), coverage.Segments[1].Through)
	requireCopy(t, chain, directory)
}

func TestDownloadVerifiesEachSegmentOnceForAllItsAttempts(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	for range 5000 {
		chain.AddBlock()
	}
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	require.NoError(t, writer.Append(chain.AddBlock()))
	_, client := serveIndex(t, writer)
	coverage, err := index.Download(t.Context(), directory, client, nil)
	require.NoError(t, err)
	require.NoError(t, writer.Append(chain.AddBlock()))

	// Damage after the first attempt's verification shows whether the second attempt reads the segment again.
	var copyCount int
	peer := interceptedPeer{client, func(io.Writer) {
		if copyCount++; copyCount == 1 {
			require.NoError(t, writer.Append(chain.AddBlock()))
			path := filepath.Join(directory, coverage.Segments[0].Name)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)/2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}}
	_, err = index.Download(t.Context(), directory, peer, nil)
	require.NoError(t, err)
	require.Equal(t, 2, copyCount, "the replaced tail and the new tail")
	_, err = index.Download(t.Context(), directory, peer, nil)
	require.NoError(t, err)
	require.Equal(t, 3, copyCount, "the next download replaces the damaged segment")
	requireCopy(t, chain, directory)
}

// Expected to fail: a download ends although the peer replaces its tail segment within every round trip.
func TestKnownIssueDownloadNeverCatchesAShortLivedTail(t *testing.T) {
	chain := newChain()
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	require.NoError(t, writer.Append(chain.AddBlock()))
	_, client := serveIndex(t, writer)
	_, err := index.Download(t.Context(), t.TempDir(), interceptedPeer{client, func(io.Writer) { require.NoError(t, writer.Append(chain.AddBlock())) }}, nil)
	require.Equal(t, apierror.NotFound, apierror.ReasonOf(err))
}

func TestDownloadCopiesOnlyMissingOrCorruptSegments(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	_, client := serveIndex(t, buildIndex(t, chain, t.TempDir(), index.Shard{}))
	var copyCount int
	peer := interceptedPeer{client, func(io.Writer) { copyCount++ }}
	for attempt := range 3 {
		coverage, err := index.Download(t.Context(), directory, peer, nil)
		require.NoError(t, err)
		if attempt == 0 {
			require.NoError(t, os.Truncate(filepath.Join(directory, coverage.Segments[0].Name), 200))
		}
	}
	require.Equal(t, 2, copyCount)
	requireCopy(t, chain, directory)
}

func TestDownloadKeepsNoSegmentOfAnEarlierAttestorEpoch(t *testing.T) {
	writer, directory := buildIndex(t, newChain(), t.TempDir(), index.Shard{}), t.TempDir()
	_, client := serveIndex(t, writer)
	var copyCount int
	for _, epoch := range []uint64{1, 2, 2} {
		require.NoError(t, writer.SetAttestorEpoch(epoch))
		_, err := index.Download(t.Context(), directory, interceptedPeer{client, func(io.Writer) { copyCount++ }}, nil)
		require.NoError(t, err)
		require.EqualValues(t, epoch, copyCount)
	}
}

func TestDownloadPublishesNoCorruptSegment(t *testing.T) {
	directory := t.TempDir()
	_, client := serveIndex(t, buildIndex(t, newChain(), t.TempDir(), index.Shard{}))
	coverage, err := index.Download(t.Context(), directory, interceptedPeer{client, func(output io.Writer) {
		_, err := output.Write([]byte{0})
		require.NoError(t, err)
	}}, nil)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	require.NoFileExists(t, filepath.Join(directory, coverage.Segments[0].Name))
}

func TestDownloadDoesNotReplaceAnotherShard(t *testing.T) {
	chain, directory := newChain(), t.TempDir()
	require.NoError(t, buildIndex(t, chain, directory, index.Shard{Index: 1, Count: 2}).Close())
	_, client := serveIndex(t, buildIndex(t, chain, t.TempDir(), index.Shard{}))
	_, err := index.Download(t.Context(), directory, client, nil)
	require.ErrorContains(t, err, "holds another index")
}

func TestServerSendsOnlySegmentFiles(t *testing.T) {
	_, client := serveIndex(t, buildIndex(t, newChain(), t.TempDir(), index.Shard{}))
	for _, name := range []string{"lock", "../000000000000100-000000000000169.tail"} {
		err := client.CopySegment(t.Context(), index.SegmentInfo{Name: name}, io.Discard)
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	}
}

func TestServerIsReadyOnceItHasASegment(t *testing.T) {
	writer := openWriter(t, newChain(), t.TempDir(), index.Shard{})
	handler := NewServerHandler([]*index.Reader{writer.Reader}, prometheus.NewRegistry())
	require.HTTPError(t, handler.ServeHTTP, http.MethodGet, "/readyz", nil)
	require.NoError(t, writer.Append(&ledger.Block{Height: 100}))
	require.HTTPSuccess(t, handler.ServeHTTP, http.MethodGet, "/readyz", nil)
	require.HTTPBodyContains(t, handler.ServeHTTP, http.MethodGet, "/metrics", nil, "bcr_index_head_height 100")
}

func TestIndexRefusesASplitScope(t *testing.T) {
	chain := newChain()
	writer := buildIndex(t, chain, t.TempDir(), index.Shard{})
	_, client := serveIndex(t, writer)
	whole := newScope(t, chain, 0)
	whole.Subject = nil
	split := whole
	split.EndLogIndex = 1
	for _, queried := range []index.Index{writer, client} {
		results := make([]index.CountResult, 2)
		queried.CountEvents(t.Context(), []claim.Scope{whole, split}, results)
		require.EqualValues(t, 70, results[0].Count)
		require.Equal(t, apierror.InvalidScope, apierror.ReasonOf(results[1].Err))
		_, err := queried.ListHeights(t.Context(), split, index.Limit{EventCount: 1})
		require.Equal(t, apierror.InvalidScope, apierror.ReasonOf(err))
	}
}
