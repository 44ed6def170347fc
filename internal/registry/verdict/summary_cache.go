package verdict

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// maxUncachedKeys is the number of spans up to which a wallet is read from the state for each verdict.
	maxUncachedKeys = 12
	maxCacheBytes   = 256 << 20
	// maxConcurrentScans bounds the memory of the unfinished summaries of wallets with over maxSmallScanKeys spans.
	maxConcurrentScans = 2
	maxSmallScanKeys   = 4096
	// An entry keeps a version that is at least versionRetention old, for the readers whose view is not the newest.
	versionRetention = 2 * time.Second
	maxVersionCount  = 3
)

type summaryKey struct {
	wallet common.Address
	policyKey
}

// summaryVersion is the summary at the commit index of cursor.
type summaryVersion struct {
	summary   *summary
	cursor    registry.SpanCursor
	createdAt time.Time
}

type summaryEntry struct {
	// mutex guards versions, and makes concurrent readers wait for one scan.
	mutex sync.Mutex
	// versions ascends by commit index.
	versions []summaryVersion
	// byteCount is guarded by the cache's mutex.
	byteCount int
}

// summaryCache holds the summaries of wallets with many claims, so that a verdict reads only the spans that changed
// since the previous one. It affects the cost of a verdict, never its content. See journal/bounded-verdicts.md.
type summaryCache struct {
	scanSlots chan struct{}

	mutex     sync.Mutex
	entries   *simplelru.LRU[summaryKey, *summaryEntry]
	byteCount int
}

func newSummaryCache() *summaryCache {
	cache := &summaryCache{scanSlots: make(chan struct{}, maxConcurrentScans)}
	// NewLRU fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(registry.MaxTrackedWallets, func(_ summaryKey, evicted *summaryEntry) { cache.byteCount -= evicted.byteCount })
	return cache
}

// findEntry returns the entry of key. If there is none, it returns nil, or with shouldCreate a new one.
func (c *summaryCache) findEntry(key summaryKey, shouldCreate bool) *summaryEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isCached := c.entries.Get(key)
	if !isCached && shouldCreate {
		entry = new(summaryEntry)
		c.entries.Add(key, entry)
	}
	return entry
}

// resizeEntry records the size of entry, and evicts the least recently used entries while the cache is too large.
func (c *summaryCache) resizeEntry(key summaryKey, entry *summaryEntry, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current, _ := c.entries.Get(key); current == entry {
		c.byteCount += byteCount - entry.byteCount
		entry.byteCount = byteCount
	}
	for c.byteCount > maxCacheBytes && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
}

// insertVersion inserts added at index, and returns the size of the remaining versions, which share most of their memory.
func (e *summaryEntry) insertVersion(index int, added summaryVersion) (byteCount int) {
	if e.versions = slices.Insert(e.versions, index, added); len(e.versions) > maxVersionCount {
		removedIndex := len(e.versions) - 2
		if added.createdAt.Sub(e.versions[1].createdAt) >= versionRetention {
			removedIndex = 0
		}
		e.versions = slices.Delete(e.versions, removedIndex, removedIndex+1)
	}
	for _, version := range e.versions {
		byteCount = max(byteCount, version.summary.byteCount)
	}
	return byteCount
}

// loadSummary returns the summary of wallet, which is selected in e.reader.
func (e *evaluation) loadSummary(wallet common.Address) (*summary, error) {
	key := summaryKey{wallet, e.policy.getKey()}
	entry := e.summaries.findEntry(key, false)
	if entry == nil {
		if small, err := e.scanSummary(maxUncachedKeys); small != nil || err != nil {
			return small, err
		}
		entry = e.summaries.findEntry(key, true)
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	var base summaryVersion
	index := 0
	for ; index < len(entry.versions) && entry.versions[index].cursor.CommitIndex <= e.view.CommitIndex(); index++ {
		base = entry.versions[index]
	}
	if base.summary != nil && base.cursor.CommitIndex == e.view.CommitIndex() {
		return base.summary, nil
	}
	cursor, changes, isContinuous := e.view.TrackSpans(wallet, base.cursor)
	var current *summary
	var err error
	if isContinuous {
		current, err = e.updateSummary(base.summary, changes)
	}
	if current == nil && err == nil {
		current, err = e.rescanSummary(wallet)
	}
	if err == nil {
		e.summaries.resizeEntry(key, entry, entry.insertVersion(index, summaryVersion{summary: current, cursor: cursor, createdAt: time.Now()}))
	}
	return current, err
}

// rescanSummary reads every span of wallet.
func (e *evaluation) rescanSummary(wallet common.Address) (*summary, error) {
	e.reader.SelectWallet(wallet)
	if small, err := e.scanSummary(maxSmallScanKeys); small != nil || err != nil {
		return small, err
	}
	e.summaries.scanSlots <- struct{}{}
	defer func() { <-e.summaries.scanSlots }()
	e.reader.SelectWallet(wallet)
	return e.scanSummary(math.MaxInt)
}
