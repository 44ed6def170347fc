// Package addresstable stores one small Row for each address. It is made for a writer that changes random rows at a high rate,
// and must not wait for a disk.
//
// A row has up to four copies, from the newest:
//
//	deltas      the latest changes, in memory. They are append-only, so a Version is just a length.
//	change log  the same changes in Pebble, as one value for each commit. Only Open reads it.
//	cache       base rows in memory, up to a fixed number. It also knows which addresses have no row.
//	base        one key for each address in Pebble.
//
// A background goroutine folds each full delta into the base and the cache, and then deletes its part of the change log. Pebble
// recovers a prefix of its writes, and a change is a whole row. So after any crash, the base followed by the change log is the
// table at the recovered commit, whichever part of a fold survived.
package addresstable

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
)

// The first bytes of the table's keys in Pebble.
const (
	// BasePrefix is followed by an address. The value is a registrypb.AddressRow.
	BasePrefix = 'a'
	// ChangeLogPrefix is followed by a big-endian uint64 that ascends. The value is pairs of an address and a length-prefixed row.
	ChangeLogPrefix = 'z'
)

const (
	// Each delta has twice the capacity of the previous one, so that a small registry needs little memory.
	firstDeltaCapacity = 1 << 12
	// maxFullDeltaCount bounds the memory, and the change log that Open reads, while the disk is slow.
	maxFullDeltaCount = 3
)

// Config configures a Table.
type Config struct {
	Database *pebble.DB
	// MaxDeltaCapacity and MaxCacheSlotCount are powers of two. A change and a slot each take about 64 bytes.
	MaxDeltaCapacity, MaxCacheSlotCount int
	// ReportFailure receives the error of a background write, after which WaitForFolds fails.
	ReportFailure func(error)
}

// Table is an open table. One goroutine, the writer, calls its methods.
type Table struct {
	config Config
	// current includes the uncommitted changes. Its deltas from unfoldedIndex on have not been sent to fullDeltas.
	current       Version
	unfoldedIndex int
	lastLogNumber uint64
	// encodeBuffer belongs to the results of TakeChanges, of which one runs at a time.
	encodeBuffer []byte

	fullDeltas chan *delta
	// folded is the result of the latest fold, which signals foldFinished.
	folded       atomic.Pointer[foldResult]
	foldFinished chan struct{}
	stopped      <-chan struct{}
	stop         context.CancelFunc
	worker       sync.WaitGroup
}

// foldResult is a cache that has the deltas through ordinal.
type foldResult struct {
	ordinal uint32
	cache   *cache
}

// Open loads the change log, and as many rows as the cache holds. An error that wraps failstop.ErrCorrupt means that a value is malformed.
func Open(config Config) (*Table, error) {
	loaded, err := loadCache(config)
	if err != nil {
		return nil, err
	}
	t := &Table{config: config, fullDeltas: make(chan *delta, maxFullDeltaCount), foldFinished: make(chan struct{}, 1)}
	t.current = Version{cache: loaded, deltas: []*delta{newDelta(loadedOrdinal+1, min(firstDeltaCapacity, config.MaxDeltaCapacity))}}
	t.folded.Store(&foldResult{loadedOrdinal, loaded})
	if err := t.loadChangeLog(); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	t.stopped, t.stop = ctx.Done(), stop
	t.worker.Go(func() { t.foldDeltas(ctx) })
	return t, nil
}

// Close abandons the folds that are not finished.
func (t *Table) Close() {
	t.stop()
	t.worker.Wait()
}

// GetUncommitted returns the version that always has the latest changes. Only the writer may use it, with the database itself as its base.
func (t *Table) GetUncommitted() *Version { return &t.current }

// GetCommitted returns an immutable version. Nothing may be uncommitted. Its base is a snapshot of the database from after the commit and before the next fold starts.
func (t *Table) GetCommitted() *Version { return new(t.current) }

// PutRow replaces the row of address.
func (t *Table) PutRow(address common.Address, row Row) {
	newest := t.current.getNewestDelta()
	if newest.isFull() {
		newest = newDelta(newest.ordinal+1, min(2*len(newest.changes), t.config.MaxDeltaCapacity))
		t.current.deltas = append(slices.Clip(t.current.deltas), newest)
	}
	newest.putRow(hashAddress(address), address, row)
	t.current.changeCount = newest.count
}

// TakeChanges commits the changes. Its result calls put with the pairs that record them, which the writer must commit to the database
// atomically. That function may run on any goroutine, and key and value are valid only during the call of put.
func (t *Table) TakeChanges() (write func(put func(key, value []byte))) {
	const maxChangesPerValue = 4096
	var values [][]change
	for _, next := range t.current.deltas[t.unfoldedIndex:] {
		for changes := range slices.Chunk(next.changes[next.committedCount:next.count], maxChangesPerValue) {
			t.lastLogNumber++
			values, next.lastLogNumber = append(values, changes), t.lastLogNumber
		}
		next.committedCount = next.count
	}
	firstNumber := t.lastLogNumber + 1 - uint64(len(values))
	return func(put func(key, value []byte)) {
		for i, changes := range values {
			t.encodeBuffer = appendChanges(t.encodeBuffer[:0], changes)
			put(makeLogKey(firstNumber+uint64(i)), t.encodeBuffer)
		}
	}
}

// WaitForFolds must precede the first PutRow of each commit. It starts the folds that are due, and releases the deltas that have
// been folded. It blocks only if more than maxFullDeltaCount are left. A fold first calls waitForCommit on its own goroutine, which must
// return once the database has the pairs of every earlier TakeChanges.
func (t *Table) WaitForFolds(waitForCommit func()) error {
	for {
		deltas, folded := t.current.deltas, t.folded.Load()
		if foldedCount := int(folded.ordinal + 1 - deltas[0].ordinal); foldedCount > 0 {
			deltas = slices.Clone(deltas[foldedCount:])
			t.current.deltas, t.current.cache, t.unfoldedIndex = deltas, folded.cache, t.unfoldedIndex-foldedCount
		}
		for ; t.unfoldedIndex < min(len(deltas)-1, maxFullDeltaCount); t.unfoldedIndex++ {
			deltas[t.unfoldedIndex].waitForCommit = waitForCommit
			t.fullDeltas <- deltas[t.unfoldedIndex]
		}
		if len(deltas)-1 <= maxFullDeltaCount {
			return nil
		}
		select {
		case <-t.foldFinished:
		case <-t.stopped:
			return fmt.Errorf("%d deltas of the address table cannot be folded, because a write failed", len(deltas)-1)
		}
	}
}

// foldDeltas runs until ctx ends or a fold fails.
func (t *Table) foldDeltas(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case full := <-t.fullDeltas:
			if err := t.foldDelta(ctx, full); err != nil {
				if ctx.Err() == nil {
					t.config.ReportFailure(err)
				}
				t.stop()
				return
			}
		}
	}
}

func (t *Table) foldDelta(ctx context.Context, full *delta) error {
	// The batches are small, because the writer's next commit waits for the one in progress.
	const rowsPerBatch = 128
	full.waitForCommit()
	var queue prefetch.Queue
	updated := t.folded.Load().cache
	for changes := range slices.Chunk(listLatestChanges([]*delta{full}, full.count), rowsPerBatch) {
		for _, next := range changes {
			queue.AddByte(&next.address[0])
		}
		queue.LoadWords()
		if err := cmp.Or(writeBaseRows(t.config.Database, changes), ctx.Err()); err != nil {
			return err
		}
		updated = updated.putRows(&queue, changes, full.ordinal)
	}
	if err := t.config.Database.DeleteRange(makeLogKey(0), makeLogKey(full.lastLogNumber+1), pebble.NoSync); err != nil {
		return err
	}
	t.folded.Store(&foldResult{full.ordinal, updated})
	select {
	case t.foldFinished <- struct{}{}:
	default:
	}
	return nil
}
