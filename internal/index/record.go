package index

import (
	"fmt"
	"slices"
)

// A record holds the posting lists of one address, in ascending order of key id, in groups of groupLength:
//
//	header      width of the list count, width of a group offset, list count
//	skip table  for each group, its first key id and its offset from the end of the table
//	groups      width of a key gap, width of a count; for each list its key gap and count - 1; the lists
//
// A key gap is the number of unused key ids between a list and the previous one of its group. A lookup reads the skip
// table and one group, whose lists usually share cache lines with its entries.
const (
	groupLength = 16
	// widthFieldSize is the size in bits of a field that holds the width of other fields.
	widthFieldSize = 6
	widthPairSize  = 2 * widthFieldSize
)

func packWidths(first, second uint64) uint64 { return first | second<<widthFieldSize }

func unpackWidths(word uint64) (first, second uint64) {
	return truncateBits(word, widthFieldSize), truncateBits(word>>widthFieldSize, widthFieldSize)
}

// recordCursor visits the lists of one record in ascending order of key id.
type recordCursor struct {
	// keyID, count and listStart describe the current list. count is 0 before the first one.
	keyID     uint64
	count     uint64
	listStart uint64

	listCount   uint64
	groupCount  uint64
	offsetWidth uint64
	tableStart  uint64

	nextGroup        uint64
	remainingInGroup uint64
	gapWidth         uint64
	countWidth       uint64
	nextEntryStart   uint64
	nextListStart    uint64
}

// open positions the cursor before the first list of the record at a byte offset.
func (c *recordCursor) open(reader *segmentReader, offset uint64) {
	header := reader.readWord(offset * 8)
	listCountWidth, offsetWidth := unpackWidths(header)
	listCount := truncateBits(header>>widthPairSize, listCountWidth)
	if listCount > reader.KeyCount {
		reader.fail("a record has more lists than the segment has keys")
		listCount = 0
	}
	*c = recordCursor{
		listCount:   listCount,
		groupCount:  (listCount + groupLength - 1) / groupLength,
		offsetWidth: offsetWidth,
		tableStart:  offset*8 + widthPairSize + listCountWidth,
	}
}

func (c *recordCursor) locateTableEntry(reader *segmentReader, group uint64) uint64 {
	return c.tableStart + group*(reader.keyWidth+c.offsetWidth)
}

func (c *recordCursor) readFirstKey(reader *segmentReader, group uint64) uint64 {
	return reader.readBits(c.locateTableEntry(reader, group), reader.keyWidth)
}

func (c *recordCursor) enterGroup(reader *segmentReader, group uint64) {
	entry := reader.readWord(c.locateTableEntry(reader, group))
	start := c.locateTableEntry(reader, c.groupCount) + truncateBits(entry>>(reader.keyWidth%64), c.offsetWidth)
	c.keyID = truncateBits(entry, reader.keyWidth) - 1
	c.gapWidth, c.countWidth = unpackWidths(reader.readWord(start))
	c.nextGroup = group + 1
	c.remainingInGroup = min(groupLength, c.listCount-group*groupLength)
	c.nextEntryStart = start + widthPairSize
	c.nextListStart = c.nextEntryStart + c.remainingInGroup*(c.gapWidth+c.countWidth)
}

// advance moves to the next list, and reports whether there is one.
func (c *recordCursor) advance(reader *segmentReader) bool {
	if c.remainingInGroup == 0 {
		if c.nextGroup == c.groupCount {
			return false
		}
		c.enterGroup(reader, c.nextGroup)
	}
	entry := reader.readWord(c.nextEntryStart)
	c.keyID += truncateBits(entry, c.gapWidth) + 1
	c.count = truncateBits(entry>>(c.gapWidth%64), c.countWidth) + 1
	if c.keyID >= reader.KeyCount || c.count > reader.Summary.PostingCount {
		reader.fail("a list's key id or count is out of range")
		return false
	}
	c.remainingInGroup--
	c.nextEntryStart += c.gapWidth + c.countWidth
	c.listStart = c.nextListStart
	c.nextListStart += computeListSize(c.count, reader.heightCount)
	return true
}

// seek moves forward to the first list whose key id is at least keyID, and reports whether there is one.
func (c *recordCursor) seek(reader *segmentReader, keyID uint64) bool {
	if c.count > 0 && c.keyID >= keyID {
		return true
	}
	if group := c.nextGroup; group < c.groupCount && c.readFirstKey(reader, group) <= keyID {
		for end := c.groupCount; end-group > 1; {
			if middle := (group + end) / 2; c.readFirstKey(reader, middle) <= keyID {
				group = middle
			} else {
				end = middle
			}
		}
		c.enterGroup(reader, group)
	}
	for c.advance(reader) {
		if c.keyID >= keyID {
			return true
		}
	}
	return false
}

func (c *recordCursor) getList(reader *segmentReader) postingList {
	return layOutList(c.listStart, c.count, reader.heightCount)
}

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
	keys        *keyTable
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

// layOutRecord writes all of a record except its postings, and returns its topic signature.
func (e *recordEncoder) layOutRecord() (signature uint64, err error) {
	groupsSize := e.layOutGroups()
	listCount := uint64(len(e.declared))
	keyWidth, offsetWidth := countBits(uint64(len(e.keys.entries))), countBits(e.groups[len(e.groups)-1].offset)
	start := e.byteCount * 8
	tableStart := start + widthPairSize + countBits(listCount)
	groupsStart := tableStart + uint64(len(e.groups))*(keyWidth+offsetWidth)
	e.byteCount = (groupsStart + groupsSize + 7) / 8
	if e.byteCount > maxPartitionSize {
		return 0, fmt.Errorf("a partition of %d bytes exceeds the limit of %d", e.byteCount, uint64(maxPartitionSize))
	}
	e.buffer.grow(e.byteCount * 8)
	e.buffer.put(start, packWidths(countBits(listCount), offsetWidth)|listCount<<widthPairSize)
	for i := range e.groups {
		group := &e.groups[i]
		e.buffer.put(tableStart+uint64(i)*(keyWidth+offsetWidth), group.lists[0].keyID|group.offset<<keyWidth)
		e.writeGroup(group, groupsStart+group.offset)
	}
	for _, list := range e.declared {
		signature |= 1 << e.keys.signatureBits[list.keyID]
	}
	e.unwritten, e.declared = e.declared, e.declared[:0]
	return signature, nil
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
