package index

import (
	"fmt"
	"slices"
)

// listSummary is what a record's layout needs to know about one list.
type listSummary struct {
	keyID uint64
	count uint64
	// start is the list's position in the buffer, which layOutRecord sets.
	start uint64
}

type groupLayout struct {
	lists      []listSummary
	offset     uint64
	gapWidth   uint64
	countWidth uint64
}

// recordEncoder appends records to a buffer. For each record, the caller declares the postings with addCount, calls
// layOutRecord, and passes the postings to appendPosting, both times in order of key id and then of height. Knowing
// the counts first lets a merge stream a list of any length without holding it decoded.
type recordEncoder struct {
	keyWidth    uint64
	heightCount uint64
	buffer      bitBuffer
	// byteCount is the size of the records in buffer.
	byteCount uint64

	declared []listSummary
	groups   []groupLayout
	// unwritten shares its array with declared, and has the lists after current.
	unwritten []listSummary
	current   listEncoder
}

func (e *recordEncoder) addCount(keyID, count uint64) {
	if last := len(e.declared) - 1; last >= 0 && e.declared[last].keyID == keyID {
		e.declared[last].count += count
	} else {
		e.declared = append(e.declared, listSummary{keyID: keyID, count: count})
	}
}

func (e *recordEncoder) appendPosting(heightOffset uint64) {
	if e.current.index == e.current.count {
		e.current = listEncoder{postingList: layOutList(e.unwritten[0].start, e.unwritten[0].count, e.heightCount)}
		e.unwritten = e.unwritten[1:]
	}
	e.current.appendValue(e.buffer, heightOffset)
}

// layOutRecord writes all of a record except its postings.
func (e *recordEncoder) layOutRecord() error {
	groupsSize := e.layOutGroups()
	listCount := uint64(len(e.declared))
	keyWidth, offsetWidth := e.keyWidth, countBits(e.groups[len(e.groups)-1].offset)
	start := e.byteCount * 8
	filterStart, filterWordCount := start+widthPairSize+countBits(listCount), countFilterWords(uint64(len(e.groups)))
	tableStart := filterStart + 64*filterWordCount
	groupsStart := tableStart + uint64(len(e.groups))*(keyWidth+offsetWidth)
	e.byteCount = (groupsStart + groupsSize + 7) / 8
	if e.byteCount > maxPartitionSize {
		return fmt.Errorf("a partition of %d bytes exceeds the limit of %d", e.byteCount, uint64(maxPartitionSize))
	}
	e.buffer.grow(e.byteCount * 8)
	e.buffer.put(start, packWidths(countBits(listCount), offsetWidth)|listCount<<widthPairSize)
	for i := range e.groups {
		group := &e.groups[i]
		e.buffer.put(tableStart+uint64(i)*(keyWidth+offsetWidth), group.lists[0].keyID|group.offset<<keyWidth)
		e.writeGroup(group, groupsStart+group.offset)
	}
	for i := 0; i < len(e.declared) && filterWordCount > 0; i++ {
		hash, mask := hashKey(e.declared[i].keyID)
		e.buffer.put(filterStart+64*selectFilterWord(hash, filterWordCount), mask)
	}
	e.unwritten, e.declared = e.declared, e.declared[:0]
	return nil
}

// layOutGroups fills e.groups and returns their total size in bits.
func (e *recordEncoder) layOutGroups() (size uint64) {
	e.groups = e.groups[:0]
	for lists := range slices.Chunk(e.declared, groupLength) {
		var gaps, counts, listsSize uint64
		for i, list := range lists {
			gaps |= computeKeyGap(lists, i)
			counts |= list.count - 1
			lists[i].start = listsSize
			listsSize += computeListSize(list.count, e.heightCount)
		}
		e.groups = append(e.groups, groupLayout{lists, size, countBits(gaps), countBits(counts)})
		size += widthPairSize + uint64(len(lists))*(countBits(gaps)+countBits(counts)) + listsSize
	}
	return size
}

// writeGroup also turns the start of each list from an offset among the group's lists into a position.
func (e *recordEncoder) writeGroup(group *groupLayout, start uint64) {
	e.buffer.put(start, packWidths(group.gapWidth, group.countWidth))
	entriesStart, entrySize := start+widthPairSize, group.gapWidth+group.countWidth
	for i, list := range group.lists {
		e.buffer.put(entriesStart+uint64(i)*entrySize, computeKeyGap(group.lists, i)|(list.count-1)<<group.gapWidth)
		group.lists[i].start += entriesStart + uint64(len(group.lists))*entrySize
	}
}

func computeKeyGap(lists []listSummary, index int) uint64 {
	if index == 0 {
		return 0
	}
	return lists[index].keyID - lists[index-1].keyID - 1
}
