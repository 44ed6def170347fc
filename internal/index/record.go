package index

import (
	"math/bits"
)

// A record holds the posting lists of one address, in ascending order of key id, in groups:
//
//	header      width of a count, width of a group offset, list count, group count
//	key filter  a Bloom filter of the key ids; absent if there is only one group
//	skip table  for each group, its first key id and its offset from the end of the table
//	groups      width of a key gap, width of the posting count, list count - 1, posting count - 1, key gaps, a listGroup
//
// A key gap is the number of unused key ids between two consecutive lists of a group. A lookup of an absent key nearly
// always ends at one word of the filter. Otherwise it reads the skip table and one group.
const (
	// filterBitsPerList gives about 1% false positives.
	filterBitsPerList = 12
	// widthFieldSize is the size in bits of a field that holds the width of other fields.
	widthFieldSize = 6
	widthPairSize  = 2 * widthFieldSize
	// groupPrefixSize is the size of the fields of a group that precede its posting count.
	groupPrefixSize = widthPairSize + tagWidth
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

// record is the layout of one record. All positions and sizes are in bits.
type record struct {
	groupCount, offsetWidth, filterWordCount uint64
	filterStart, tableStart, groupsStart     uint64
}

// open reads the header of the record at a byte offset, and verifies the key filter and the skip table.
func (c *record) open(reader *segmentReader, offset uint64) {
	header := reader.data.loadBits(offset * 8)
	countWidth, offsetWidth := unpackWidths(header)
	listCount := truncateBits(header>>widthPairSize, countWidth)
	c.groupCount, c.offsetWidth = truncateBits(reader.data.loadBits(offset*8+widthPairSize+countWidth), countWidth), offsetWidth
	if c.groupCount == 0 || c.groupCount > listCount || listCount > reader.KeyCount {
		reader.fail("a record's list count or group count is out of range")
		listCount, c.groupCount = 1, 1
	}
	c.locateSections(offset*8+widthPairSize+2*countWidth, listCount, reader.keyWidth)
	reader.verifyBits(offset*8, c.groupsStart-offset*8)
}

// locateSections derives the other fields from c.groupCount and c.offsetWidth.
func (c *record) locateSections(filterStart, listCount, keyWidth uint64) {
	c.filterStart, c.filterWordCount = filterStart, 0
	if c.groupCount > 1 {
		c.filterWordCount = (listCount*filterBitsPerList + 63) / 64
	}
	c.tableStart = filterStart + 64*c.filterWordCount
	c.groupsStart = c.tableStart + c.groupCount*(keyWidth+c.offsetWidth)
}

// locateGroup reads an entry of the verified skip table.
func (c *record) locateGroup(target *segment, groupIndex uint64) (firstKeyID, position uint64) {
	firstKeyID, groupOffset := target.readTableEntry(c.tableStart+groupIndex*(target.keyWidth+c.offsetWidth), c.offsetWidth)
	return firstKeyID, c.groupsStart + groupOffset
}

// readTableEntry decodes the entry at a bit position of a verified skip table.
func (s *segment) readTableEntry(position, offsetWidth uint64) (firstKeyID, groupOffset uint64) {
	return truncateBits(s.data.loadBits(position), s.keyWidth), truncateBits(s.data.loadBits(position+s.keyWidth), offsetWidth)
}

// groupHeader is the layout of a group and of its key gaps.
type groupHeader struct {
	listGroup
	gapsStart, gapWidth uint64
}

// open reads the header of the group at a bit position, and verifies its key gaps.
func (h *groupHeader) open(reader *segmentReader, position uint64) {
	header := reader.data.loadBits(position)
	gapWidth, countWidth := unpackWidths(header)
	h.gapWidth, h.length, h.count = gapWidth, header>>widthPairSize%maxGroupLength+1, truncateBits(header>>groupPrefixSize, countWidth)+1
	h.locateSections(position, countWidth)
	reader.verifyBits(position, h.start-position)
}

func (h *groupHeader) locateSections(position, countWidth uint64) {
	h.gapsStart = position + groupPrefixSize + countWidth
	h.start = h.gapsStart + (h.length-1)*h.gapWidth
}

// readKeyGap returns the gap after the list with a tag, or an arbitrary value after the last list.
func (h *groupHeader) readKeyGap(data bitString, tag uint64) uint64 {
	return truncateBits(data.loadBits(h.gapsStart+tag*h.gapWidth), h.gapWidth)
}
