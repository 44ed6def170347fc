package shard

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
)

const (
	// maxSpooledBytes bounds the runs that await shards which are behind.
	maxSpooledBytes = 4 << 30
	// spoolTimeout outlasts the merge during which a building shard requests nothing.
	spoolTimeout = 5 * time.Minute
)

// Spool scans an owned stripe once for all shards that build their index at about the same time, and keeps each one's runs in
// memory until it takes them. It is only a cache: runs that it lacks are scanned again, so no shard waits for a slower one.
// It is safe for concurrent use.
type Spool struct {
	sourceID common.Hash
	layout   stripe.Layout
	scan     index.ScanFunc
	cores    *semaphore.Weighted
	// scanners holds *index.RunScanner values.
	scanners sync.Pool

	mutex        sync.Mutex
	entries      map[spoolKey]*spoolEntry
	spooledBytes int
	// consumers has an element for each shard.
	consumers []consumer
}

type spoolKey struct {
	heights    index.HeightRange
	shardIndex uint32
}

// spoolEntry is one shard's runs of one range. done is closed once the other fields are set.
type spoolEntry struct {
	done chan struct{}
	runs [][]byte
	err  error
	// byteCount is the entry's part of Spool.spooledBytes. expiry is nil during the scan.
	byteCount int
	expiry    *time.Timer
}

// consumer is what the requests of one shard have shown.
type consumer struct {
	lastHeight uint64
	// isAbsent means that its runs have expired since its last request.
	isAbsent bool
}

// NewSpool returns an empty spool of the blocks of scan.
func NewSpool(sourceID common.Hash, layout stripe.Layout, scan index.ScanFunc) *Spool {
	return &Spool{
		sourceID: sourceID, layout: layout, scan: scan, cores: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		scanners: sync.Pool{New: func() any { return new(index.RunScanner) }},
		entries:  map[spoolKey]*spoolEntry{}, consumers: make([]consumer, layout.ShardCount),
	}
}

// TakeRuns returns the runs of one shard for heights, which lie within an owned stripe that has its headers.
func (s *Spool) TakeRuns(ctx context.Context, shardIndex uint32, heights index.HeightRange) ([][]byte, error) {
	key := spoolKey{heights, shardIndex}
	entry, shards, added := s.findOrAddEntries(key)
	if len(shards) > 0 {
		runs, err := s.scanStripe(ctx, shards, heights)
		s.completeEntries(heights, shards, added, runs, err)
	}
	select {
	case <-entry.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeEntry(key, entry)
	return entry.runs, entry.err
}

// findOrAddEntries returns the entry of key. If that is new, the caller must scan for shards, whose entries are added.
func (s *Spool) findOrAddEntries(key spoolKey) (entry *spoolEntry, shards []index.Shard, added []*spoolEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.consumers[key.shardIndex] = consumer{lastHeight: key.heights.From}
	if entry := s.entries[key]; entry != nil {
		return entry, nil, nil
	}
	isShared := key.heights.CountHeights() == s.layout.Length && s.spooledBytes < maxSpooledBytes
	for i, other := range s.consumers {
		otherKey := spoolKey{key.heights, uint32(i)}
		if otherKey == key || isShared && !other.isAbsent && other.lastHeight <= key.heights.From && s.entries[otherKey] == nil {
			s.entries[otherKey] = &spoolEntry{done: make(chan struct{})}
			shards, added = append(shards, index.Shard{Index: uint32(i), Count: s.layout.ShardCount}), append(added, s.entries[otherKey])
		}
	}
	return s.entries[key], shards, added
}

func (s *Spool) scanStripe(ctx context.Context, shards []index.Shard, heights index.HeightRange) (runs [][][]byte, err error) {
	if err = s.cores.Acquire(ctx, 1); err == nil {
		defer s.cores.Release(1)
		scanner := s.scanners.Get().(*index.RunScanner)
		defer s.scanners.Put(scanner)
		runs, err = scanner.ScanRuns(ctx, s.sourceID, shards, heights, s.scan)
	}
	if err != nil && ctx.Err() != nil { // The other shards that wait for this scan must retry.
		err = apierror.New(apierror.Unavailable, "the request that started the scan of %s has ended", heights)
	}
	return runs, err
}

func (s *Spool) completeEntries(heights index.HeightRange, shards []index.Shard, entries []*spoolEntry, runs [][][]byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, entry := range entries {
		key := spoolKey{heights, shards[i].Index}
		if entry.err = err; err != nil {
			delete(s.entries, key)
		} else {
			entry.runs = runs[i]
			for _, run := range entry.runs {
				entry.byteCount += len(run)
			}
			s.spooledBytes += entry.byteCount
			entry.expiry = time.AfterFunc(spoolTimeout, func() { s.expireEntry(key, entry) })
		}
		close(entry.done)
	}
}

func (s *Spool) expireEntry(key spoolKey, entry *spoolEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.consumers[key.shardIndex].isAbsent = true
	s.removeEntry(key, entry)
}

// removeEntry does nothing if entry is removed already. The caller holds mutex.
func (s *Spool) removeEntry(key spoolKey, entry *spoolEntry) {
	if s.entries[key] == entry {
		entry.expiry.Stop()
		s.spooledBytes -= entry.byteCount
		delete(s.entries, key)
	}
}
