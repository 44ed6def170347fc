package book

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	batchSize          = 2000
	maxBatchesInFlight = 16
	// maxBufferedRows take about 500 MiB.
	maxBufferedRows = 1 << 21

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
	// ReportProgress is called with the row count of each batch that is received, never concurrently.
	ReportProgress func(rowCount int)
}

// WriteVerdicts writes one result for each entry, in order. Batches are requested concurrently, and each is
// evaluated at its own commit index.
func (u Underwriter) WriteVerdicts(ctx context.Context, entries []Entry, output io.Writer) (Summary, error) {
	summary, buffered, rowCount := make(Summary), bufio.NewWriterSize(output, 1<<20), maxBufferedRows
	if u.Certifier != nil {
		rowCount = len(entries)
	}
	for start := 0; start < len(entries); start += rowCount {
		rows, err := u.fetchRows(ctx, entries[start:min(start+rowCount, len(entries))], summary)
		if err == nil {
			err = u.encodeResults(buffered, slices.Values([]result{}), start == 0)
		}
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			_, _ = buffered.Write(row) // The next flush reports a failure.
		}
	}
	return summary, buffered.Flush()
}

// fetchRows returns the encoded result of each entry, and counts it in summary.
func (u Underwriter) fetchRows(ctx context.Context, entries []Entry, summary Summary) ([][]byte, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	rows := make([][]byte, len(entries))
	var summaryMutex sync.Mutex
	for batchIndex, entryIndexes := range u.splitBatches(entries) {
		group.Go(func() error {
			batch := make([]Entry, len(entryIndexes))
			for i, entryIndex := range entryIndexes {
				batch[i] = entries[entryIndex]
			}
			results, err := u.fetchResults(ctx, batchIndex, batch)
			if err != nil {
				return err
			}
			encoded, err := u.encodeRows(results)
			for i, row := range encoded {
				rows[entryIndexes[i]] = row
			}
			summaryMutex.Lock()
			defer summaryMutex.Unlock()
			for i := range results {
				summary[results[i].kind]++
			}
			u.ReportProgress(len(results))
			return err
		})
	}
	return rows, group.Wait()
}

// splitBatches returns the indexes of the entries of each batch. The leaves of a certificate keep the order of the book.
func (u Underwriter) splitBatches(entries []Entry) (batches [][]int32) {
	if u.Certifier == nil {
		return slices.Collect(slices.Chunk(sortByWalletPrefix(entries), batchSize))
	}
	sizes := u.Certifier.ListBatchSizes()
	batches = make([][]int32, len(sizes))
	batchIndex, walletCount := 0, 0
	for i := range entries {
		if walletCount == sizes[batchIndex] && batchIndex < len(sizes)-1 {
			batchIndex, walletCount = batchIndex+1, 0
		}
		if batches[batchIndex] = append(batches[batchIndex], int32(i)); entries[i].Err == nil {
			walletCount++
		}
	}
	return batches
}

// sortByWalletPrefix returns the indexes of entries in the order of the first two bytes of their wallets. A replica then
// reads each block of its state once, instead of once for each wallet in it.
func sortByWalletPrefix(entries []Entry) []int32 {
	buckets := make([][]int32, 1<<16)
	for i := range entries {
		bucket := &buckets[binary.BigEndian.Uint16(entries[i].Wallet[:])]
		*bucket = append(*bucket, int32(i))
	}
	return slices.Concat(buckets...)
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
	request := &bcrv1.BatchGetVerdictsRequest{Policy: u.Policy}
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
