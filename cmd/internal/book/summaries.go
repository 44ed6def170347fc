package book

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

// Summarizer gets the event counts of a book under one policy.
type Summarizer struct {
	// FetchSummaries returns one for each of wallets. Calls are concurrent.
	FetchSummaries func(ctx context.Context, wallets []string) ([]*bcrv1.CombinedSummary, error)
	Bounds         summary.Bounds
	Format
	// ReportProgress is as in Underwriter.
	ReportProgress func(rowCount int)
}

// summaryRow is one output row.
type summaryRow struct {
	// entry is the row's, or of a group the first that is invalid, or else incomplete, or else any.
	entry *Entry
	// counted has the sum of a group's wallets, and then no parts. It is nil for an invalid entry without a group.
	counted     *bcrv1.CombinedSummary
	walletCount int
}

// Results counts the rows of a Summarizer by their result.
type Results struct {
	Counts       [summary.NotMet + 1]int
	InvalidCount int
}

// WriteSummaries writes one row for each entry or group, in order. Each batch is read at its own commit index.
func (s Summarizer) WriteSummaries(ctx context.Context, entries []Entry, output io.Writer) (results Results, err error) {
	reader := batchReader[summaryRow]{fetchWallets: s.fetchRows, bindEntry: func(row *summaryRow, entry *Entry) { row.entry = entry }}
	batches := slices.Collect(slices.Chunk(entries, batchSize))
	if !s.IsGrouped {
		err = reader.readBatches(ctx, batches, func(rows []summaryRow, batchIndex int) (func() error, error) {
			var encoded bytes.Buffer
			return func() error {
				s.countResults(&results, rows)
				s.ReportProgress(len(rows))
				_, err := encoded.WriteTo(output)
				return err
			}, s.encodeRows(&encoded, rows, batchIndex == 0)
		})
		return results, err
	}
	indexes, groupCount, err := assignGroups(entries, s.KeptColumns[0])
	if err != nil {
		return results, err
	}
	groups := summaryGroups{indexes: indexes, rows: make([]summaryRow, groupCount), members: make(map[groupMember]struct{}, len(entries))}
	err = reader.readBatches(ctx, batches, func(rows []summaryRow, _ int) (func() error, error) {
		return func() error { groups.addRows(rows); s.ReportProgress(len(rows)); return nil }, nil
	})
	if err != nil {
		return results, err
	}
	s.countResults(&results, groups.rows)
	buffered := bufio.NewWriter(output)
	return results, cmp.Or(s.encodeRows(buffered, groups.rows, true), buffered.Flush())
}

func (s Summarizer) fetchRows(ctx context.Context, _ int, wallets []string) ([]summaryRow, error) {
	summaries, err := s.FetchSummaries(ctx, wallets)
	rows := make([]summaryRow, len(summaries))
	for i := range rows {
		rows[i].counted = summaries[i]
	}
	return rows, err
}

func (s Summarizer) countResults(results *Results, rows []summaryRow) {
	for _, row := range rows {
		if row.entry.Err != nil {
			results.InvalidCount++
		} else {
			results.Counts[s.Bounds.Check(row.counted)]++
		}
	}
}

type groupMember struct {
	groupIndex int32
	wallet     common.Address
}

// summaryGroups adds up the rows of a book for each group of assignGroups.
type summaryGroups struct {
	// indexes has the group of each entry that has yet to be added.
	indexes []int32
	rows    []summaryRow
	// members keeps a wallet with several loans from being counted again.
	members map[groupMember]struct{}
}

// addRows takes the rows of the next entries.
func (g *summaryGroups) addRows(rows []summaryRow) {
	for i, added := range rows {
		group, member := &g.rows[g.indexes[i]], groupMember{g.indexes[i], added.entry.Wallet}
		if group.walletCount++; group.walletCount == 1 {
			group.entry, group.counted = added.entry, &bcrv1.CombinedSummary{Complete: true, Timestamp: added.counted.GetTimestamp()}
		}
		sum := group.counted
		if added.entry.Err != nil && group.entry.Err == nil || sum.GetComplete() && !added.counted.GetComplete() {
			group.entry, sum.Complete, sum.Chain, sum.Reason = added.entry, false, added.counted.GetChain(), added.counted.GetReason()
		}
		if _, isRepeated := g.members[member]; !isRepeated && added.entry.Err == nil {
			g.members[member] = struct{}{}
			sum.Tallies, sum.Timestamp = summary.AddTallies(sum.Tallies, added.counted.GetTallies()...), min(sum.GetTimestamp(), added.counted.GetTimestamp())
		}
	}
	g.indexes = g.indexes[len(rows):]
}
