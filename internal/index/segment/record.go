package segment

import (
	"math/bits"
)

// A record holds the posting lists of one address, in ascending order of key id, in groups:
//
//	header      width of a count, width of a group offset, list count, group count
//	key filter  a Bloom filter of the key ids; absent if there is only one list
//	skip table  for each group, its first key id and its offset from the end of the table
//	groups      for each, its tag width, the width of its posting count, that count - 1, and a PostingGroup
//
// A lookup of an absent key nearly always ends at one word of the filter. Otherwise it reads the skip table and one group.
const (
	// filterBitsPerList gives about 0.5% false positives.
	filterBitsPerList = 16
	// widthFieldSize is the size in bits of a field that holds the width of other fields.
	widthFieldSize = 6
	WidthPairSize  = 2 * widthFieldSize
)

// PackWidths returns a field of WidthPairSize bits that holds two widths.
func PackWidths(first, second uint64) uint64 { return first | second<<widthFieldSize }

// UnpackWidths is the inverse of PackWidths, and ignores the higher bits of word.
func UnpackWidths(word uint64) (first, second uint64) {
	return TruncateBits(word, widthFieldSize), TruncateBits(word>>widthFieldSize, widthFieldSize)
}

// HashKey returns the Bloom filter probe of a key: hash selects a word, in which the key sets the bits of mask.
func HashKey(keyID uint64) (hash, mask uint64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash = (keyID + 1) * goldenRatio
	mixed := (hash ^ hash>>32) * goldenRatio
	return hash, 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64) | 1<<(mixed>>40%64) | 1<<(mixed>>34%64)
}

// SelectFilterWord returns the index of the word of a Bloom filter that hash probes.
func SelectFilterWord(hash, wordCount uint64) uint64 {
	wordIndex, _ := bits.Mul64(hash, wordCount)
	return wordIndex
}

// CountFilterWords returns the number of 64-bit words of a record's key filter.
func CountFilterWords(listCount uint64) uint64 {
	if listCount == 1 {
		return 0
	}
	return (listCount*filterBitsPerList + 63) / 64
}

// Record is the layout of one record. All positions and sizes are in bits.
type Record struct {
	GroupCount, OffsetWidth, FilterWordCount uint64
	FilterStart, TableStart, GroupsStart     uint64
}

// Open reads the header of the record at a byte offset.
func (c *Record) Open(reader *Reader, offset uint64) {
	header := reader.Data.LoadBits(offset * 8)
	countWidth, offsetWidth := UnpackWidths(header)
	listCount := TruncateBits(header>>WidthPairSize, countWidth)
	c.GroupCount, c.OffsetWidth = TruncateBits(reader.Data.LoadBits(offset*8+WidthPairSize+countWidth), countWidth), offsetWidth
	if c.GroupCount == 0 || c.GroupCount > listCount || listCount > reader.KeyCount {
		reader.Fail("a record's list count or group count is out of range")
		listCount, c.GroupCount = 1, 1
	}
	c.FilterWordCount = CountFilterWords(listCount)
	c.LocateSections(offset*8+WidthPairSize+2*countWidth, reader.KeyWidth)
	reader.TrackBits(offset*8, c.FilterStart-offset*8)
	if c.GroupsStart >= reader.DataSize*8 {
		reader.Fail("a record is past the end of the data")
	}
}

// LocateSections derives the positions from the other fields.
func (c *Record) LocateSections(filterStart, keyWidth uint64) {
	c.FilterStart, c.TableStart = filterStart, filterStart+64*c.FilterWordCount
	c.GroupsStart = c.TableStart + c.GroupCount*(keyWidth+c.OffsetWidth)
}

// LocateGroup reads an entry of the skip table.
func (c *Record) LocateGroup(reader *Reader, groupIndex uint64) (firstKeyID, position uint64) {
	firstKeyID, groupOffset := reader.ReadTableEntry(c.TableStart+groupIndex*(reader.KeyWidth+c.OffsetWidth), c.OffsetWidth)
	return firstKeyID, c.GroupsStart + groupOffset
}

// ReadTableEntry decodes the entry at a bit position of a skip table. It also tracks the next entry's key id: the two
// determine the result of a search, whose other probes thus need no tracking.
func (r *Reader) ReadTableEntry(position, offsetWidth uint64) (firstKeyID, groupOffset uint64) {
	r.TrackBits(position, 2*r.KeyWidth+offsetWidth)
	return r.ReadFirstKeyID(position), TruncateBits(r.Data.LoadBits(position+r.KeyWidth), offsetWidth)
}

// ReadFirstKeyID reads the key id of the skip table entry at a bit position, without tracking it.
func (s *Segment) ReadFirstKeyID(position uint64) uint64 {
	return TruncateBits(s.Data.LoadBits(position), s.KeyWidth)
}
