package index

import "math/bits"

const (
	// A group with several lists is sparse if it has at most maxSparseCount postings, and otherwise dense.
	maxSparseCount    = 32
	maxSparseTagWidth = 24
	minDenseTagWidth  = 4
	maxDenseTagWidth  = 8
	// rowIntervalLog2 gives a dense group a count row for every 16 postings of an average tag.
	rowIntervalLog2 = 4
)

// postingGroup is the layout of the posting lists of neighboring key ids, merged in order of height and then of key id.
// One rank in the heights thus serves all lists of the group. A posting's tag is its key id minus firstKeyID.
//
//	rows     only in a dense group: at regular indexes from 0, for each tag the number of its postings from there on
//	tags     the tag of each posting, from a byte boundary in a dense group
//	heights  a postingList
//
// A group of one list has the tag width 0. All positions are in bits.
type postingGroup struct {
	start, count, firstKeyID, tagWidth uint64
}

func (g *postingGroup) isDense() bool { return g.tagWidth > 0 && g.count > maxSparseCount }

// computeMaxListCount returns the most postings that one list of a dense group may have: four times the mean, and a
// margin for short lists. A longer list would waste most of its tag bits, and is counted faster in a group of its own.
func (g *postingGroup) computeMaxListCount() uint64 { return 4*g.count>>(g.tagWidth%64) + 4 }

func (g *postingGroup) locateTags() uint64 {
	if g.isDense() {
		return g.layOutRows().locateTags()
	}
	return g.start
}

func (g *postingGroup) locateHeights() uint64 { return g.locateTags() + g.count*g.tagWidth }

// readKeyID returns the key id of the posting at index, given the result of locateTags. It does not track the tag.
func (g *postingGroup) readKeyID(data bitString, tagsStart, index uint64) uint64 {
	return g.firstKeyID + truncateBits(data.loadBits(tagsStart+index*g.tagWidth), g.tagWidth)
}

// open reads the header of the group at a bit position.
func (g *postingGroup) open(reader *segmentReader, firstKeyID, position uint64) {
	header := reader.data.loadBits(position)
	tagWidth, countWidth := unpackWidths(header)
	g.start, g.count = position+widthPairSize+countWidth, truncateBits(header>>widthPairSize, countWidth)+1
	g.firstKeyID, g.tagWidth = firstKeyID, tagWidth
	reader.trackBits(position, g.start-position)
	if tagWidth > maxSparseTagWidth || tagWidth > maxDenseTagWidth && g.count > maxSparseCount {
		reader.fail("a group's tag width is out of range")
		g.tagWidth = 0
	}
}

// countRows is the layout of the rows of a dense group. An implicit row of zeros, at the end of the group, has the
// index rowCount.
type countRows struct {
	*postingGroup
	rowCount, fieldWidth uint64
}

func (g *postingGroup) layOutRows() countRows {
	return countRows{g, g.selectRow(g.count), countBits(g.computeMaxListCount())}
}

// selectRow returns the row that is nearest to the posting at index.
func (g *postingGroup) selectRow(index uint64) uint64 {
	return (index>>((g.tagWidth+rowIntervalLog2-1)%64) + 1) / 2
}

// getFirstPosting returns the index of the first posting that a row counts.
func (c countRows) getFirstPosting(rowIndex uint64) uint64 {
	if rowIndex == c.rowCount {
		return c.count
	}
	return rowIndex << ((c.tagWidth + rowIntervalLog2) % 64)
}

func (c countRows) getRowSize() uint64               { return c.fieldWidth << (c.tagWidth % 64) }
func (c countRows) locateRow(rowIndex uint64) uint64 { return c.start + rowIndex*c.getRowSize() }
func (c countRows) locateTags() uint64               { return (c.locateRow(c.rowCount) + 7) &^ 7 }

// isShort reports whether a scan of postingCount tags is expected to read less than two rows and the scans to them.
func (c countRows) isShort(postingCount uint64) bool { return c.selectRow(postingCount) == 0 }

// tagSet has a bit for each tag of a dense group.
type tagSet [1 << maxDenseTagWidth / 64]uint64

func (s *tagSet) getBit(tag uint8) uint64 { return s[tag/64] >> (tag % 64) & 1 }

// countTags returns the number of postings of a dense group with an index in [first, end) and a tag in tags.
// first ≤ end ≤ rows.count.
func (r *segmentReader) countTags(rows countRows, tags *tagSet, first, end uint64) uint64 {
	if rows.isShort(end - first) {
		return r.scanTags(rows, tags, first, end)
	}
	return r.countTagsFrom(rows, tags, first) - r.countTagsFrom(rows, tags, end)
}

// countTagsFrom is countTags up to the end of the group.
func (r *segmentReader) countTagsFrom(rows countRows, tags *tagSet, first uint64) (count uint64) {
	rowIndex := rows.selectRow(first)
	if rowIndex < rows.rowCount {
		r.trackBits(rows.locateRow(rowIndex), rows.getRowSize())
		count = r.data.sumFields(rows.locateRow(rowIndex), rows.fieldWidth, tags)
	}
	rowFirst := rows.getFirstPosting(rowIndex)
	if rowFirst < first {
		return count - r.scanTags(rows, tags, rowFirst, first)
	}
	return count + r.scanTags(rows, tags, first, rowFirst)
}

// sumFields returns the sum of the fields of tags in the row at a bit position.
func (s bitString) sumFields(position, width uint64, tags *tagSet) (sum uint64) {
	for _, word := range tags {
		for ; word != 0; word &= word - 1 {
			sum += truncateBits(s.loadBits(position+uint64(bits.TrailingZeros64(word))*width), width)
		}
		position += 64 * width
	}
	return sum
}

// scanTags is countTags without rows.
func (r *segmentReader) scanTags(rows countRows, tags *tagSet, first, end uint64) (count uint64) {
	if first == end {
		return 0
	}
	data, width, position := r.data, rows.tagWidth, rows.locateTags()+first*rows.tagWidth
	if r.trackBits(position, (end-first)*width); r.err != nil {
		return 0
	}
	if width == 8 { // The longest scans are of whole bytes.
		for _, tag := range data[position/8:][:end-first] {
			count += tags.getBit(tag)
		}
		return count
	}
	for i := range end - first {
		count += tags.getBit(uint8(truncateBits(data.loadBits(position+i*width), width)))
	}
	return count
}

// addCountedTags queues what countTags reads.
func (q *prefetchQueue) addCountedTags(rows countRows, first, end uint64) {
	if rows.isShort(end - first) {
		q.addTags(rows, first, end)
		return
	}
	for _, index := range [...]uint64{first, end} {
		rowIndex := rows.selectRow(index)
		if rowIndex < rows.rowCount {
			q.addRange(rows.locateRow(rowIndex), rows.getRowSize())
		}
		rowFirst := rows.getFirstPosting(rowIndex)
		q.addTags(rows, min(index, rowFirst), max(index, rowFirst))
	}
}

func (q *prefetchQueue) addTags(rows countRows, first, end uint64) {
	if first < end {
		q.addRange(rows.locateTags()+first*rows.tagWidth, (end-first)*rows.tagWidth)
	}
}
