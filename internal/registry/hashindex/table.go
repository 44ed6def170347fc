package hashindex

import "slices"

// table holds the entries of the newest sequences in memory. It has no pointers for the garbage collector to follow.
type table struct {
	sequenceRange
	// entries is in sequence order. The entries of one key form a list from the newest to the oldest, whose links are
	// indexes plus 1: newest has the start of each list, and previous[i] follows entries[i].
	entries  []entry
	previous []int32
	newest   map[uint64]int32
}

func newTable(firstSequence uint64, expectedEntryCount, expectedKeyCount int) *table {
	return &table{
		sequenceRange: sequenceRange{firstSequence, firstSequence - 1},
		entries:       make([]entry, 0, expectedEntryCount),
		previous:      make([]int32, 0, expectedEntryCount),
		newest:        make(map[uint64]int32, expectedKeyCount),
	}
}

func (t *table) addEntry(added entry) {
	t.entries, t.previous = append(t.entries, added), append(t.previous, t.newest[added.key])
	t.newest[added.key] = int32(len(t.entries))
}

// appendMatches appends the sequences that query selects, in its order, until dst has query.MaxCount.
func (t *table) appendMatches(dst []uint64, query Query) []uint64 {
	start := len(dst)
	for link := t.newest[query.Key]; link != 0 && t.entries[link-1].sequence >= query.FirstSequence; link = t.previous[link-1] {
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
	sorted, scratch := slices.Clone(t.entries), make([]entry, len(t.entries))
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
