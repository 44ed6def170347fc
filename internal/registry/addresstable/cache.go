package addresstable

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
)

const (
	// loadedOrdinal marks the rows that Open has loaded. It precedes the ordinal of every delta.
	loadedOrdinal = 1
	// busyOrdinal marks a slot that is being written.
	busyOrdinal = math.MaxUint32

	minCacheSlotCount = 1 << 8
	// growthFactor is high, because the page faults of each size cost more than filling it.
	growthFactor = 4
	// A row is in one of the probeCount slots from the one that its hash selects.
	probeCount = 32
)

// cacheSlot fills a cache line. It is a sequence lock: header changes before and after the other words do.
type cacheSlot struct {
	// header is 0 in an empty slot. Otherwise it has the last 4 bytes of the address, and above them the ordinal of the delta
	// that last changed the row.
	header  atomic.Uint64
	address [2]atomic.Uint64
	row     [rowWordCount]atomic.Uint64
}

// slotKey is an address in the form of a slot.
type slotKey struct {
	words  [2]uint64
	suffix uint32
}

func makeSlotKey(address common.Address) slotKey {
	return slotKey{[2]uint64{binary.LittleEndian.Uint64(address[:]), binary.LittleEndian.Uint64(address[8:])}, binary.LittleEndian.Uint32(address[16:])}
}

func getOrdinal(header uint64) uint32 { return uint32(header >> 32) }

func (s *cacheSlot) hasKey(header uint64, key slotKey) bool {
	return uint32(header) == key.suffix && s.address[0].Load() == key.words[0] && s.address[1].Load() == key.words[1]
}

func (s *cacheSlot) loadAddress() (address common.Address) {
	binary.LittleEndian.PutUint64(address[:], s.address[0].Load())
	binary.LittleEndian.PutUint64(address[8:], s.address[1].Load())
	binary.LittleEndian.PutUint32(address[16:], uint32(s.header.Load()))
	return address
}

func (s *cacheSlot) loadRow() Row {
	var words [rowWordCount]uint64
	for i := range words {
		words[i] = s.row[i].Load()
	}
	return unpackRow(words)
}

func (s *cacheSlot) storeRow(key slotKey, row Row, ordinal uint32) {
	// An atomic store is far slower than a load, and most words of an update do not change.
	storeChanged := func(target *atomic.Uint64, word uint64) {
		if target.Load() != word {
			target.Store(word)
		}
	}
	if header := s.header.Load(); header != 0 {
		s.header.Store(busyOrdinal<<32 | header)
	}
	for i, word := range key.words {
		storeChanged(&s.address[i], word)
	}
	for i, word := range row.packWords() {
		storeChanged(&s.row[i], word)
	}
	s.header.Store(uint64(ordinal)<<32 | uint64(key.suffix))
}

// cache is a hash table of base rows. One goroutine writes it, and readers take no lock. It grows up to maxSlotCount, and from
// then on a new row evicts the least recently changed one near it.
//
// An address that has a base row is either in the cache, or has its bit in uncached. So most new addresses need no read either.
type cache struct {
	slots                  []cacheSlot
	rowCount, maxSlotCount int
	// uncached has maxSlotCount bits, which are selected by hash and never cleared. A larger cache shares them with its predecessor.
	uncached []atomic.Uint32
	// isCrowded is set once so many slots are in use that evictions are common.
	isCrowded atomic.Bool
}

// newCache returns an empty cache that need not grow for expectedRowCount rows.
func newCache(expectedRowCount, maxSlotCount int) *cache {
	slots := allocateSlots(max(expectedRowCount*8/5, minCacheSlotCount), maxSlotCount)
	return &cache{slots: slots, maxSlotCount: maxSlotCount, uncached: make([]atomic.Uint32, max(maxSlotCount/32, 1))}
}

// allocateSlots returns maxCount empty slots, divided by growthFactor for as long as minCount remain.
func allocateSlots(minCount, maxCount int) []cacheSlot {
	count := maxCount
	for count/growthFactor >= minCount {
		count /= growthFactor
	}
	return prefetch.MakeTable[cacheSlot](count)
}

func isOverloaded(rowCount, slotCount int) bool { return rowCount > slotCount/8*5 }

func (c *cache) checkCrowding() {
	if c.rowCount > c.maxSlotCount/4*3 {
		c.isCrowded.Store(true)
	}
}

func (c *cache) getSlot(index uint64) *cacheSlot { return &c.slots[index&uint64(len(c.slots)-1)] }

func (c *cache) locateUncachedBit(hash uint64) (word *atomic.Uint32, mask uint32) {
	return &c.uncached[hash>>37&uint64(len(c.uncached)-1)], 1 << (hash >> 32 % 32)
}

func (c *cache) markUncached(hash uint64) {
	word, mask := c.locateUncachedBit(hash)
	word.Or(mask)
}

// findRow returns the row that address had before the delta with endOrdinal. Without isKnown, only the base can tell.
func (c *cache) findRow(hash uint64, address common.Address, endOrdinal uint32) (_ Row, isKnown bool) {
	key := makeSlotKey(address)
	for probe := range uint64(probeCount) {
		slot := c.getSlot(hash + probe)
		header := slot.header.Load()
		if header == 0 {
			break
		}
		if slot.hasKey(header, key) {
			row := slot.loadRow()
			return row, getOrdinal(header) < endOrdinal && slot.header.Load() == header
		}
	}
	word, mask := c.locateUncachedBit(hash)
	return Row{}, word.Load()&mask == 0
}

// prefetchSlots queues the words with which a search for hash usually ends.
func (c *cache) prefetchSlots(queue *prefetch.Queue, hash uint64) {
	queue.AddUint64(&c.getSlot(hash).header)
	queue.AddUint64(&c.getSlot(hash + 1).header)
	word, _ := c.locateUncachedBit(hash)
	queue.AddUint32(word)
}

// putRows stores the rows of changes after the delta with ordinal. It returns c, or the larger cache that replaces it. Readers can
// continue with c, because it stays right for their ordinals.
func (c *cache) putRows(queue *prefetch.Queue, changes []*change, ordinal uint32) *cache {
	if isOverloaded(c.rowCount+len(changes), len(c.slots)) && len(c.slots) < c.maxSlotCount {
		c = c.buildLargerCache()
	}
	for _, next := range changes {
		c.prefetchSlots(queue, hashAddress(next.address))
	}
	queue.LoadWords()
	for _, next := range changes {
		c.insertRow(next.address, next.row, ordinal)
	}
	c.checkCrowding()
	return c
}

func (c *cache) buildLargerCache() *cache {
	larger := &cache{slots: allocateSlots(len(c.slots)+1, c.maxSlotCount), maxSlotCount: c.maxSlotCount, uncached: c.uncached}
	clear(larger.slots) // A page that is read before it is written faults twice, and the second fault interrupts every core.
	for i := range c.slots {
		if slot := &c.slots[i]; slot.header.Load() != 0 {
			larger.insertRow(slot.loadAddress(), slot.loadRow(), getOrdinal(slot.header.Load()))
		}
	}
	return larger
}

func (c *cache) insertRow(address common.Address, row Row, ordinal uint32) {
	hash, key := hashAddress(address), makeSlotKey(address)
	// A row of the same ordinal is never evicted: the header might not change, and a reader could mix two rows.
	var victim *cacheSlot
	victimOrdinal := ordinal
	for probe := range uint64(probeCount) {
		slot := c.getSlot(hash + probe)
		header := slot.header.Load()
		if header == 0 {
			c.rowCount++
		}
		if header == 0 || slot.hasKey(header, key) {
			slot.storeRow(key, row, ordinal)
			return
		}
		if getOrdinal(header) < victimOrdinal {
			victim, victimOrdinal = slot, getOrdinal(header)
		}
	}
	if victim == nil {
		c.markUncached(hash)
		return
	}
	c.markUncached(hashAddress(victim.loadAddress()))
	victim.storeRow(key, row, ordinal)
}
