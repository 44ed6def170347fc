// Package hashindex maps 64-bit hashes to the sequences of an append-only log.
//
// The newest entries are in a table in memory. A full table becomes a sorted file, called a run, and runs are merged so
// that each is larger than all later ones together. Entries have a fixed size and are never deleted, so a merge costs a
// few tens of nanoseconds for each, and an entry takes part in a logarithmic number of merges.
//
// The index is derived from the log, and has no write-ahead log of its own. Open keeps the runs that it finds, and the
// owner adds the later sequences again.
package hashindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/base/progress"
)

const (
	filePrefix = "index-"
	// maxQueuedTableCount bounds the memory while the disk is slow. Add blocks when it is reached.
	maxQueuedTableCount = 3
	maxKeyCount         = 8
)

// Config configures an Index.
type Config struct {
	FS vfs.FS
	// Directory may hold other files, unless their names begin with "index-".
	Directory string
	// The log holds the sequences from 1 through LastSequence.
	LastSequence uint64
	// TableEntryCount is the number of entries at which a table is full, and at most 2^21. An entry takes about 30 bytes of memory.
	TableEntryCount int
	// ReportFailure receives the error of a background write, after which Add fails.
	ReportFailure func(error)
}

// Index is an open index. One goroutine calls Add, and the other methods are safe for concurrent use. An error that wraps
// failstop.ErrCorrupt means that a file is damaged.
type Index struct {
	config Config

	// tablesMutex is never held during I/O. The last table, current, is the only one that changes.
	tablesMutex sync.RWMutex
	tables      []*table
	current     atomic.Pointer[table]
	// runsMutex is held while runs are searched. The runs are consecutive, and a table is removed after its run and the next
	// one are added. So the latest TableEntryCount entries are always in memory.
	runsMutex sync.RWMutex
	runs      []*run
	// mergeMutex keeps every run open.
	mergeMutex      sync.Mutex
	durableSequence atomic.Uint64
	// mergeListener receives the progress of a merge that VerifyFiles waits for.
	mergeListener atomic.Pointer[func()]

	fullTables chan *table
	mergeDue   chan struct{}
	stopped    <-chan struct{}
	stop       context.CancelFunc
	workers    sync.WaitGroup
}

// Open opens or creates an index. The caller must then add every sequence of the log after indexedSequence.
func Open(config Config) (_ *Index, indexedSequence uint64, _ error) {
	ctx, stop := context.WithCancel(context.Background())
	x := &Index{config: config, fullTables: make(chan *table, maxQueuedTableCount), mergeDue: make(chan struct{}, 1), stopped: ctx.Done(), stop: stop}
	indexedSequence, err := x.openRuns()
	if err != nil {
		return nil, 0, errors.Join(err, x.Close())
	}
	x.appendTable(indexedSequence + 1)
	x.workers.Go(func() { runWorker(ctx, x, x.fullTables, x.flushTable) })
	x.workers.Go(func() { runWorker(progress.WithListener(ctx, x.reportMergeProgress), x, x.mergeDue, x.mergeRuns) })
	x.SetDurableSequence(config.LastSequence)
	return x, indexedSequence, nil
}

// openRuns opens the fewest runs that cover a prefix of the log, and removes what interrupted writes and merges left behind.
func (x *Index) openRuns() (indexedSequence uint64, _ error) {
	names, err := x.config.FS.List(x.config.Directory)
	if err != nil {
		return 0, err
	}
	var candidates []*run
	for _, name := range names {
		found := new(run)
		if _, err := fmt.Sscanf(name, runNameFormat, &found.first, &found.last, &found.entryCount); err == nil && name == found.formatName() {
			candidates = append(candidates, found)
		}
	}
	slices.SortFunc(candidates, func(left, right *run) int {
		return cmp.Or(cmp.Compare(left.first, right.first), cmp.Compare(right.last, left.last))
	})
	for _, next := range candidates {
		if next.first == indexedSequence+1 && next.last <= x.config.LastSequence {
			if err := x.config.openRun(next); err != nil {
				return 0, err
			}
			x.runs, indexedSequence = append(x.runs, next), next.last
		}
	}
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) && !slices.ContainsFunc(x.runs, func(open *run) bool { return open.formatName() == name }) {
			err = errors.Join(err, x.config.FS.Remove(x.config.FS.PathJoin(x.config.Directory, name)))
		}
	}
	return indexedSequence, err
}

// runWorker calls work for each task until ctx ends. An error stops x.
func runWorker[Task any](ctx context.Context, x *Index, tasks <-chan Task, work func(context.Context, Task) error) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case task := <-tasks:
			if err := work(ctx, task); err != nil && ctx.Err() == nil {
				x.config.ReportFailure(err)
				x.stop()
			}
		}
	}
}

// Add indexes the next sequence under keys, of which there are from 1 to maxKeyCount. They must be distinct.
func (x *Index) Add(sequence uint64, keys ...uint64) error {
	current := x.current.Load()
	for _, key := range keys {
		current.addEntry(entry{key, sequence})
	}
	if current.last = sequence; current.entryCount < x.config.TableEntryCount {
		return nil
	}
	x.appendTable(sequence + 1)
	select {
	case x.fullTables <- current:
		return nil
	case <-x.stopped:
		return fmt.Errorf("cannot add sequence %d, because a write of the index failed", sequence)
	}
}

// PrefetchKeys queues the words with which Add, and a query of the newest sequences, begin for keys.
func (x *Index) PrefetchKeys(queue *prefetch.Queue, keys ...uint64) {
	current := x.current.Load()
	for _, key := range keys {
		queue.AddUint32(current.getSlot(hashKey(key)))
	}
}

func (x *Index) appendTable(firstSequence uint64) {
	x.current.Store(newTable(firstSequence, x.config.TableEntryCount+maxKeyCount))
	x.tablesMutex.Lock()
	defer x.tablesMutex.Unlock()
	x.tables = append(x.tables, x.current.Load())
}

func (x *Index) flushTable(ctx context.Context, full *table) error {
	created := &run{sequenceRange: full.sequenceRange, entryCount: uint64(full.entryCount)}
	err := x.config.writeRun(ctx, created, func(writer *runWriter) error {
		for _, next := range full.sortEntries() {
			if err := writer.addEntry(ctx, next); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	x.runsMutex.Lock()
	x.runs = append(x.runs, created)
	x.runsMutex.Unlock()
	x.tablesMutex.Lock()
	x.tables = slices.Delete(x.tables, 0, slices.Index(x.tables, full))
	x.tablesMutex.Unlock()
	x.scheduleMerge()
	return nil
}

// SetDurableSequence says that the log survives a crash through sequence. Open discards a run that extends past the
// log, so a later run is not merged with earlier ones: they would all have to be rebuilt.
func (x *Index) SetDurableSequence(sequence uint64) {
	x.durableSequence.Store(sequence)
	x.scheduleMerge()
}

func (x *Index) scheduleMerge() {
	select {
	case x.mergeDue <- struct{}{}:
	default:
	}
}

func (x *Index) listRuns() []*run {
	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	return slices.Clone(x.runs)
}

// selectMergeInputs returns the runs from the first one whose entry count has no more bits than that of all later ones.
func selectMergeInputs(runs []*run) (inputs []*run, entryCount uint64) {
	var laterCount uint64
	for i, next := range slices.Backward(runs) {
		if bits.Len64(next.entryCount) <= bits.Len64(laterCount) {
			inputs, entryCount = runs[i:], laterCount+next.entryCount
		}
		laterCount += next.entryCount
	}
	return inputs, entryCount
}

func (x *Index) mergeRuns(ctx context.Context, _ struct{}) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	durableSequence := x.durableSequence.Load()
	inputs, entryCount := selectMergeInputs(slices.DeleteFunc(x.listRuns(), func(candidate *run) bool { return candidate.last > durableSequence }))
	if len(inputs) == 0 {
		return nil
	}
	merged := &run{sequenceRange: sequenceRange{inputs[0].first, inputs[len(inputs)-1].last}, entryCount: entryCount}
	err := x.config.writeRun(ctx, merged, func(writer *runWriter) error { return writer.addRuns(ctx, inputs) })
	if err != nil {
		return err
	}
	x.runsMutex.Lock()
	start := slices.Index(x.runs, inputs[0])
	x.runs = slices.Replace(x.runs, start, start+len(inputs), merged)
	x.runsMutex.Unlock()
	for _, input := range inputs {
		err = errors.Join(err, input.file.Close(), x.config.FS.Remove(x.config.FS.PathJoin(x.config.Directory, input.formatName())))
	}
	return err
}

// Query selects the first MaxCount sequences of Key from FirstSequence through LastSequence, in either order.
type Query struct {
	Key                         uint64
	FirstSequence, LastSequence uint64
	IsDescending                bool
	MaxCount                    int
}

// needsRange reports whether candidates can add to the matchCount sequences that q has so far.
func (q Query) needsRange(candidates sequenceRange, matchCount int) bool {
	return matchCount < q.MaxCount && max(candidates.first, q.FirstSequence) <= min(candidates.last, q.LastSequence)
}

// ListSequences returns the sequences that query selects.
func (x *Index) ListSequences(query Query) (_ []uint64, err error) {
	var newer, older []uint64
	x.tablesMutex.RLock()
	for step := range x.tables {
		i := query.getIndexAt(step, len(x.tables))
		next := x.tables[i]
		if len(newer) < query.MaxCount && next.first <= query.LastSequence && (i+1 == len(x.tables) || query.FirstSequence < x.tables[i+1].first) {
			newer = next.appendMatches(newer, query)
		}
	}
	query.LastSequence = min(query.LastSequence, x.tables[0].first-1)
	x.tablesMutex.RUnlock()
	if query.IsDescending {
		query.MaxCount -= len(newer)
	}
	if query.MaxCount == 0 || query.FirstSequence > query.LastSequence {
		return newer, nil
	}

	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	for step := range x.runs {
		if next := x.runs[query.getIndexAt(step, len(x.runs))]; query.needsRange(next.sequenceRange, len(older)) {
			if older, err = next.appendMatches(older, query); err != nil {
				return nil, err
			}
		}
	}
	if query.IsDescending {
		return append(newer, older...), nil
	}
	return append(older, newer[:min(len(newer), query.MaxCount-len(older))]...), nil
}

// getIndexAt returns the index of the table or run, among count, that q reads at step.
func (q Query) getIndexAt(step, count int) int {
	if q.IsDescending {
		return count - 1 - step
	}
	return step
}

func (x *Index) reportMergeProgress() {
	if listener := x.mergeListener.Load(); listener != nil {
		(*listener)()
	}
}

// VerifyFiles reads every run and checks its checksums.
func (x *Index) VerifyFiles(ctx context.Context) error {
	listener := new(progress.GetListener(ctx))
	x.mergeListener.Store(listener)
	defer x.mergeListener.CompareAndSwap(listener, nil)
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	for _, next := range x.listRuns() {
		err := errors.Join(next.verifyPages(ctx, 0, next.countBuckets(), bucketSize), next.verifyPages(ctx, next.locateBlock(0), next.countBlocks(), blockSize))
		if err != nil {
			return err
		}
	}
	return nil
}

// LinkRuns makes directory, which the caller syncs, share the runs.
func (x *Index) LinkRuns(directory string) error {
	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	for _, next := range x.runs {
		if err := vfs.LinkOrCopy(x.config.FS, x.config.FS.PathJoin(x.config.Directory, next.formatName()), x.config.FS.PathJoin(directory, next.formatName())); err != nil {
			return err
		}
	}
	return nil
}

// GetSizeBytes returns the size of the runs. A merge needs up to as much again.
func (x *Index) GetSizeBytes() (size uint64) {
	for _, next := range x.listRuns() {
		size += next.locateBlock(next.countBlocks())
	}
	return size
}

// Close abandons the tables and any merge, and closes the files.
func (x *Index) Close() (err error) {
	x.stop()
	x.workers.Wait()
	for _, open := range x.runs {
		err = errors.Join(err, open.file.Close())
	}
	return err
}
