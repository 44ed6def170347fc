package headers

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	firstHeight = 100
	testTimeout = 20 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testSource serves the headers of a chain.
type testSource struct {
	bcrv1connect.SourceServiceClient
	chain        *ledgertest.Chain
	isDown       atomic.Bool
	isHung       atomic.Bool
	requestCount atomic.Int64
}

// newSource returns a chain of empty blocks followed by blocks with one event of contract.
func newSource(emptyCount, eventCount int, contract common.Address) *testSource {
	chain := ledgertest.NewChain(firstHeight)
	for range emptyCount {
		chain.AddBlock()
	}
	for range eventCount {
		chain.AddBlock(ledger.Event{Contract: contract})
	}
	return &testSource{chain: chain}
}

func (s *testSource) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	s.requestCount.Add(1)
	if s.isHung.Load() {
		<-ctx.Done()
	}
	if s.isDown.Load() || ctx.Err() != nil {
		return nil, errors.New("the source is down")
	}
	var headers []ledger.Header
	for height := request.GetFromHeight(); height <= request.GetThroughHeight(); height++ {
		headers = append(headers, s.chain.Header(height))
	}
	chunk, err := s.chain.Source.BuildHeaderChunk(s.chain, headers, request.GetCheckpointHeight())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

func (s *testSource) getCheckpoint() ledger.Checkpoint {
	return s.chain.SignCheckpoint(s.chain.Head()).Checkpoint
}

// startStore runs a store at the head of the first source until stop is called or the test ends.
func startStore(t *testing.T, directory string, endpoint *transport.Transport, sources ...*testSource) (store *Store, stop func()) {
	config := Config{Directory: directory, Source: sources[0].chain.Source, Transport: endpoint, Logger: slog.New(slog.DiscardHandler)}
	for _, source := range sources {
		config.Sources = append(config.Sources, source)
	}
	return runStore(t, config, sources[0].getCheckpoint())
}

func runStore(t *testing.T, config Config, checkpoint ledger.Checkpoint) (store *Store, stop func()) {
	store, err := Open(config)
	require.NoError(t, err)
	store.SetCheckpoint(checkpoint, nil)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { store.Run(ctx) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		require.NoError(t, store.Close())
	})
	t.Cleanup(stop)
	return store, stop
}

func startSingleStore(t *testing.T, sources ...*testSource) *Store {
	store, _ := startStore(t, t.TempDir(), transporttest.NewCluster(t, 1)[0], sources...)
	return store
}

// requireChain waits for each height, and fails at once on an entry that differs from the chain.
func requireChain(t *testing.T, store *Store, chain *ledgertest.Chain) {
	t.Helper()
	deadline := time.Now().Add(testTimeout)
	var view *View
	var heights []uint64
	var expectedRoots []common.Hash
	for height := uint64(firstHeight); height <= chain.Head(); height++ {
		var err error
		view, err = store.WaitForHeight(t.Context(), height)
		for err != nil && time.Now().Before(deadline) {
			view, err = store.WaitForHeight(t.Context(), height)
		}
		require.NoError(t, err)
		var root [1]common.Hash
		timestamp, err := view.GetTimestamp(height)
		require.NoError(t, errors.Join(err, view.GetEventsRoots([]uint64{height}, root[:])))
		require.Equal(t, chain.Header(height).EventsRoot, root[0])
		require.Equal(t, chain.Header(height).Timestamp, timestamp)
		heights, expectedRoots = append(heights, height), append(expectedRoots, chain.Header(height).EventsRoot)
	}
	roots := make([]common.Hash, len(heights))
	require.NoError(t, view.GetEventsRoots(heights, roots))
	require.Equal(t, expectedRoots, roots)
}

func requireMissing(t *testing.T, store *Store, height uint64) {
	t.Helper()
	_, err := store.GetViewWithHeight(height)
	require.Equal(t, apierror.HeadersMissing, apierror.ReasonOf(err))
}

func TestFillsEveryChunkWithoutLookups(t *testing.T) {
	source := newSource(chunkHeaderCount, 10, common.Address{1})
	store := startSingleStore(t, source)
	require.Eventually(t, func() bool { return store.GetHeaderCount() == chunkHeaderCount+10 }, testTimeout, time.Millisecond)
	requireChain(t, store, source.chain)
}

func TestFollowsCheckpoint(t *testing.T) {
	source := newSource(3, 0, common.Address{})
	store := startSingleStore(t, source)
	for range 5 {
		block := source.chain.AddBlock(ledger.Event{})
		requireMissing(t, store, block.Height)
		store.SetCheckpoint(source.getCheckpoint(), nil)
		requireChain(t, store, source.chain)
	}
	requireMissing(t, store, firstHeight-1)
}

func TestRestartNeedsNoSource(t *testing.T) {
	source, directory, endpoint := newSource(5, 5, common.Address{1}), t.TempDir(), transporttest.NewCluster(t, 1)[0]
	store, stop := startStore(t, directory, endpoint, source)
	requireChain(t, store, source.chain)
	stop()
	source.isDown.Store(true)
	store, _ = startStore(t, directory, endpoint, source)
	requireChain(t, store, source.chain)
}

func TestScanOfStoredChunksWaitsForTheLog(t *testing.T) {
	const headerCount = 3*chunkHeaderCount + 1
	source := newSource(headerCount, 0, common.Address{})
	store, stop := startStore(t, t.TempDir(), transporttest.NewCluster(t, 1)[0], source)
	waitUntil := func(condition func() bool) { require.Eventually(t, condition, testTimeout, time.Millisecond) }
	waitUntil(func() bool { return store.GetHeaderCount() == headerCount })
	for chunkIndex := range uint64(3) {
		require.NoError(t, store.table.writeEntries(chunkIndex*chunkHeaderCount+1000, make([]byte, entryBytes)))
	}
	stop()

	config, hasCaughtUp := store.config, make(chan struct{})
	config.WaitForLog = func(ctx context.Context) error {
		select {
		case <-hasCaughtUp:
		case <-ctx.Done():
		}
		return nil
	}
	source.requestCount.Store(0)
	store, _ = runStore(t, config, source.getCheckpoint())
	countRepairedChunks := func() (count int) {
		for chunkIndex := range uint64(3) {
			if store.view.Load().hasEntry(firstHeight + chunkIndex*chunkHeaderCount + 1000) {
				count++
			}
		}
		return count
	}
	waitUntil(func() bool { return store.GetHeaderCount() == headerCount && countRepairedChunks() == 1 })
	require.EqualValues(t, 1, source.requestCount.Load(), "the scanner waits after its first chunk")

	// A lookup finds and repairs damage without the scanner.
	for chunkIndex := uint64(0); countRepairedChunks() < 2; chunkIndex++ {
		waitUntil(func() bool {
			_, err := store.GetViewWithHeight(firstHeight + chunkIndex*chunkHeaderCount + 1000)
			return err == nil
		})
	}
	close(hasCaughtUp)
	waitUntil(func() bool { return store.GetHeaderCount() == headerCount && countRepairedChunks() == 3 })
}

func TestUnfreezeDiscardsHeightsAfterLastGoodHeight(t *testing.T) {
	original, replacement := newSource(5, 5, common.Address{1}), newSource(5, 5, common.Address{2})
	replacement.isDown.Store(true)
	store := startSingleStore(t, original, replacement)
	requireChain(t, store, original.chain)

	const lastGoodHeight = firstHeight + 4
	original.requestCount.Store(0)
	store.SetCheckpoint(replacement.getCheckpoint(), []uint64{lastGoodHeight})
	_, err := store.GetViewWithHeight(lastGoodHeight)
	require.NoError(t, err)
	// The original source still answers, with headers that the new checkpoint does not attest.
	require.Eventually(t, func() bool { return original.requestCount.Load() > 1 }, testTimeout, time.Millisecond)
	requireMissing(t, store, lastGoodHeight+1)

	replacement.isDown.Store(false)
	requireChain(t, store, replacement.chain)
}

func TestDamageIsRepairedFromPeerWhileSourceHangs(t *testing.T) {
	for name, damageTable := range map[string]func(*table) error{
		"overwritten": func(damaged *table) error {
			_, err := damaged.file.WriteAt([]byte("corrupt"), 3*entryBytes+timestampOffset)
			return err
		},
		"misplaced": func(damaged *table) error { return damaged.writeEntries(7, damaged.mappings[0][:entryBytes]) },
		"truncated": func(damaged *table) error { return damaged.file.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, endpoints := newSource(5, 5, common.Address{1}), transporttest.NewCluster(t, 2)
			store, _ := startStore(t, t.TempDir(), endpoints[0], source)
			peer, _ := startStore(t, t.TempDir(), endpoints[1], source)
			requireChain(t, store, source.chain)
			requireChain(t, peer, source.chain)
			source.isHung.Store(true)
			require.NoError(t, damageTable(store.table))
			requireChain(t, store, source.chain)
		})
	}
}

func FuzzPeerMessages(f *testing.F) {
	store, err := Open(Config{Directory: f.TempDir(), Transport: transporttest.NewCluster(f, 1)[0]})
	require.NoError(f, err)
	defer store.Close()
	store.SetCheckpoint(ledger.Checkpoint{}, nil)
	valid := newEntry(entryTag{}, ledger.Header{EventsRoot: common.Hash{1}})
	require.NoError(f, store.table.writeEntries(0, valid[:]))
	f.Add(valid[:])
	f.Add(make([]byte, 16))
	f.Fuzz(func(t *testing.T, input []byte) {
		require.LessOrEqual(t, store.view.Load().countValidEntries(0, input), uint64(len(input)/entryBytes))
		if response, err := store.handleGetEntries(t.Context(), 2, input); err == nil {
			require.Equal(t, valid[:], response)
		}
	})
}

func TestStoreIsUnwritableOnlyWhileItsOwnWritesFail(t *testing.T) {
	source := newSource(3, 0, common.Address{})
	store, err := Open(Config{
		Directory: t.TempDir(), Source: source.chain.Source, Transport: transporttest.NewCluster(t, 1)[0], Sources: []bcrv1connect.SourceServiceClient{source},
	})
	require.NoError(t, err)
	defer store.Close()
	store.writeTimeout = 0
	store.SetCheckpoint(source.getCheckpoint(), nil)
	fillTable := func() error {
		return store.fillRange(t.Context(), store.view.Load(), heightRange{firstHeight, source.chain.Head()})
	}
	source.isDown.Store(true)
	require.Error(t, fillTable())
	require.NoError(t, store.CheckWritable())

	source.isDown.Store(false)
	writable := store.table.file
	readOnly, err := os.Open(writable.Name())
	require.NoError(t, err)
	defer readOnly.Close()
	store.table.file = readOnly
	require.Error(t, fillTable())
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(store.CheckWritable()))

	store.table.file = writable
	require.NoError(t, fillTable())
	require.NoError(t, store.CheckWritable())
}
