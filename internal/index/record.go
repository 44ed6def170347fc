package index

import (
	"math/bits"
)

// A record holds the posting lists of one address, in ascending order of key id, in groups of groupLength:
//
//	header      width of the list count, width of a group offset, list count
//	key filter  a Bloom filter of the key ids; absent if there is only one group
//	skip table  for each group, its first key id and its offset from the end of the table
//	groups      width of a key gap, width of a count; for each list its key gap and count - 1; the lists
//
// A key gap is the number of unused key ids between a list and the previous one of its group. A lookup of an absent
// key nearly always ends at one word of the filter. Otherwise it reads the skip table and one group, whose lists
// usually share cache lines with its entries.
const (
	groupLength = 16
	// filterWordsPerGroup gives each list 12 bits, for about 1% false positives.
	filterWordsPerGroup = 3
	// widthFieldSize is the size in bits of a field that holds the width of other fields.
	widthFieldSize = 6
	widthPairSize  = 2 * widthFieldSize
)

func packWidths(first, second uint64) uint64 { return first | second<<widthFieldSize }

func unpackWidths(word uint64) (first, second uint64) {
	return truncateBits(word, widthFieldSize), truncateBits(word>>widthFieldSize, widthFieldSize)
}

// keyProbe is a key id with its Bloom filter probe: hash selects a word, in which the key sets the bits of mask.
type keyProbe struct {
	id, hash, mask uint64
}

func newKeyProbe(keyID uint64) keyProbe {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := (keyID + 1) * goldenRatio
	mixed := (hash ^ hash>>32) * goldenRatio
	return keyProbe{keyID, hash, 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64) | 1<<(mixed>>40%64) | 1<<(mixed>>34%64)}
}

// locateWord returns the bit offset of the key's word in a filter of filterSize bits.
func (p *keyProbe) locateWord(filterSize uint64) uint64 {
	offset, _ := bits.Mul64(p.hash, filterSize)
	return offset &^ 63
}

// computeFilterSize returns the size in bits of a record's key filter.
func computeFilterSize(groupCount uint64) uint64 {
	if groupCount <= 1 {
		return 0
	}
	return groupCount * filterWordsPerGroup * 64
}

// recordCursor visits the lists of one record in ascending order of key id.
type recordCursor struct {
	listCount, groupCount uint64
	// front has the key filter and the skip table. filterStart and tableStart are positions in it.
	front                   bitView
	filterStart, tableStart uint64
	keyWidth, offsetWidth   uint64
	frontStart, groupsStart uint64
	filterSize              uint64

	// The current group. entriesStart is a position in entries.
	nextGroup            uint64
	entries              bitView
	entriesStart         uint64
	entryCount           uint64
	gapWidth, countWidth uint64

	// keyID is that of the entry before nextEntry, which is the current one.
	keyID, nextEntry uint64
	// listStart is the position of the list of entry sizedCount. It lags, because a seek that misses needs no sizes.
	listStart, sizedCount uint64
}

// open positions a zero cursor before the first list of the record at a byte offset.
func (c *recordCursor) open(reader *segmentReader, offset uint64) {
	header := reader.readWord(offset * 8)
	listCountWidth, offsetWidth := unpackWidths(header)
	listCount := truncateBits(header>>widthPairSize, listCountWidth)
	if listCount == 0 || listCount > reader.KeyCount {
		reader.fail("a record's list count is out of range")
		return
	}
	c.listCount, c.groupCount = listCount, (listCount+groupLength-1)/groupLength
	c.keyWidth, c.offsetWidth = reader.keyWidth, offsetWidth
	c.frontStart, c.filterSize = offset*8+widthPairSize+listCountWidth, computeFilterSize(c.groupCount)
	frontSize := c.filterSize + c.groupCount*(c.keyWidth+c.offsetWidth)
	c.front, c.filterStart = reader.viewBits(c.frontStart, frontSize)
	c.tableStart, c.groupsStart = c.filterStart+c.filterSize, c.frontStart+frontSize
}

func (c *recordCursor) locateFilterWord(key *keyProbe) uint64 {
	return c.frontStart + key.locateWord(c.filterSize)
}

// probeKeys calls visit for each of keys that the record may have. It leaves the cursor before the first list.
func (c *recordCursor) probeKeys(reader *segmentReader, keys []keyProbe, visit func(keyID uint64)) {
	if c.filterSize > 0 {
		for i := range keys {
			if key := &keys[i]; key.mask&^c.front.readWord(c.filterStart+key.locateWord(c.filterSize)) == 0 {
				visit(key.id)
			}
		}
		return
	}
	c.enterGroup(reader, 0)
	for i := range keys {
		if c.keyID < keys[i].id && c.nextEntry < c.entryCount {
			c.scanGroup(keys[i].id)
		}
		if c.keyID == keys[i].id {
			visit(c.keyID)
		}
	}
	c.nextGroup = 0
}

func (c *recordCursor) readTableEntry(group uint64) uint64 {
	return c.front.readWord(c.tableStart + group*(c.keyWidth+c.offsetWidth))
}

func (c *recordCursor) locateGroup(group uint64) uint64 {
	return c.groupsStart + truncateBits(c.readTableEntry(group)>>(c.keyWidth%64), c.offsetWidth)
}

func (c *recordCursor) enterGroup(reader *segmentReader, group uint64) {
	start := c.locateGroup(group)
	c.gapWidth, c.countWidth = unpackWidths(reader.readWord(start))
	c.nextGroup, c.entryCount = group+1, min(groupLength, c.listCount-group*groupLength)
	entriesSize := c.entryCount * (c.gapWidth + c.countWidth)
	c.entries, c.entriesStart = reader.viewBits(start+widthPairSize, entriesSize)
	c.keyID, c.nextEntry = truncateBits(c.readTableEntry(group), c.keyWidth), 1
	c.listStart, c.sizedCount = start+widthPairSize+entriesSize, 0
}

// scanGroup moves forward in the current group until the key id is at least keyID or the group ends.
func (c *recordCursor) scanGroup(keyID uint64) {
	current, next := c.keyID, c.nextEntry
	for ; current < keyID && next < c.entryCount; next++ {
		current += truncateBits(c.entries.readWord(c.entriesStart+next*(c.gapWidth+c.countWidth)), c.gapWidth) + 1
	}
	c.keyID, c.nextEntry = current, next
}

// seek reports whether group has keyID, and if so makes its list the current one. Key ids must ascend.
func (c *recordCursor) seek(reader *segmentReader, group, keyID uint64) bool {
	if group >= c.nextGroup {
		c.enterGroup(reader, group)
	}
	c.scanGroup(keyID)
	return c.keyID == keyID
}

// advance moves to the next list, and reports whether there is one.
func (c *recordCursor) advance(reader *segmentReader) bool {
	switch {
	case c.nextEntry < c.entryCount:
		c.scanGroup(c.keyID + 1)
	case c.nextGroup < c.groupCount:
		c.enterGroup(reader, c.nextGroup)
	default:
		return false
	}
	if c.keyID >= reader.KeyCount {
		reader.fail("a list's key id is out of range")
	}
	return reader.err == nil
}

// locateList returns the position and the count of the current list. It may be called once for each list.
func (c *recordCursor) locateList(reader *segmentReader) (start, count uint64) {
	end := c.listStart
	for entry := c.sizedCount; entry < c.nextEntry; entry++ {
		count = truncateBits(c.entries.readWord(c.entriesStart+entry*(c.gapWidth+c.countWidth)+c.gapWidth), c.countWidth) + 1
		start, end = end, end+computeListSize(count, reader.heightCount)
	}
	c.listStart, c.sizedCount = end, c.nextEntry
	if count > reader.Summary.PostingCount {
		reader.fail("a list has more postings than the segment")
	}
	return start, count
}
