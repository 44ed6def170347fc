package index

import "math/bits"

// groupCursor reads in order the heights of those postings of a group that have one of a set of tags.
type groupCursor struct {
	group   listGroup
	heights postingList
	tags    tagSet
	// matches has the unread postings with those tags in the chunk whose first index is chunkStart.
	matches, chunkStart uint64
	// word has the unread ones of the maxFieldWidth bits at wordStart, which is relative to heights.bucketsStart. The
	// first of them belongs to the posting at index.
	word, wordStart, index uint64
}

// seek moves the cursor to the first posting of group whose height offset is at least from, which must be below the
// height count.
func (c *groupCursor) seek(reader *segmentReader, group listGroup, tags tagSet, from uint64) {
	c.group, c.tags, c.heights = group, tags, layOutList(group.locateHeights(), group.count, reader.heightCount)
	c.index = reader.countBelow(&c.heights, from)
	c.wordStart = c.heights.selectBucket(from) + c.index
	c.word = reader.readBits(c.heights.bucketsStart+c.wordStart, maxFieldWidth)
	c.chunkStart = c.index - c.index%chunkLength
	c.matches = c.readMatches(reader) >> (c.index % chunkLength) << (c.index % chunkLength)
}

func (c *groupCursor) readMatches(reader *segmentReader) uint64 {
	length := min(c.group.count-c.chunkStart, chunkLength)
	if c.group.length == 1 {
		return 1<<length - 1
	}
	position := c.group.locateChunk(c.chunkStart / chunkLength)
	reader.verifyBits(position, length*tagWidth)
	return truncateBits(reader.data.matchChunk(position, length, c.tags), length)
}

// readHeights fills heights with base plus the height offsets of the next postings. It fails if there are fewer.
func (c *groupCursor) readHeights(reader *segmentReader, heights []uint64, base uint64) {
	for i := range heights {
		for c.matches == 0 {
			if c.chunkStart += chunkLength; c.chunkStart >= c.group.count || reader.err != nil {
				reader.fail("a group has fewer postings than its counts")
				clear(heights)
				return
			}
			c.matches = c.readMatches(reader)
		}
		heights[i] = base + c.readOffset(reader, c.chunkStart+uint64(bits.TrailingZeros64(c.matches)))
		c.matches &= c.matches - 1
	}
}

// readOffset returns the height offset, below the height count, of the posting at index, which is at least c.index.
func (c *groupCursor) readOffset(reader *segmentReader, index uint64) uint64 {
	for c.index+uint64(bits.OnesCount64(c.word)) <= index && reader.err == nil {
		c.index, c.wordStart = c.index+uint64(bits.OnesCount64(c.word)), c.wordStart+maxFieldWidth
		c.word = reader.readBits(c.heights.bucketsStart+c.wordStart, maxFieldWidth)
	}
	if index > c.index {
		c.word &= -(1 << (selectBit(c.word, index-c.index) % 64))
	}
	offset := c.wordStart + uint64(bits.TrailingZeros64(c.word)) - index
	if width := c.heights.lowWidth; width > 0 {
		offset = offset<<(width%64) | reader.readBits(c.heights.lowsStart+index*width, width)
	}
	c.word, c.index = c.word&(c.word-1), index+1
	if offset >= reader.heightCount {
		reader.fail("a posting is outside the height range")
		return 0
	}
	return offset
}
