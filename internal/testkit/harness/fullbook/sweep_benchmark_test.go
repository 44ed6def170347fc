package fullbook

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// These imitate a replica's feed.
const (
	replayBatchInterval, replayMessageInterval = 10 * time.Millisecond, 100 * time.Millisecond
	replayMessageRecords                       = 2048
	// A false claim is announced as refuted replayRefutationBatches after its seal.
	replayRefutationBatches = 20
)

type replayBatch struct {
	records, omissions []byte
	falseSequences     []uint64
}

// replayRegistry serves a book's claims, repeated, at a fixed rate. It assigns none, so each watcher is a backup for all.
type replayRegistry struct {
	watcher.Registry
	state       *bcrv1.GetRegistryResponse
	filters     []*bcrv1.SweepFilter
	batches     []replayBatch
	batchLength int
	startTime   time.Time
}

func (r *replayRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return r.state, nil
}

func (r *replayRegistry) GetClaim(context.Context, *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	return &bcrv1.GetClaimResponse{Claim: &bcrv1.SealedClaim{Status: bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, Checkpoint: r.state.GetCheckpoint()}}, nil
}

// FollowSweep is silent for the two seconds in the middle of the load, as after the crash of a replica.
func (r *replayRegistry) FollowSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	if request.GetSeriesOnly() {
		<-ctx.Done()
	}
	filters := r.filters
	for next := int(max(request.GetFromSequence(), 1)-1) / r.batchLength; ctx.Err() == nil; {
		end := min(int(time.Since(r.startTime)/replayBatchInterval), len(r.batches)+replayRefutationBatches)
		if sinceCrash := end - len(r.batches)/2; sinceCrash >= 0 && sinceCrash < int(2*time.Second/replayBatchInterval) {
			end = next
		}
		response := &bcrv1.StreamSweepResponse{RegistryEpoch: 1, Filters: filters}
		filters = nil
		var records [][]byte
		for first := next; next < end && (next-first)*r.batchLength < replayMessageRecords; next++ {
			if next < len(r.batches) {
				records = append(records, r.batches[next].records)
			}
			if next >= replayRefutationBatches {
				refuted := &r.batches[next-replayRefutationBatches]
				response.RefutedSequences = append(response.RefutedSequences, refuted.falseSequences...)
				response.StoredOmissions = append(response.StoredOmissions, refuted.omissions...)
			}
		}
		response.Records = bytes.Join(records, nil)
		response.CommitIndex, response.NextSequence = uint64(next), uint64(1+min(next, len(r.batches))*r.batchLength)
		if err := handle(response); err != nil {
			return err
		}
		if next == end {
			_ = wait.Sleep(ctx, replayMessageInterval*3/4+rand.N(replayMessageInterval/2)) // The loop checks ctx.
		}
	}
	return ctx.Err()
}

func newReplayRegistry(b *testing.B, book *Book, checkpoint *ledger.Checkpoint, rate int, duration time.Duration) *replayRegistry {
	truth, err := newGroundTruth(book.Chain)
	require.NoError(b, err)
	replayed := &replayRegistry{
		state:       &bcrv1.GetRegistryResponse{RegistryId: common.Hash{}.Hex(), RegistryEpoch: 1, Checkpoint: checkpoint.ToProto()},
		batchLength: rate / int(time.Second/replayBatchInterval), batches: make([]replayBatch, duration/replayBatchInterval),
	}
	for id, filter := range truth.filters {
		replayed.filters = append(replayed.filters, &bcrv1.SweepFilter{FilterId: uint64(id), Encoded: filter.Encode()})
	}
	records := make([]claim.SweepRecord, replayed.batchLength)
	for batchIndex := range replayed.batches {
		batch := &replayed.batches[batchIndex]
		for i := range records {
			sequence := uint64(1 + batchIndex*len(records) + i)
			planned := &book.Claims[sequence%uint64(len(book.Claims))]
			records[i] = claim.SweepRecord{
				Sequence: sequence, CommitIndex: uint64(1 + batchIndex), FilterID: uint64(planned.FilterIndex), FromHeight: uint64(planned.FromHeight),
				ThroughHeight: uint64(planned.ThroughHeight), DeadlineClockMs: uint64(batchIndex), MemberCount: planned.CountMembers(),
				HasSubject: true, Subject: truth.getWallet(planned),
			}
			if planned.IsFalse {
				batch.falseSequences = append(batch.falseSequences, sequence)
				omission := claim.StoredOmission{Sequence: sequence, Position: ledger.Position{Height: uint64(planned.OmittedHeight)}}
				batch.omissions = claim.AppendStoredOmissions(batch.omissions, []claim.StoredOmission{omission})
			}
		}
		batch.records = claim.AppendSweepRecords(nil, records)
	}
	return replayed
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLowestCheckedCount(b *testing.B, metrics prometheus.Gatherer) int {
	families, err := metrics.Gather()
	require.NoError(b, err)
	var counts []int
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "bcr_watcher_checked_claims_total" {
				counts = append(counts, int(metric.GetCounter().GetValue()))
			}
		}
	}
	return slices.Min(counts)
}

// BenchmarkSweep replays the book in BCR_BENCH_BOOK to one process of backups, with the index of the source directory
// BCR_BENCH_SOURCE. It includes everything but HTTP and the watchers' own refutations.
func BenchmarkSweep(b *testing.B) {
	if os.Getenv("BCR_BENCH_BOOK") == "" {
		b.Skip("set BCR_BENCH_BOOK to a file of bcr-harness book plan, and BCR_BENCH_SOURCE to the data directory of its chain")
	}
	book, err := LoadBook(os.Getenv("BCR_BENCH_BOOK"))
	require.NoError(b, err)
	b.Run("rate=60000/watchers=20", func(b *testing.B) { measureSweep(b, book, 60_000, 20) })
	b.Run("rate=60000/watchers=1", func(b *testing.B) { measureSweep(b, book, 60_000, 1) })
	b.Run("rate=10000/watchers=100", func(b *testing.B) { measureSweep(b, book, 10_000, 100) })
}

func measureSweep(b *testing.B, book *Book, rate, watcherCount int) {
	const duration, ballastBytes = 10 * time.Second, 2 << 20
	defer runtime.KeepAlive(make([]byte, ballastBytes*watcherCount)) // As in bcr watcher.
	var cpuTime, largestLag time.Duration
	for b.Loop() {
		reader, err := index.OpenReader(b.Context(), filepath.Join(os.Getenv("BCR_BENCH_SOURCE"), "index"))
		require.NoError(b, err)
		coverage, err := reader.GetCoverage(b.Context())
		require.NoError(b, err)
		replayed, metrics := newReplayRegistry(b, book, reader.GetMappedCheckpoint(), rate, duration), prometheus.NewRegistry()
		config := watcher.Config{
			Genesis: &genesis.Genesis{Source: ledger.Source{ID: coverage.SourceID}}, Registry: replayed, Indexes: &watcher.IndexSet{},
			Metrics: watcher.NewMetrics(metrics), Logger: slog.Default(),
		}
		config.Indexes.Add("local", reader)
		filter, err := claim.DecodeFilter(replayed.filters[0].GetEncoded())
		require.NoError(b, err)
		index.Preload(b.Context(), reader, filter) // As bcr watcher does at its start.
		ctx, cancel := context.WithCancel(b.Context())
		var group sync.WaitGroup
		replayed.startTime, cpuTime = time.Now(), cpuTime-getProcessTime(b)
		for number := range watcherCount {
			config.Payee = common.Address{byte(number)}
			started := watcher.New(config)
			group.Go(func() { assert.NoError(b, started.Run(ctx)) })
		}
		for checkedCount := 0; checkedCount < len(replayed.batches)*replayed.batchLength; {
			time.Sleep(time.Second / 4)
			checkedCount = getLowestCheckedCount(b, metrics)
			largestLag = max(largestLag, time.Since(replayed.startTime)-time.Duration(checkedCount)*time.Second/time.Duration(rate))
		}
		cpuTime += getProcessTime(b)
		cancel()
		group.Wait()
		require.NoError(b, reader.Close())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpuTime)/(float64(b.N*watcherCount*rate)*duration.Seconds()), "cpu-ns/check")
	b.ReportMetric(largestLag.Seconds(), "largest-lag-s")
}
