package book

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Follower reports the changes of the verdicts of a book under one policy.
type Follower struct {
	// FollowVerdicts is that of a client.Client, or its FollowBook with the result of IsInOutage.
	FollowVerdicts func(context.Context, *bcrv1.StreamVerdictsRequest, func(*bcrv1.StreamVerdictsResponse) error) error
	// FollowAfterOutage, unless nil, replaces FollowVerdicts once the output has no unended outage. A follower that reports
	// outages for each wallet thus still ends one that an earlier run reported for the whole book.
	FollowAfterOutage func(context.Context, *bcrv1.StreamVerdictsRequest, func(*bcrv1.StreamVerdictsResponse) error) error
	Policy            *bcrv1.Policy
	Format
	// CursorPath, unless empty, is the file from which a later run knows what this one has reported.
	CursorPath string
	// SyncOutput, unless nil, makes the output durable. It is called concurrently.
	SyncOutput func() error
	// OmitsHeader continues the CSV of an earlier run.
	OmitsHeader bool
}

// changeWriter is one run of a Follower.
type changeWriter struct {
	Follower
	*walletIndex
	cursors *cursorTable
	// mutex guards output.
	mutex  sync.Mutex
	output io.Writer
}

// WriteChanges writes a result for each invalid entry, and then for each entry whenever its verdict differs from the last
// that was written, until an error occurs or ctx ends. After a crash, a result may be repeated but is never missing.
func (f Follower) WriteChanges(ctx context.Context, entries []Entry, output io.Writer) (err error) {
	writer := &changeWriter{Follower: f, walletIndex: newWalletIndex(entries), output: output}
	writer.isChangeLog = true
	if writer.cursors, err = openCursorTable(f.CursorPath, writer.entries); err != nil {
		return err
	}
	defer writer.cursors.closeFile()
	var invalid []result
	for i := range entries {
		if entries[i].Err != nil {
			invalid = append(invalid, newInvalidResult(&entries[i]))
		}
	}
	if err := writer.encodeResults(output, slices.Values(invalid), !f.OmitsHeader); err != nil {
		return err
	}
	if err := writer.recoverOutage(); err != nil {
		return err
	}
	if f.FollowAfterOutage == nil {
		return f.FollowVerdicts(ctx, writer.buildRequest(), writer.writeResponse)
	}
	if f.IsInOutage() {
		if err := writer.followUntilOutageEnds(ctx); err != nil {
			return err
		}
	}
	return f.FollowAfterOutage(ctx, writer.buildRequest(), writer.writeResponse)
}

// buildRequest returns the request that resumes after the rows that have been written.
func (w *changeWriter) buildRequest() *bcrv1.StreamVerdictsRequest {
	request := &bcrv1.StreamVerdictsRequest{Wallets: make([]string, len(w.wallets)), Cursors: make([]uint64, len(w.wallets))}
	for i, wallet := range w.wallets {
		request.Wallets[i], request.Cursors[i] = hexfield.FormatAddress(wallet), w.getWalletCursor(i)
	}
	request.Policy = AdvanceLenderClock(w.Policy)
	return request
}

// getWalletCursor returns the cursor that all entries of a wallet have, or else client.UnconfirmedCursor.
func (w *changeWriter) getWalletCursor(walletIndex int) uint64 {
	cursor := w.cursors.getCursor(w.starts[walletIndex])
	for i := w.starts[walletIndex] + 1; i < w.starts[walletIndex+1]; i++ {
		if w.cursors.getCursor(i) != cursor {
			return client.UnconfirmedCursor
		}
	}
	return cursor
}

// entryChange is a change of the entry at an index of walletIndex.entries.
type entryChange struct {
	index int
	*bcrv1.VerdictChange
}

// writeResponse invalidates the cursors before it writes. Otherwise a crash could leave the cursor of a verdict that the output
// has superseded, and a return to that verdict would go unreported.
func (w *changeWriter) writeResponse(response *bcrv1.StreamVerdictsResponse) error {
	var changes []entryChange
	needsSync := false
	for _, change := range response.GetChanges() {
		if len(change.GetWallets()) == 0 && change.GetCursor() == 0 {
			return w.writeOutage(response.GetCommitIndex(), change) // It is the only change of its response.
		}
		for _, text := range change.GetWallets() {
			wallet, err := hexfield.ParseAddress("wallet", text)
			index, isInBook := slices.BinarySearchFunc(w.wallets, wallet, common.Address.Cmp)
			if err != nil || !isInBook {
				return fmt.Errorf("the registry reported the wallet %.50q, which is not in the book", text)
			}
			for i := w.starts[index]; i < w.starts[index+1]; i++ {
				if cursor := w.cursors.getCursor(i); cursor == 0 || cursor != change.GetCursor() {
					changes, needsSync = append(changes, entryChange{i, change}), w.invalidateCursor(i) || needsSync
				}
			}
		}
	}
	if len(changes) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	err := w.encodeChanges(&encoded, response.GetCommitIndex(), changes)
	if err == nil && needsSync {
		err = w.cursors.syncFile()
	}
	if err != nil {
		return err
	}
	w.mutex.Lock()
	_, err = encoded.WriteTo(w.output)
	w.mutex.Unlock()
	if err == nil && w.SyncOutput != nil {
		err = w.SyncOutput()
	}
	if err != nil {
		return err
	}
	for _, change := range changes {
		w.cursors.setCursor(change.index, change.GetCursor())
	}
	return nil
}

// invalidateCursor reports whether the entry at index had a cursor, which it replaces with client.UnconfirmedCursor.
func (w *changeWriter) invalidateCursor(index int) (hadCursor bool) {
	if hadCursor = w.cursors.getCursor(index) != 0; hadCursor {
		w.cursors.setCursor(index, client.UnconfirmedCursor)
	}
	return hadCursor
}

func (w *changeWriter) encodeChanges(output io.Writer, commitIndex uint64, changes []entryChange) error {
	return w.encodeResults(output, func(yield func(result) bool) {
		var row result
		for i, change := range changes {
			if i == 0 || change.VerdictChange != changes[i-1].VerdictChange {
				row = w.newChangeResult(commitIndex, change.VerdictChange)
				row.Time = time.Now().UTC().Format(time.RFC3339)
			}
			entry := w.entries[change.index]
			if row.Wallet = hexfield.FormatAddress(entry.Wallet); !yield(row.forEntry(entry)) {
				return
			}
		}
	}, false)
}

// walletIndex maps the distinct wallets of a book to their entries.
type walletIndex struct {
	// wallets ascends. The entries of wallets[i] are entries[starts[i]:starts[i+1]].
	wallets []common.Address
	starts  []int
	entries []*Entry
}

func newWalletIndex(entries []Entry) *walletIndex {
	type sortedEntry struct {
		walletPrefix uint64
		index        int
	}
	sorted := make([]sortedEntry, 0, len(entries))
	for i := range entries {
		if entries[i].Err == nil {
			sorted = append(sorted, sortedEntry{binary.BigEndian.Uint64(entries[i].Wallet[:]), i})
		}
	}
	slices.SortFunc(sorted, func(left, right sortedEntry) int {
		if left.walletPrefix != right.walletPrefix {
			return cmp.Compare(left.walletPrefix, right.walletPrefix)
		}
		return cmp.Or(entries[left.index].Wallet.Cmp(entries[right.index].Wallet), cmp.Compare(left.index, right.index))
	})
	index := &walletIndex{wallets: make([]common.Address, 0, len(sorted)), starts: make([]int, 0, len(sorted)+1), entries: make([]*Entry, len(sorted))}
	for i, next := range sorted {
		entry := &entries[next.index]
		if index.entries[i] = entry; i == 0 || entry.Wallet != index.entries[i-1].Wallet {
			index.wallets, index.starts = append(index.wallets, entry.Wallet), append(index.starts, i)
		}
	}
	index.starts = append(index.starts, len(sorted))
	return index
}
