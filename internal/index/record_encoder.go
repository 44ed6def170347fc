package index

import "fmt"

// listSummary is what a record's layout needs to know about one list.
type listSummary struct {
	keyID uint64
	count uint64
	// firstPart is the number of the record's calls of addCount before the first one for this list.
	firstPart int
}

type groupLayout struct {
	groupHeader
	lists  []listSummary
	offset uint64
}

// recordEncoder appends records to a buffer. For each record, the caller declares the parts of its lists with addCount,
// in order of key id and then of height, and calls encodeRecord. Knowing the counts first lets a merge stream a list of
// any length without holding it decoded.
type recordEncoder struct {
	keyWidth    uint64
	heightCount uint64
	buffer      bitBuffer
	// byteCount is the size of the records in buffer.
	byteCount uint64

	declared  []listSummary
	partCount int
	groups    []groupLayout
	postings  groupEncoder
}

func (e *recordEncoder) addCount(keyID, count uint64) {
	if last := len(e.declared) - 1; last >= 0 && e.declared[last].keyID == keyID {
		e.declared[last].count += count
	} else {
		e.declared = append(e.declared, listSummary{keyID, count, e.partCount})
	}
	e.partCount++
}

// encodeRecord appends the record of the declared lists.
func (e *recordEncoder) encodeRecord(source heightSource) error {
	groupsSize := e.layOutGroups()
	listCount, groupCount := uint64(len(e.declared)), uint64(len(e.groups))
	start, countWidth := e.byteCount*8, countBits(listCount)
	layout := record{groupCount: groupCount, offsetWidth: countBits(e.groups[groupCount-1].offset)}
	layout.locateSections(start+widthPairSize+2*countWidth, listCount, e.keyWidth)
	e.byteCount = (layout.groupsStart + groupsSize + 7) / 8
	if e.byteCount > maxPartitionSize {
		return fmt.Errorf("a partition of %d bytes exceeds the limit of %d", e.byteCount, uint64(maxPartitionSize))
	}
	e.buffer.grow(e.byteCount * 8)
	e.buffer.put(start, packWidths(countWidth, layout.offsetWidth)|listCount<<widthPairSize)
	e.buffer.put(start+widthPairSize+countWidth, groupCount)
	for i := 0; i < len(e.declared) && layout.filterWordCount > 0; i++ {
		hash, mask := hashKey(e.declared[i].keyID)
		e.buffer.put(layout.filterStart+64*selectFilterWord(hash, layout.filterWordCount), mask)
	}
	for i := range e.groups {
		group := &e.groups[i]
		e.buffer.put(layout.tableStart+uint64(i)*(e.keyWidth+layout.offsetWidth), group.lists[0].keyID|group.offset<<e.keyWidth)
		e.writeGroupHeader(group, layout.groupsStart+group.offset)
		e.postings.writeGroup(e.buffer, group, e.heightCount, source)
	}
	e.declared, e.partCount = e.declared[:0], 0
	return nil
}

// layOutGroups fills e.groups, with positions from the first group, and returns their total size in bits.
func (e *recordEncoder) layOutGroups() (size uint64) {
	e.groups = e.groups[:0]
	for lists := e.declared; len(lists) > 0; {
		e.groups = append(e.groups, groupLayout{offset: size})
		group := &e.groups[len(e.groups)-1]
		group.length, group.count = measureGroup(lists)
		group.lists, lists = lists[:group.length], lists[group.length:]
		var gaps uint64
		for i := range group.length - 1 {
			gaps |= group.computeKeyGap(i)
		}
		group.gapWidth = countBits(gaps)
		group.locateSections(size, countBits(group.count-1))
		size = group.locateHeights() + computeListSize(group.count, e.heightCount)
	}
	return size
}

// measureGroup returns the length and the posting count of the longest prefix of lists that minShareDivisor allows in
// one group.
func measureGroup(lists []listSummary) (length, count uint64) {
	var total, largest uint64
	for i, list := range lists[:min(len(lists), maxGroupLength)] {
		total, largest = total+list.count, max(largest, list.count)
		if i == 0 || total <= chunkLength || largest <= total/minShareDivisor {
			length, count = uint64(i+1), total
		}
	}
	return length, count
}

// writeGroupHeader also moves the positions of group to start.
func (e *recordEncoder) writeGroupHeader(group *groupLayout, start uint64) {
	countWidth := countBits(group.count - 1)
	group.locateSections(start, countWidth)
	e.buffer.put(start, packWidths(group.gapWidth, countWidth)|(group.length-1)<<widthPairSize|(group.count-1)<<groupPrefixSize)
	for i := range group.length - 1 {
		e.buffer.put(group.gapsStart+i*group.gapWidth, group.computeKeyGap(i))
	}
}

func (g *groupLayout) computeKeyGap(tag uint64) uint64 {
	return g.lists[tag+1].keyID - g.lists[tag].keyID - 1
}
