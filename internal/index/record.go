package index

import (
	"math/bits"
)

// A record holds the posting lists of one address, in ascending order of key id, in groups:
//
//	header      width of a count, width of a group offset, list count, group count
//	key filter  a Bloom filter of the key ids; absent if there is only one list
//	skip table  for each group, its first key id and its offset from the end of the table
//	groups      for each, its tag width, the width of its posting count, that count - 1, and a postingGroup
//
// A lookup of an absent key nearly always ends at one word of the filter. Otherwise it reads the skip table and one group.
const (
	// filterBitsPerList gives about 0.5% false positives.
	filterBitsPerList = 16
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
func countFilterWords(listCount uint64) uint64 {
	if listCount == 1 {
		return 0
	}
	return (listCount*filterBitsPerList + 63) / 64
}

// record is the layout of one record. All positions and sizes are in bits.
type record struct {
	groupCount, offsetWidth, filterWordCount uint64
	filterStart, tableStart, groupsStart     uint64
}

// open reads the header of the record at a byte offset.
func (c *record) open(reader *segmentReader, offset uint64) {
	header := reader.data.loadBits(offset * 8)
	countWidth, offsetWidth := unpackWidths(header)
	listCount := truncateBits(header>>widthPairSize, countWidth)
	c.groupCount, c.offsetWidth = truncateBits(reader.data.loadBits(offset*8+widthPairSize+countWidth), countWidth), offsetWidth
	if c.groupCount == 0 || c.groupCount > listCount || listCount > reader.KeyCount {
		reader.fail("a record's list count or group count is out of range")
		listCount, c.groupCount = 1, 1
	}
	c.filterWordCount = countFilterWords(listCount)
	c.locateSections(offset*8+widthPairSize+2*countWidth, reader.keyWidth)
	reader.trackBits(offset*8, c.filterStart-offset*8)
	if c.groupsStart >= reader.DataSize*8 {
		reader.fail("a record is past the end of the data")
	}
}

// locateSections derives the positions from the other fields.
func (c *record) locateSections(filterStart, keyWidth uint64) {
	c.filterStart, c.tableStart = filterStart, filterStart+64*c.filterWordCount
	c.groupsStart = c.tableStart + c.groupCount*(keyWidth+c.offsetWidth)
}

// locateGroup reads an entry of the skip table.
func (c *record) locateGroup(reader *segmentReader, groupIndex uint64) (firstKeyID, position uint64) {
	firstKeyID, groupOffset := reader.readTableEntry(c.tableStart+groupIndex*(reader.keyWidth+c.offsetWidth), c.offsetWidth)
	return firstKeyID, c.groupsStart + groupOffset
}

// readTableEntry decodes the entry at a bit position of a skip table. It also tracks the next entry's key id: the two
// determine the result of a search, whose other probes thus need no tracking.
func (r *segmentReader) readTableEntry(position, offsetWidth uint64) (firstKeyID, groupOffset uint64) {
	r.trackBits(position, 2*r.keyWidth+offsetWidth)
	return r.readFirstKeyID(position), truncateBits(r.data.loadBits(position+r.keyWidth), offsetWidth)
}

func (s *segment) readFirstKeyID(position uint64) uint64 {
	return truncateBits(s.data.loadBits(position), s.keyWidth)
}
