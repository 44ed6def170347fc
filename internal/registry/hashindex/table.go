package hashindex

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
)

// table holds the entries of the newest sequences in memory. It has no pointers for the garbage collector to follow.
// Its size is fixed, so readers need no lock beside its one writer.
type table struct {
	// Until the table is full, only the writer may use last and entryCount.
	sequenceRange
	entryCount int
	// entries is in sequence order. The entries of one key form a list from the newest to the oldest, whose links are
	// indexes plus 1: slots is a hash table with the start of each list, and previous[i] follows entries[i].
	// Above its link, a slot has more bits of the key's hash, so that a probe rarely reads another key's entry.
	entries  []entry
	previous []uint32
	slots    []atomic.Uint32
}

// linkMask bounds the capacity of a table.
const linkMask = 1<<22 - 1

var slotSeed = maphash.MakeSeed()

func newTable(firstSequence uint64, capacity int) *table {
	return &table{
		sequenceRange: sequenceRange{firstSequence, firstSequence - 1},
		entries:       make([]entry, capacity),
		previous:      make([]uint32, capacity),
		slots:         make([]atomic.Uint32, 1<<bits.Len(uint(capacity*3/2))),
	}
}

func hashKey(key uint64) uint64 { return maphash.Comparable(slotSeed, key) }

func getTag(hash uint64) uint32 { return uint32(hash>>32) &^ linkMask }

func (t *table) getSlot(index uint64) *atomic.Uint32 { return &t.slots[index&uint64(len(t.slots)-1)] }

// findSlot returns the slot of key with its link, or else the empty slot that key would take.
func (t *table) findSlot(key, hash uint64) (*atomic.Uint32, uint32) {
	for index := hash; ; index++ {
		slot := t.getSlot(index)
		content := slot.Load()
		if link := content & linkMask; link == 0 || content-link == getTag(hash) && t.entries[link-1].key == key {
			return slot, link
		}
	}
}

func (t *table) addEntry(added entry) {
	hash := hashKey(added.key)
	slot, link := t.findSlot(added.key, hash)
	t.entries[t.entryCount], t.previous[t.entryCount] = added, link
	t.entryCount++
	slot.Store(getTag(hash) | uint32(t.entryCount))
}

// appendMatches appends the sequences that query selects, in its order, until dst has query.MaxCount.
func (t *table) appendMatches(dst []uint64, query Query) []uint64 {
	start := len(dst)
	for _, link := t.findSlot(query.Key, hashKey(query.Key)); link != 0 && t.entries[link-1].sequence >= query.FirstSequence; link = t.previous[link-1] {
		if query.IsDescending && len(dst) == query.MaxCount {
			break
		}
		if sequence := t.entries[link-1].sequence; sequence <= query.LastSequence {
			dst = append(dst, sequence)
		}
	}
	if !query.IsDescending {
		slices.Reverse(dst[start:])
	}
	return dst[:min(len(dst), query.MaxCount)]
}

// sortEntries returns a copy of the entries in the order of a run. A radix sort takes a quarter of the time of
// slices.SortFunc, and keeps the entries of one key in sequence order.
func (t *table) sortEntries() []entry {
	const digitBits = 11
	sorted, scratch := slices.Clone(t.entries[:t.entryCount]), make([]entry, t.entryCount)
	for shift := 0; shift < 64; shift += digitBits {
		var starts [1<<digitBits + 1]int32
		for _, next := range sorted {
			starts[next.key>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			starts[digit+1] += starts[digit]
		}
		for _, next := range sorted {
			start := &starts[next.key>>shift%(1<<digitBits)]
			scratch[*start] = next
			*start++
		}
		sorted, scratch = scratch, sorted
	}
	return sorted
}
