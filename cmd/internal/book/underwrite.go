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
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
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

var unclaimedReason = display.FormatVerdictReason(bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED)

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

// GetWorstKind returns Invalid if a row is, and otherwise the combined kind of the rows.
func (s Summary) GetWorstKind() bcrv1.VerdictKind {
	if s[Invalid] > 0 {
		return Invalid
	}
	kinds := slices.DeleteFunc(slices.Collect(maps.Keys(s)), func(kind bcrv1.VerdictKind) bool { return s[kind] == 0 })
	kind, _ := verdictrank.SelectWorst(len(kinds), func(index int) bcrv1.VerdictKind { return kinds[index] })
	return kind
}

// Underwriter gets the verdicts of a book under one policy.
type Underwriter struct {
	Registry bcrv1connect.RegistryServiceClient
	Policy   *bcrv1.Policy
	// Certifier, unless nil, requests the verdicts in place of Registry. Its wallets are the valid entries.
	Certifier *client.BookCertifier
	// Combined and CombinedCertifier replace the fields above if Format.Chains is set.
	Combined          *client.Combined
	CombinedCertifier *client.CombinedCertifier
	Format
	// ReportProgress is called with the row count of each batch that is written, never concurrently.
	ReportProgress func(rowCount int)
	// ReportUnclaimed, unless nil, is called likewise for each row or part that is HISTORY_UNCLAIMED. chain is empty without Format.Chains.
	ReportUnclaimed func(chain string)
}

// WriteVerdicts writes one result for each entry or group, in order. Batches are requested concurrently, and each is
// evaluated at its own commit index.
func (u Underwriter) WriteVerdicts(ctx context.Context, entries []Entry, output io.Writer) (Summary, error) {
	if !u.IsGrouped {
		return u.processBatches(ctx, entries, func(results []result, batchIndex int) (func() error, error) {
			var encoded bytes.Buffer
			err := u.encodeResults(&encoded, slices.Values(results), batchIndex == 0)
			return func() error { _, err := encoded.WriteTo(output); return err }, err
		})
	}
	groups, err := newGroupTable(entries, u.KeptColumns[0])
	if err == nil {
		_, err = u.processBatches(ctx, entries, func(results []result, _ int) (func() error, error) {
			return func() error { groups.addResults(results); return nil }, nil
		})
	}
	if err != nil {
		return nil, err
	}
	return groups.writeRows(output, u.Format)
}

// processBatches calls prepareBatch concurrently with the results of each batch, and the functions that it returns in order.
func (u Underwriter) processBatches(ctx context.Context, entries []Entry, prepareBatch func([]result, int) (func() error, error)) (Summary, error) {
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
			writeBatch, err := prepareBatch(results, batchIndex)
			if err != nil {
				return err
			}
			select {
			case <-previousWritten:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := writeBatch(); err != nil {
				return err
			}
			for i := range results {
				summary[results[i].kind]++
				u.reportUnclaimed(&results[i])
			}
			u.ReportProgress(len(results))
			close(written)
			return nil
		})
	}
	return summary, group.Wait()
}

func (u Underwriter) reportUnclaimed(row *result) {
	switch {
	case u.ReportUnclaimed == nil:
	case row.parts != nil:
		for _, chain := range row.parts.unclaimedChains {
			u.ReportUnclaimed(chain)
		}
	case row.Reason == unclaimedReason:
		u.ReportUnclaimed("")
	}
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
	var sizes []int
	switch {
	case u.Certifier != nil:
		sizes = u.Certifier.ListBatchSizes()
	case u.CombinedCertifier != nil:
		sizes = u.CombinedCertifier.ListBatchSizes()
	default:
		return slices.Collect(slices.Chunk(entries, batchSize))
	}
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

// fetchWalletResults returns a result for each of wallets.
func (u Underwriter) fetchWalletResults(ctx context.Context, batchIndex int, wallets []string) ([]result, error) {
	if u.Combined != nil {
		return u.fetchCombinedResults(ctx, batchIndex, wallets)
	}
	var response interface {
		GetCommitIndex() uint64
		GetVerdicts() []*bcrv1.Verdict
	}
	var err error
	if lenderPolicy := AdvanceLenderClock(u.Policy); u.Certifier == nil {
		response, err = u.Registry.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: lenderPolicy})
	} else {
		response, err = u.Certifier.CertifyBatch(ctx, batchIndex, &bcrv1.CertifyBookRequest{Wallets: wallets, Policy: lenderPolicy})
	}
	results := make([]result, len(response.GetVerdicts()))
	for i, verdict := range response.GetVerdicts() {
		results[i] = newResult(response.GetCommitIndex(), verdict)
	}
	return results, err
}

func (u Underwriter) fetchResults(ctx context.Context, batchIndex int, entries []Entry) ([]result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	wallets := make([]string, 0, len(entries))
	for _, entry := range entries {
		if entry.Err == nil {
			wallets = append(wallets, hexfield.FormatAddress(entry.Wallet))
		}
	}
	results, err := u.fetchWalletResults(ctx, batchIndex, wallets)
	// Wallets with many claims can make the response too large.
	if middle := len(entries) / 2; middle > 0 && u.Certifier == nil && u.CombinedCertifier == nil && apierror.ReasonOf(err) == apierror.LimitExceeded {
		firstHalf, firstErr := u.fetchResults(ctx, batchIndex, entries[:middle])
		secondHalf, secondErr := u.fetchResults(ctx, batchIndex, entries[middle:])
		return append(firstHalf, secondHalf...), cmp.Or(firstErr, secondErr)
	}
	if err != nil {
		return nil, fmt.Errorf("get the verdicts from line %d: %w", entries[0].Line, err)
	}
	if len(results) != len(wallets) {
		return nil, fmt.Errorf("the registry returned %d verdicts for %d wallets", len(results), len(wallets))
	}
	// From the end, each wallet's result moves to the index of its entry.
	walletIndex, results := len(wallets), append(results, make([]result, len(entries)-len(wallets))...)
	for i := len(entries) - 1; i >= 0; i-- {
		if entries[i].Err != nil {
			results[i] = newInvalidResult(&entries[i])
		} else {
			walletIndex--
			results[i] = results[walletIndex].forEntry(&entries[i])
		}
	}
	return results, nil
}
