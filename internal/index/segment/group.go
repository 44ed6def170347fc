package segment

import "math/bits"

// A group with several lists is sparse if it has at most MaxSparseCount postings, and otherwise dense.
const (
	MaxSparseCount    = 32
	MaxSparseTagWidth = 24
	MinDenseTagWidth  = 4
	MaxDenseTagWidth  = 8
	// rowIntervalLog2 gives a dense group a count row for every 16 postings of an average tag.
	rowIntervalLog2 = 4
)

// PostingGroup is the layout of the posting lists of neighboring key ids, merged in order of height and then of key id.
// One rank in the heights thus serves all lists of the group. A posting's tag is its key id minus FirstKeyID.
//
//	rows     only in a dense group: at regular indexes from 0, for each tag the number of its postings from there on
//	tags     the tag of each posting, from a byte boundary in a dense group
//	heights  a PostingList
//
// A group of one list has the tag width 0. All positions are in bits.
type PostingGroup struct {
	Start, Count, FirstKeyID, TagWidth uint64
}

// IsDense reports whether the group has count rows.
func (g *PostingGroup) IsDense() bool { return g.TagWidth > 0 && g.Count > MaxSparseCount }

// ComputeMaxListCount returns the most postings that one list of a dense group may have: four times the mean, and a
// margin for short lists. A longer list would waste most of its tag bits, and is counted faster in a group of its own.
func (g *PostingGroup) ComputeMaxListCount() uint64 { return 4*g.Count>>(g.TagWidth%64) + 4 }

// LocateTags returns the position of the group's tags.
func (g *PostingGroup) LocateTags() uint64 {
	if g.IsDense() {
		return g.LayOutRows().LocateTags()
	}
	return g.Start
}

// LocateHeights returns the position of the group's PostingList.
func (g *PostingGroup) LocateHeights() uint64 { return g.LocateTags() + g.Count*g.TagWidth }

// ReadKeyID returns the key id of the posting at index, given the result of LocateTags. It does not track the tag.
func (g *PostingGroup) ReadKeyID(data BitString, tagsStart, index uint64) uint64 {
	return g.FirstKeyID + TruncateBits(data.LoadBits(tagsStart+index*g.TagWidth), g.TagWidth)
}

// Open reads the header of the group at a bit position.
func (g *PostingGroup) Open(reader *Reader, firstKeyID, position uint64) {
	header := reader.Data.LoadBits(position)
	tagWidth, countWidth := UnpackWidths(header)
	g.Start, g.Count = position+WidthPairSize+countWidth, TruncateBits(header>>WidthPairSize, countWidth)+1
	g.FirstKeyID, g.TagWidth = firstKeyID, tagWidth
	reader.TrackBits(position, g.Start-position)
	if tagWidth > MaxSparseTagWidth || tagWidth > MaxDenseTagWidth && g.Count > MaxSparseCount {
		reader.Fail("a group's tag width is out of range")
		g.TagWidth = 0
	}
}

// CountRows is the layout of the rows of a dense group. An implicit row of zeros, at the end of the group, has the
// index RowCount.
type CountRows struct {
	*PostingGroup
	RowCount, FieldWidth uint64
}

// LayOutRows returns the layout of the rows of a dense group.
func (g *PostingGroup) LayOutRows() CountRows {
	return CountRows{g, g.SelectRow(g.Count), CountBits(g.ComputeMaxListCount())}
}

// SelectRow returns the row that is nearest to the posting at index.
func (g *PostingGroup) SelectRow(index uint64) uint64 {
	return (index>>((g.TagWidth+rowIntervalLog2-1)%64) + 1) / 2
}

// GetFirstPosting returns the index of the first posting that a row counts.
func (c CountRows) GetFirstPosting(rowIndex uint64) uint64 {
	if rowIndex == c.RowCount {
		return c.Count
	}
	return rowIndex << ((c.TagWidth + rowIntervalLog2) % 64)
}

// GetRowSize returns the size of one row in bits.
func (c CountRows) GetRowSize() uint64 { return c.FieldWidth << (c.TagWidth % 64) }

// LocateRow returns the position of the row at rowIndex.
func (c CountRows) LocateRow(rowIndex uint64) uint64 { return c.Start + rowIndex*c.GetRowSize() }

// LocateTags returns the position of the group's tags.
func (c CountRows) LocateTags() uint64 { return (c.LocateRow(c.RowCount) + 7) &^ 7 }

// IsShort reports whether a scan of PostingCount tags is expected to read less than two rows and the scans to them.
func (c CountRows) IsShort(postingCount uint64) bool { return c.SelectRow(postingCount) == 0 }

// TagSet has a bit for each tag of a dense group.
type TagSet [1 << MaxDenseTagWidth / 64]uint64

func (s *TagSet) getBit(tag uint8) uint64 { return s[tag/64] >> (tag % 64) & 1 }

// CountTags returns the number of postings of a dense group with an index in [first, end) and a tag in tags.
// first ≤ end ≤ rows.count.
func (r *Reader) CountTags(rows CountRows, tags *TagSet, first, end uint64) uint64 {
	if rows.IsShort(end - first) {
		return r.scanTags(rows, tags, first, end)
	}
	return r.countTagsFrom(rows, tags, first) - r.countTagsFrom(rows, tags, end)
}

// countTagsFrom is CountTags up to the end of the group.
func (r *Reader) countTagsFrom(rows CountRows, tags *TagSet, first uint64) (count uint64) {
	rowIndex := rows.SelectRow(first)
	if rowIndex < rows.RowCount {
		r.TrackBits(rows.LocateRow(rowIndex), rows.GetRowSize())
		count = r.Data.sumFields(rows.LocateRow(rowIndex), rows.FieldWidth, tags)
	}
	rowFirst := rows.GetFirstPosting(rowIndex)
	if rowFirst < first {
		return count - r.scanTags(rows, tags, rowFirst, first)
	}
	return count + r.scanTags(rows, tags, first, rowFirst)
}

// sumFields returns the sum of the fields of tags in the row at a bit position.
func (s BitString) sumFields(position, width uint64, tags *TagSet) (sum uint64) {
	for _, word := range tags {
		for ; word != 0; word &= word - 1 {
			sum += TruncateBits(s.LoadBits(position+uint64(bits.TrailingZeros64(word))*width), width)
		}
		position += 64 * width
	}
	return sum
}

// scanTags is CountTags without rows.
func (r *Reader) scanTags(rows CountRows, tags *TagSet, first, end uint64) (count uint64) {
	if first == end {
		return 0
	}
	data, width, position := r.Data, rows.TagWidth, rows.LocateTags()+first*rows.TagWidth
	if r.TrackBits(position, (end-first)*width); r.Err != nil {
		return 0
	}
	if width == 8 { // The longest scans are of whole bytes.
		for _, tag := range data[position/8:][:end-first] {
			count += tags.getBit(tag)
		}
		return count
	}
	for i := range end - first {
		count += tags.getBit(uint8(TruncateBits(data.LoadBits(position+i*width), width)))
	}
	return count
}
