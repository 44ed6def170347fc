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

// hashKey returns the Bloom filter probe of a key: hash selects a word, in which the key sets the bits of mask.
func hashKey(keyID uint64) (hash, mask uint64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash = (keyID + 1) * goldenRatio
	mixed := (hash ^ hash>>32) * goldenRatio
	return hash, 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64) | 1<<(mixed>>40%64) | 1<<(mixed>>34%64)
}

func selectFilterWord(hash, wordCount uint64) uint64 {
	wordIndex, _ := bits.Mul64(hash, wordCount)
	return wordIndex
}

// countFilterWords returns the number of 64-bit words of a record's key filter.
func countFilterWords(groupCount uint64) uint64 {
	if groupCount <= 1 {
		return 0
	}
	return groupCount * filterWordsPerGroup
}

// record is the layout of one record. All positions and sizes are in bits.
type record struct {
	listCount, groupCount                uint64
	filterStart, tableStart, groupsStart uint64
	filterWordCount, offsetWidth         uint64
}

// open reads the header of the record at a byte offset, and verifies the key filter and the skip table.
func (c *record) open(reader *segmentReader, offset uint64) {
	header := reader.data.loadBits(offset * 8)
	listCountWidth, offsetWidth := unpackWidths(header)
	listCount := truncateBits(header>>widthPairSize, listCountWidth)
	if listCount == 0 || listCount > reader.KeyCount {
		reader.fail("a record's list count is out of range")
		listCount = 1
	}
	c.listCount, c.groupCount, c.offsetWidth = listCount, (listCount+groupLength-1)/groupLength, offsetWidth
	c.filterStart, c.filterWordCount = offset*8+widthPairSize+listCountWidth, countFilterWords(c.groupCount)
	c.tableStart = c.filterStart + 64*c.filterWordCount
	c.groupsStart = c.tableStart + c.groupCount*(reader.keyWidth+offsetWidth)
	reader.verifyBits(offset*8, c.groupsStart-offset*8)
}

// readTableEntry decodes the entry at a bit position of a verified skip table.
func (s *segment) readTableEntry(position, offsetWidth uint64) (firstKeyID, groupOffset uint64) {
	return truncateBits(s.data.loadBits(position), s.keyWidth), truncateBits(s.data.loadBits(position+s.keyWidth), offsetWidth)
}

// listGroup is the layout of the entries of one group.
type listGroup struct {
	entriesStart, length, gapWidth, countWidth uint64
}

// openGroup verifies the entries of the group at a bit position. entryCount is the number of the record's lists from
// that group on.
func (r *segmentReader) openGroup(position, entryCount uint64) listGroup {
	gapWidth, countWidth := unpackWidths(r.data.loadBits(position))
	group := listGroup{position + widthPairSize, min(entryCount, groupLength), gapWidth, countWidth}
	r.verifyBits(position, group.locateLists()-position)
	return group
}

func (g listGroup) locateEntry(index uint64) uint64 {
	return g.entriesStart + index*(g.gapWidth+g.countWidth)
}

func (g listGroup) locateLists() uint64 { return g.locateEntry(g.length) }

func (g listGroup) readKeyGap(data bitString, index uint64) uint64 {
	return truncateBits(data.loadBits(g.locateEntry(index)), g.gapWidth)
}

func (g listGroup) readCount(data bitString, index uint64) uint64 {
	return truncateBits(data.loadBits(g.locateEntry(index)+g.gapWidth), g.countWidth) + 1
}

// findList returns the position and the count of the list of keyID, or the count 0 if the group has none.
func (g listGroup) findList(target *segment, firstKeyID, keyID uint64) (start, count uint64) {
	index, current := uint64(0), firstKeyID
	for current < keyID && index+1 < g.length {
		index++
		current += g.readKeyGap(target.data, index) + 1
	}
	if current != keyID {
		return 0, 0
	}
	start = g.locateLists()
	for i := range index {
		start += computeListSize(g.readCount(target.data, i), target.heightCount)
	}
	return start, g.readCount(target.data, index)
}
