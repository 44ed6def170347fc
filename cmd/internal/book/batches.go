package book

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

const (
	batchSize          = 2000
	maxBatchesInFlight = 16
	// maxBatchDelay is how much longer than the fastest batch another may take without reducing the batches in flight. It is a quarter of
	// the client's attempt timeout, since their number can double before a slow one ends.
	maxBatchDelay = 750 * time.Millisecond
)

// batchReader requests a Row for each entry of a book, in concurrent batches.
type batchReader[Row any] struct {
	// fetchWallets returns a row for each of wallets, which are the valid entries of a batch.
	fetchWallets func(ctx context.Context, batchIndex int, wallets []string) ([]Row, error)
	// bindEntry makes row that of entry. The row of an invalid entry is zero before.
	bindEntry func(row *Row, entry *Entry)
	// hasFixedBatches forbids splitting a batch whose response is too large.
	hasFixedBatches bool
}

// readBatches calls prepareBatch concurrently with the rows of each batch, and the functions that it returns in order.
func (r batchReader[Row]) readBatches(ctx context.Context, batches [][]Entry, prepareBatch func([]Row, int) (func() error, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	window, timer := parallel.NewWindow(1, maxBatchesInFlight), batchTimer{startTimes: map[int]time.Time{}, minDuration: math.MaxInt64}
	// A batch owns the output from when its predecessor is written until it is written itself.
	lastWritten := make(chan struct{})
	close(lastWritten)
	for batchIndex, batch := range batches {
		previousWritten, written := lastWritten, make(chan struct{})
		lastWritten = written
		window.AcquireSlot(ctx) // fetchRows reports the end of ctx.
		group.Go(func() error {
			timer.startBatch(batchIndex)
			rows, err := r.fetchRows(ctx, batchIndex, batch)
			if err != nil {
				return err
			}
			window.ReleaseSlot(timer.finishBatch(batchIndex))
			writeBatch, err := prepareBatch(rows, batchIndex)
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
			close(written)
			return nil
		})
	}
	return group.Wait()
}

func (r batchReader[Row]) fetchRows(ctx context.Context, batchIndex int, entries []Entry) ([]Row, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	wallets := make([]string, 0, len(entries))
	for _, entry := range entries {
		if entry.Err == nil {
			wallets = append(wallets, hexfield.FormatAddress(entry.Wallet))
		}
	}
	rows, err := r.fetchWallets(ctx, batchIndex, wallets)
	// Wallets with many claims can make the response too large.
	if middle := len(entries) / 2; middle > 0 && !r.hasFixedBatches && apierror.ReasonOf(err) == apierror.LimitExceeded {
		firstHalf, firstErr := r.fetchRows(ctx, batchIndex, entries[:middle])
		secondHalf, secondErr := r.fetchRows(ctx, batchIndex, entries[middle:])
		return append(firstHalf, secondHalf...), cmp.Or(firstErr, secondErr)
	}
	if err != nil {
		return nil, fmt.Errorf("read the wallets from line %d: %w", entries[0].Line, err)
	}
	if len(rows) != len(wallets) {
		return nil, fmt.Errorf("the registry returned %d results for %d wallets", len(rows), len(wallets))
	}
	// From the end, each wallet's row moves to the index of its entry.
	walletIndex, rows := len(wallets), append(rows, make([]Row, len(entries)-len(wallets))...)
	for i := len(entries) - 1; i >= 0; i-- {
		if entries[i].Err != nil {
			clear(rows[i : i+1])
		} else if walletIndex--; walletIndex != i {
			rows[i] = rows[walletIndex]
		}
		r.bindEntry(&rows[i], &entries[i])
	}
	return rows, nil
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
