package server

import (
	"context"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	shardCount   = 3
	stripeLength = 2 * stripe.MinLength
	waitTimeout  = 2 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// growingChain is a simulated chain whose head the test sets.
type growingChain struct {
	*simulated.Chain
	nextHeight *atomic.Uint64
}

func (c growingChain) Sync(context.Context) (uint64, bool, error) {
	return c.nextHeight.Load(), false, nil
}

// shardProcess is a shard that can stop and start at one URL.
type shardProcess struct {
	bcrv1connect.SourceServiceClient
	*httptest.Server
	config source.Config
	source *source.Source
	stop   func()
	// mutex is held for reading during a request. handler is nil while the shard is stopped.
	mutex   sync.RWMutex
	handler http.Handler
	// credentialCount counts the requests with a credential.
	requestCount, credentialCount atomic.Int64
}

func (p *shardProcess) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if p.requestCount.Add(1); request.Header.Get(credential.Header) != "" {
		p.credentialCount.Add(1)
	}
	if !p.mutex.TryRLock() {
		panic(http.ErrAbortHandler)
	}
	defer p.mutex.RUnlock()
	if p.handler == nil {
		panic(http.ErrAbortHandler)
	}
	p.handler.ServeHTTP(writer, request)
}

func (p *shardProcess) setHandler(handler http.Handler) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handler = handler
}

func (p *shardProcess) start(t testing.TB) {
	opened, err := source.Open(t.Context(), p.config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() { opened.Run(ctx, pollInterval, sourcetest.IgnoreProgress) })
	p.setHandler(NewHandler(opened, prometheus.NewRegistry()))
	p.source, p.stop = opened, sync.OnceFunc(func() {
		cancel()
		follower.Wait()
		p.setHandler(nil)
		assert.NoError(t, opened.Close())
	})
	t.Cleanup(p.stop)
}

func (p *shardProcess) waitForHeight(t testing.TB, height uint64) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		checkpoint := p.source.GetCheckpoint()
		require.True(t, checkpoint != nil && checkpoint.Height == height && p.source.Groups.NextHeight() > height, p.source.GetStallReason())
	}, waitTimeout, pollInterval)
}

// newProcesses returns stopped shards with copies of one new directory, and after them an undivided source with another copy.
func newProcesses(t testing.TB, count int, options source.InitOptions, openChain func(dataDirectory string) (source.Chain, error)) (shards []*shardProcess, whole *shardProcess) {
	seedDirectory := t.TempDir()
	_, err := source.Init(seedDirectory, options)
	require.NoError(t, err)
	var urls []string
	for range count + 1 {
		process, directory := new(shardProcess), t.TempDir()
		sourcetest.CopyDirectory(t, directory, seedDirectory)
		process.Server = httptest.NewServer(process)
		t.Cleanup(process.Close)
		process.SourceServiceClient = bcrv1connect.NewSourceServiceClient(process.Client(), process.URL, client.WithDefaults())
		process.config = source.Config{
			DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
			OpenChain: func(ledger.Source, uint64) (source.Chain, error) { return openChain(directory) },
		}
		shards, urls = append(shards, process), append(urls, process.URL)
	}
	for i, process := range shards[:count] {
		process.config.Shard = index.Shard{Index: uint32(i % shardCount), Count: shardCount}
		process.config.PeerURLs, process.config.StripeLength = urls[:count], stripeLength
	}
	return shards[:count], shards[count]
}

// dividedFixture is the shards of a simulated chain, and an undivided source of the same chain.
type dividedFixture struct {
	chain  growingChain
	shards []*shardProcess
	whole  *shardProcess
	filter *claim.Filter
}

func newGrowingChain(t testing.TB, seed uint64, nextHeight *atomic.Uint64) growingChain {
	config, err := simulated.GetPreset(simulated.DefaultPreset)
	require.NoError(t, err)
	config.Seed, config.EventsPerBlock, config.WalletCount, config.ContractCount = seed, 12, 200, 40
	chain, err := simulated.New(config, nil)
	require.NoError(t, err)
	return growingChain{chain, nextHeight}
}

func newStoppedFixture(t testing.TB, replicaCount int, nextHeight uint64) *dividedFixture {
	f := &dividedFixture{chain: newGrowingChain(t, 1, new(atomic.Uint64))}
	f.chain.nextHeight.Store(nextHeight)
	var err error
	f.filter, err = claim.NewFilter([]claim.Term{
		{Contract: f.chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1},
		{Contract: f.chain.Token(1), Topic0: simulated.TransferTopic, Slot: claim.Topic2},
	})
	require.NoError(t, err)
	f.shards, f.whole = newProcesses(t, replicaCount*shardCount, source.InitOptions{}, func(string) (source.Chain, error) { return f.chain, nil })
	f.whole.start(t)
	return f
}

func newDividedFixture(t testing.TB, replicaCount int, nextHeight uint64) *dividedFixture {
	f := newStoppedFixture(t, replicaCount, nextHeight)
	for _, process := range f.shards {
		process.start(t)
	}
	f.growChain(t, nextHeight, f.shards...)
	return f
}

func (f *dividedFixture) growChain(t testing.TB, nextHeight uint64, running ...*shardProcess) {
	f.chain.nextHeight.Store(nextHeight)
	f.whole.waitForHeight(t, nextHeight-1)
	for _, process := range running {
		process.waitForHeight(t, nextHeight-1)
	}
}

// newScope returns the whole history of the busiest wallet of a shard.
func (f *dividedFixture) newScope(shardIndex uint32) claim.Scope {
	scope := claim.Scope{SourceID: f.whole.source.Headers.Source().ID, ThroughHeight: f.chain.nextHeight.Load() - 1, Filter: f.filter}
	for rank := 0; scope.Subject == nil || segment.SelectShard(scope.Subject, shardCount) != shardIndex; rank++ {
		scope.Subject = new(f.chain.Wallet(rank))
	}
	return scope
}

func newDraft(scope claim.Scope) *bcrv1.PrepareClaimRequest {
	draft := claim.Claim{Scope: scope}
	return &bcrv1.PrepareClaimRequest{Claim: draft.ToProto()}
}

func requireSameResponse[Request, Response proto.Message](
	t *testing.T, whole, asked *shardProcess, method func(bcrv1connect.SourceServiceClient, context.Context, Request) (Response, error), request Request,
) Response {
	t.Helper()
	expected, err := method(whole, t.Context(), request)
	require.NoError(t, err)
	actual, err := method(asked, t.Context(), request)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual), "request %v", request)
	return actual
}

// requireSameAnswers compares every kind of answer of asked about scope with that of whole, and returns the member count.
func requireSameAnswers(t *testing.T, whole, asked *shardProcess, scope claim.Scope, checkpointHeight uint64) uint32 {
	t.Helper()
	type service = bcrv1connect.SourceServiceClient
	draft := newDraft(scope)
	draft.CompressMembers = scope.FromHeight%2 == 0
	prepared := requireSameResponse(t, whole, asked, service.PrepareClaim, draft)
	requireSameResponse(t, whole, asked, service.FindOmissions, &bcrv1.FindOmissionsRequest{Scope: scope.ToProto(), CheckpointHeight: checkpointHeight})
	requireSameResponse(t, whole, asked, service.GetHeaders,
		&bcrv1.GetHeadersRequest{FromHeight: scope.FromHeight, ThroughHeight: scope.ThroughHeight, CheckpointHeight: checkpointHeight})
	blocks := remote.NewAttestedBlocks(asked, whole.source.Headers.Source(), whole.source.GetCheckpoint().Checkpoint)
	require.NoError(t, blocks.ScanBlocks(t.Context(), scope.FromHeight, min(scope.ThroughHeight, scope.FromHeight+stripeLength), func(*ledger.Block) error { return nil }))
	count, err := index.CountScope(t.Context(), remote.NewClient(asked.Client(), asked.URL), scope)
	require.NoError(t, err)
	require.EqualValues(t, prepared.GetClaim().GetMemberCount(), count)
	return uint32(count)
}

func (f *dividedFixture) requireRandomAnswers(t *testing.T, running ...*shardProcess) {
	t.Helper()
	random, nextHeight := rand.New(rand.NewPCG(1, 2)), f.chain.nextHeight.Load()
	for _, asked := range running {
		require.Equal(t, f.whole.source.GetCheckpoint().Checkpoint, asked.source.GetCheckpoint().Checkpoint)
		for shardIndex := range uint32(shardCount) {
			require.Positive(t, requireSameAnswers(t, f.whole, asked, f.newScope(shardIndex), nextHeight-1))
		}
		for i := range 5 {
			scope := f.newScope(0)
			if scope.Subject = new(f.chain.Wallet(random.IntN(220))); i == 0 {
				scope.Subject = nil
			}
			scope.FromHeight = random.Uint64N(nextHeight)
			scope.ThroughHeight = scope.FromHeight + random.Uint64N(nextHeight-scope.FromHeight)
			requireSameAnswers(t, f.whole, asked, scope, scope.ThroughHeight+random.Uint64N(nextHeight-scope.ThroughHeight))
		}
	}
}

func TestEveryShardAnswersAsUndividedSource(t *testing.T) {
	f := newDividedFixture(t, 1, 10*stripeLength+7)
	f.requireRandomAnswers(t, f.shards...)
}

func TestShardsFollowGrowingChainAndResume(t *testing.T) {
	f := newDividedFixture(t, 1, 5)
	for nextHeight := uint64(40); nextHeight < 6*stripeLength; nextHeight += 37 {
		f.growChain(t, nextHeight, f.shards...)
	}
	f.requireRandomAnswers(t, f.shards...)

	f.shards[1].stop()
	f.growChain(t, 6*stripeLength+20, f.shards[0], f.shards[2]) // The head needs no other shard.
	f.shards[0].stop()
	f.shards[2].stop()
	f.chain.nextHeight.Store(15 * stripeLength)
	for _, process := range f.shards {
		process.start(t)
	}
	f.growChain(t, 15*stripeLength, f.shards...)
	f.requireRandomAnswers(t, f.shards...)
}

func TestShardRebuildsLostDataFromItsPeers(t *testing.T) {
	f := newDividedFixture(t, 1, 8*stripeLength+1)
	for _, lost := range []string{"index", "headers"} {
		f.shards[0].stop()
		require.NoError(t, os.RemoveAll(filepath.Join(f.shards[0].config.DataDirectory, lost)))
		f.shards[0].start(t)
		f.shards[0].waitForHeight(t, 8*stripeLength)
		f.requireRandomAnswers(t, f.shards[0])
	}
}

func TestMissingShardFailsOnlyClaimsThatNeedIt(t *testing.T) {
	f := newDividedFixture(t, 1, 10*stripeLength)
	f.shards[2].stop()
	for shardIndex := range uint32(shardCount) {
		_, err := f.shards[0].PrepareClaim(t.Context(), newDraft(f.newScope(shardIndex)))
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err), err)
		require.ErrorContains(t, err, "shard 2")
	}
	scope := f.newScope(1)
	scope.ThroughHeight = 2*stripeLength - 1
	requireSameResponse(t, f.whole, f.shards[0], bcrv1connect.SourceServiceClient.PrepareClaim, newDraft(scope))

	results := make([]index.CountResult, 2)
	remote.NewClient(f.shards[0].Client(), f.shards[0].URL).CountEvents(t.Context(), []claim.Scope{f.newScope(1), f.newScope(2)}, results)
	require.NoError(t, results[0].Err)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(results[1].Err))
	require.NoError(t, f.shards[0].source.CheckReady())
}

func TestReplicaReplacesMissingShard(t *testing.T) {
	f := newDividedFixture(t, 2, 8*stripeLength)
	described, err := f.shards[0].GetSource(t.Context(), &bcrv1.GetSourceRequest{})
	require.NoError(t, err)
	require.EqualValues(t, shardCount, described.GetShardCount())
	require.Equal(t, shardhash.HashURL(f.shards[4].URL), described.GetShardUrlHashes()[4])
	f.shards[1].stop()
	f.shards[2].stop()
	f.requireRandomAnswers(t, f.shards[0], f.shards[4])
}

func TestEmptyClaimCallsAtMostOneOtherShard(t *testing.T) {
	f := newDividedFixture(t, 1, 8*stripeLength)
	countRequests := func() int64 { return f.shards[1].requestCount.Load() + f.shards[2].requestCount.Load() }
	for rank := 200; rank < 210; rank++ {
		scope, earlierCount := f.newScope(0), countRequests()
		scope.Subject = new(f.chain.Wallet(rank))
		response, err := f.shards[0].PrepareClaim(t.Context(), newDraft(scope))
		require.NoError(t, err)
		require.Zero(t, response.GetClaim().GetMemberCount())
		require.EqualValues(t, min(segment.SelectShard(scope.Subject, shardCount), 1), countRequests()-earlierCount)
	}
}

// setChain makes process read chain from its next start.
func (p *shardProcess) setChain(chain source.Chain) {
	p.config.OpenChain = func(ledger.Source, uint64) (source.Chain, error) { return chain, nil }
}

func TestLaggingShardGivesErrorAndCountsHaveOneCheckpoint(t *testing.T) {
	const laggingHeight = 8*stripeLength + 4
	f := newDividedFixture(t, 1, laggingHeight+1)
	earlier := []claim.Scope{f.newScope(0), f.newScope(1), f.newScope(2)}
	lagging := growingChain{f.chain.Chain, new(atomic.Uint64)}
	lagging.nextHeight.Store(laggingHeight + 1)
	f.shards[1].stop()
	f.shards[1].setChain(lagging)
	f.shards[1].start(t)
	f.shards[1].waitForHeight(t, laggingHeight)
	f.growChain(t, laggingHeight+20, f.shards[0], f.shards[2])

	_, err := f.shards[0].PrepareClaim(t.Context(), newDraft(f.newScope(1)))
	require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(err), err)
	for _, asked := range f.shards {
		results := make([]index.CountResult, len(earlier))
		remote.NewClient(asked.Client(), asked.URL).CountEvents(t.Context(), earlier, results)
		for _, result := range results {
			require.NoError(t, result.Err)
			require.Equal(t, asked.source.GetCheckpoint().Checkpoint, *result.Checkpoint)
		}
	}
}

// forkedChain has the events of another chain from forkHeight.
type forkedChain struct {
	growingChain
	forkHeight uint64
}

func (c forkedChain) ReadBlock(height uint64, block *ledger.Block) error {
	err := c.growingChain.ReadBlock(height, block)
	if height >= c.forkHeight {
		block.Events = block.Events[:0]
	}
	return err
}

func TestCountOfShardOnAnotherChainIsNotRelabeled(t *testing.T) {
	const forkHeight = 8*stripeLength + 4
	for _, extraBlockCount := range []uint64{2, 20} {
		f := newDividedFixture(t, 1, forkHeight)
		forked := forkedChain{growingChain{f.chain.Chain, new(atomic.Uint64)}, forkHeight}
		forked.nextHeight.Store(forkHeight + extraBlockCount)
		f.shards[1].stop()
		f.shards[1].setChain(forked)
		f.shards[1].start(t)
		f.shards[1].waitForHeight(t, forkHeight+extraBlockCount-1)
		f.growChain(t, forkHeight+10, f.shards[0])

		scopes, results := []claim.Scope{f.newScope(0), f.newScope(1)}, make([]index.CountResult, 2)
		scopes[1].ThroughHeight = forkHeight + 1
		remote.NewClient(f.shards[0].Client(), f.shards[0].URL).CountEvents(t.Context(), scopes, results)
		require.NoError(t, results[0].Err)
		require.ErrorContains(t, results[1].Err, "another chain")
	}
}

func TestShardRefusesStripesOfWrongPeer(t *testing.T) {
	for expected, misconfigure := range map[string]func(*dividedFixture){
		"list the peers in order": func(f *dividedFixture) {
			f.shards[0].config.PeerURLs = []string{f.shards[0].URL, f.shards[2].URL, f.shards[1].URL}
		},
		"has parent hash": func(f *dividedFixture) { f.shards[1].setChain(newGrowingChain(t, 2, f.chain.nextHeight)) },
	} {
		f := newStoppedFixture(t, 1, 8*stripeLength)
		misconfigure(f)
		for _, process := range f.shards {
			process.start(t)
		}
		require.Eventually(t, func() bool { return strings.Contains(f.shards[0].source.GetStallReason(), expected) }, waitTimeout, pollInterval)
		require.Nil(t, f.shards[0].source.GetCheckpoint())
	}
}

func TestShardDirectoryRefusesAnotherDivision(t *testing.T) {
	process := newDividedFixture(t, 1, 4*stripeLength).shards[0]
	process.stop()
	undivided, other := process.config, process.config
	undivided.PeerURLs, other.Shard.Index = nil, 1
	for _, config := range []source.Config{undivided, other} {
		_, err := source.Open(t.Context(), config)
		require.ErrorContains(t, err, "holds only the headers of shard 0/3")
	}
}

// countNonzeroBytes measures the data in the sparse files under directory, whatever the block size of the file system.
func countNonzeroBytes(t *testing.T, directory string) (byteCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		byteCount += len(content) - strings.Count(string(content), "\x00")
		return err
	}))
	return byteCount
}

func TestShardStoresOnlyItsTables(t *testing.T) {
	f := newDividedFixture(t, 1, 30*stripeLength)
	f.whole.stop()
	f.shards[1].stop()
	wholeBytes := countNonzeroBytes(t, filepath.Join(f.whole.config.DataDirectory, "groups"))
	require.InEpsilon(t, wholeBytes/shardCount, countNonzeroBytes(t, filepath.Join(f.shards[1].config.DataDirectory, "groups")), 0.2)
}

func TestDownloadOfAllShardsIsOneIndexThatFollowsTheChain(t *testing.T) {
	f, directory := newDividedFixture(t, 1, 6*stripeLength), t.TempDir()
	download := func(directory string, processes ...*shardProcess) error {
		var peers []index.Peer
		for _, process := range processes {
			peers = append(peers, remote.NewClient(process.Client(), process.URL))
		}
		_, err := index.DownloadParts(t.Context(), directory, peers, nil)
		return err
	}
	require.ErrorContains(t, download(directory, f.shards[0], f.shards[1]), "one URL for each shard")
	require.ErrorContains(t, download(directory, f.shards[0], f.shards[1], f.shards[1]), "one URL for each shard")
	require.NoError(t, download(directory, f.shards[2], f.shards[0], f.shards[1]))
	require.ErrorContains(t, download(directory, f.whole), "in 3 parts")

	upstream := &remote.Upstream{Sources: client.NewSourceSet(f.shards[1]), Source: f.whole.source.Headers.Source()}
	upstream.GetAttestors = func(context.Context, uint64) (ledger.AttestorSet, error) { return f.whole.source.GetAttestors(), nil }
	var followers []*remote.Follower
	var readers []*index.Reader
	for _, part := range index.ListParts(directory) {
		writer, err := index.OpenWriter(t.Context(), index.WriterConfig{Directory: part.Directory, Source: upstream.Source, Shard: part.Shard, Logger: f.whole.config.Logger})
		require.NoError(t, err)
		defer writer.Close()
		followers, readers = append(followers, &remote.Follower{Upstream: upstream, Writer: writer, Logger: f.whole.config.Logger}), append(readers, writer.Reader)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stopFollowers := func() { cancel(); running.Wait() }
	defer stopFollowers()
	running.Go(func() { remote.RunFollowers(ctx, followers) })
	f.growChain(t, 7*stripeLength, f.shards...)

	opened, closeIndex, err := remote.Open(t.Context(), nil, directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, closeIndex()) }()
	scopes, expected, actual := []claim.Scope{f.newScope(0), f.newScope(1), f.newScope(2)}, make([]index.CountResult, 3), make([]index.CountResult, 3)
	f.whole.source.Index.CountEvents(t.Context(), scopes, expected)
	for _, counted := range []index.Index{opened, index.AlignParts(readers)} {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			counted.CountEvents(ctx, scopes, actual)
			require.Equal(t, expected, actual)
		}, waitTimeout, pollInterval)
	}

	stopFollowers()
	f.growChain(t, 7*stripeLength+3, f.shards...)
	blocks, err := upstream.FetchCheckpoint(t.Context())
	require.NoError(t, err)
	require.NoError(t, blocks.BuildIndex(t.Context(), followers[1].Writer, nil))
	index.AlignParts(readers).CountEvents(t.Context(), scopes, actual)
	require.Equal(t, expected[1].Count, actual[1].Count)
	require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(actual[0].Err), "a response has one checkpoint")
}

func TestShardServiceRefusesMalformedRequests(t *testing.T) {
	f := newDividedFixture(t, 1, 6*stripeLength)
	asked, scope := bcrv1connect.NewShardServiceClient(f.shards[0].Client(), f.shards[0].URL, client.WithDefaults()), f.newScope(0)
	newRange := func(fromHeight, throughHeight uint64) *bcrv1.StripeRange {
		return &bcrv1.StripeRange{SourceId: scope.SourceID[:], ShardCount: shardCount, StripeLength: stripeLength, FromHeight: fromHeight, ThroughHeight: throughHeight}
	}
	for _, heights := range []*bcrv1.StripeRange{nil, newRange(1, 0), newRange(0, stripeLength), newRange(stripeLength, stripeLength), newRange(6*stripeLength, 6*stripeLength), newRange(0, math.MaxUint64)} {
		_, stripeErr := asked.GetStripe(t.Context(), &bcrv1.GetStripeRequest{Range: heights})
		_, runsErr := asked.GetRuns(t.Context(), &bcrv1.GetRunsRequest{Range: heights})
		_, headersErr := asked.ReadHeaders(t.Context(), &bcrv1.ReadHeadersRequest{Range: heights})
		_, blockErr := asked.ReadBlock(t.Context(), &bcrv1.ReadBlockRequest{Range: heights})
		_, blocksErr := asked.ReadBlocks(t.Context(), &bcrv1.ReadBlocksRequest{Range: heights})
		for _, err := range []error{stripeErr, runsErr, headersErr, blockErr, blocksErr} {
			require.Contains(t, []apierror.Reason{apierror.WrongSource, apierror.RangeNotAttested, apierror.FailedPrecondition, apierror.RangeNotCovered}, apierror.ReasonOf(err), heights)
		}
	}
	_, err := asked.GetRuns(t.Context(), &bcrv1.GetRunsRequest{Range: newRange(0, 1), ShardIndex: shardCount})
	require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	_, err = asked.GetRuns(t.Context(), &bcrv1.GetRunsRequest{Range: newRange(0, 1), StripeRoot: []byte{1}})
	require.Equal(t, apierror.CheckpointMismatch, apierror.ReasonOf(err))

	requests := []*bcrv1.ProveMembersRequest{
		{}, {Heights: []uint64{1}}, {Heights: []uint64{1}, Counts: []uint32{0}}, {Heights: []uint64{2, 1}, Counts: []uint32{1, 1}},
		{Heights: []uint64{stripeLength}, Counts: []uint32{1}}, {Heights: []uint64{1}, Counts: []uint32{claim.MaxMembers + 1}}, {Heights: []uint64{1}, Counts: []uint32{100}},
	}
	for _, request := range requests {
		request.Scope = scope.ToProto()
		_, err := asked.ProveMembers(t.Context(), request)
		require.Contains(t, []apierror.Reason{apierror.InvalidArgument, apierror.FailedPrecondition, apierror.StorageFailure}, apierror.ReasonOf(err), request)
	}
	response, err := asked.BatchProveMembers(t.Context(), &bcrv1.BatchProveMembersRequest{Requests: requests})
	require.NoError(t, err)
	require.Equal(t, make([]bool, len(requests)), response.GetSucceeded())
}

func TestCredentialReachesOtherShards(t *testing.T) {
	f := newDividedFixture(t, 1, 6*stripeLength)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	f.shards[0].source.SetDesignated([]common.Address{crypto.PubkeyToAddress(key.PublicKey)})
	scope := f.newScope(1)
	_, err = f.shards[0].PrepareClaim(credential.WithSourceKey(t.Context(), key, scope.SourceID), newDraft(scope))
	require.NoError(t, err)
	require.EqualValues(t, 2, f.shards[1].credentialCount.Load(), "a listing and a proof")
}
