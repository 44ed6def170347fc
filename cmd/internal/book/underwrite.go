package book

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	batchSize          = 2000
	maxBatchesInFlight = 16
	// maxBatchDelay is how much longer than the fastest batch another may take without reducing the batches in flight. It is a quarter of
	// the client's attempt timeout, since their number can double before a slow one ends.
	maxBatchDelay = 750 * time.Millisecond

	// Invalid is the kind of a row without a valid wallet.
	Invalid = bcrv1.VerdictKind_VERDICT_KIND_UNSPECIFIED
)

// Summary counts the rows of each kind.
type Summary map[bcrv1.VerdictKind]int

// String lists the counts.
func (s Summary) String() string {
	var counts []string
	for _, kind := range slices.Sorted(maps.Keys(s)) {
		counts = append(counts, fmt.Sprintf("%d %s", s[kind], formatKind(kind)))
	}
	return strings.Join(counts, ", ")
}

// GetWorstKind returns the first of Invalid, EVENTS_FOUND, UNKNOWN and PENDING that a row has, or else CLEAN.
func (s Summary) GetWorstKind() bcrv1.VerdictKind {
	for _, kind := range []bcrv1.VerdictKind{
		Invalid, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, bcrv1.VerdictKind_VERDICT_KIND_PENDING,
	} {
		if s[kind] > 0 {
			return kind
		}
	}
	return bcrv1.VerdictKind_VERDICT_KIND_CLEAN
}

// Underwriter gets the verdicts of a book under one policy.
type Underwriter struct {
	Registry bcrv1connect.RegistryServiceClient
	Policy   *bcrv1.Policy
	// Certifier, unless nil, requests the verdicts in place of Registry. Its wallets are the valid entries.
	Certifier *client.BookCertifier
	Format
	// ReportProgress is called with the row count of each batch that is written, never concurrently.
	ReportProgress func(rowCount int)
}

// WriteVerdicts writes one result for each entry, in order. Batches are requested concurrently, and each is
// evaluated at its own commit index.
func (u Underwriter) WriteVerdicts(ctx context.Context, entries []Entry, output io.Writer) (Summary, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	summary, window, timer := make(Summary), parallel.NewWindow(1, maxBatchesInFlight), batchTimer{startTimes: map[int]time.Time{}, minDuration: math.MaxInt64}
	// A batch owns output and summary from when its predecessor is written until it is written itself.
	lastWritten := make(chan struct{})
	close(lastWritten)
	for batchIndex, batch := range u.splitBatches(entries) {
		previousWritten, written := lastWritten, make(chan struct{})
		lastWritten = written
		window.AcquireSlot(ctx) // fetchResults reports the end of ctx.
		group.Go(func() error {
			timer.startBatch(batchIndex)
			results, err := u.fetchResults(ctx, batchIndex, batch)
			if err != nil {
				return err
			}
			window.ReleaseSlot(timer.finishBatch(batchIndex))
			var encoded bytes.Buffer
			if err := u.encodeResults(&encoded, slices.Values(results), batchIndex == 0); err != nil {
				return err
			}
			select {
			case <-previousWritten:
			case <-ctx.Done():
				return ctx.Err()
			}
			if _, err := encoded.WriteTo(output); err != nil {
				return err
			}
			for i := range results {
				summary[results[i].kind]++
			}
			u.ReportProgress(len(results))
			close(written)
			return nil
		})
	}
	return summary, group.Wait()
}

// batchTimer tells the delay that concurrent batches cause each other from the latency of one.
type batchTimer struct {
	mutex sync.Mutex
	// startTimes has the batches in flight, by index.
	startTimes  map[int]time.Time
	minDuration time.Duration
}

func (t *batchTimer) startBatch(batchIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes[batchIndex] = time.Now()
}

// finishBatch reports whether this batch or another in flight is delayed, since connections can share a link unequally.
func (t *batchTimer) finishBatch(batchIndex int) (isDelayed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.minDuration = min(t.minDuration, time.Since(t.startTimes[batchIndex]))
	oldestTime := slices.MinFunc(slices.Collect(maps.Values(t.startTimes)), time.Time.Compare)
	delete(t.startTimes, batchIndex)
	return time.Since(oldestTime)-t.minDuration > maxBatchDelay
}

func (u Underwriter) splitBatches(entries []Entry) (batches [][]Entry) {
	if u.Certifier == nil {
		return slices.Collect(slices.Chunk(entries, batchSize))
	}
	sizes := u.Certifier.ListBatchSizes()
	for _, walletCount := range sizes[:len(sizes)-1] {
		end := 0
		for ; walletCount > 0; end++ {
			if entries[end].Err == nil {
				walletCount--
			}
		}
		batches, entries = append(batches, entries[:end]), entries[end:]
	}
	return append(batches, entries)
}

func (u Underwriter) fetchVerdicts(ctx context.Context, batchIndex int, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	if u.Certifier == nil {
		return u.Registry.BatchGetVerdicts(ctx, request)
	}
	response, err := u.Certifier.CertifyBatch(ctx, batchIndex, &bcrv1.CertifyBookRequest{Wallets: request.GetWallets(), Policy: request.GetPolicy()})
	return &bcrv1.BatchGetVerdictsResponse{CommitIndex: response.GetCommitIndex(), Verdicts: response.GetVerdicts()}, err
}

func (u Underwriter) fetchResults(ctx context.Context, batchIndex int, entries []Entry) ([]result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request := &bcrv1.BatchGetVerdictsRequest{Policy: AdvanceLenderClock(u.Policy)}
	for _, entry := range entries {
		if entry.Err == nil {
			request.Wallets = append(request.Wallets, hexfield.FormatAddress(entry.Wallet))
		}
	}
	response, err := u.fetchVerdicts(ctx, batchIndex, request)
	// Wallets with many claims can make the response too large.
	if middle := len(entries) / 2; middle > 0 && u.Certifier == nil && apierror.ReasonOf(err) == apierror.LimitExceeded {
		firstHalf, firstErr := u.fetchResults(ctx, batchIndex, entries[:middle])
		secondHalf, secondErr := u.fetchResults(ctx, batchIndex, entries[middle:])
		return append(firstHalf, secondHalf...), cmp.Or(firstErr, secondErr)
	}
	if err != nil {
		return nil, fmt.Errorf("get the verdicts from line %d: %w", entries[0].Line, err)
	}
	verdicts := response.GetVerdicts()
	if len(verdicts) != len(request.Wallets) {
		return nil, fmt.Errorf("the registry returned %d verdicts for %d wallets", len(verdicts), len(request.Wallets))
	}
	results := make([]result, len(entries))
	for i, entry := range entries {
		if entry.Err != nil {
			results[i] = newInvalidResult(&entry)
			continue
		}
		results[i], verdicts = newResult(response.GetCommitIndex(), verdicts[0]).forEntry(&entry), verdicts[1:]
	}
	return results, nil
}
