package book

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// Invalid is the kind of a row without a valid wallet.
const Invalid = bcrv1.VerdictKind_VERDICT_KIND_UNSPECIFIED

var unclaimedReason = display.FormatVerdictReason(bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED)

// batchBuffers hold the encoded rows of a batch, which take megabytes with several chains.
var batchBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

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
			encoded := batchBuffers.Get().(*bytes.Buffer)
			encoded.Reset()
			return func() error {
				defer batchBuffers.Put(encoded)
				_, err := encoded.WriteTo(output)
				return err
			}, u.encodeResults(encoded, slices.Values(results), batchIndex == 0)
		})
	}
	indexes, groupCount, err := assignGroups(entries, u.KeptColumns[0])
	groups := &groupTable{indexes: indexes, rows: make([]result, groupCount)}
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

// processBatches is batchReader.readBatches, and counts the results.
func (u Underwriter) processBatches(ctx context.Context, entries []Entry, prepareBatch func([]result, int) (func() error, error)) (Summary, error) {
	summary := make(Summary)
	return summary, u.newBatchReader().readBatches(ctx, u.splitBatches(entries), func(results []result, batchIndex int) (func() error, error) {
		writeBatch, err := prepareBatch(results, batchIndex)
		return func() error {
			for i := range results {
				summary[results[i].kind]++
				u.reportUnclaimed(&results[i])
			}
			u.ReportProgress(len(results))
			return writeBatch()
		}, err
	})
}

func (u Underwriter) newBatchReader() batchReader[result] {
	return batchReader[result]{fetchWallets: u.fetchWalletResults, bindEntry: bindResult, hasFixedBatches: u.Certifier != nil || u.CombinedCertifier != nil}
}

func bindResult(row *result, entry *Entry) {
	if entry.Err != nil {
		*row = newInvalidResult(entry)
	}
	row.Line, row.keptCells = entry.Line, entry.KeptCells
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
