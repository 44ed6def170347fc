package index

import "math/bits"

const (
	tagWidth       = 4
	maxGroupLength = 1 << tagWidth
	// chunkLength is the number of tags that are compared at once.
	chunkLength = maxFieldWidth
	// rowInterval is the number of tags between two count rows.
	rowInterval = 6 * chunkLength
	// minShareDivisor bounds a list's share of a group with several lists and more than one chunk. A list with a larger
	// share would waste most of its tag bits, and is counted faster in a group of its own.
	minShareDivisor = 4
)

// listGroup is the layout of up to maxGroupLength posting lists, merged in order of height and then of tag. A posting's
// tag is the index of its list in the group. One rank in the heights thus serves all lists of the group.
//
//	tags     chunks of chunkLength tags, each as tagWidth bit planes. If more tags follow a multiple of rowInterval, a
//	         count row precedes them, with the number of later postings of each list.
//	heights  a postingList
//
// A group of one list has no tags. All positions are in bits.
type listGroup struct {
	start uint64
	// count is the number of postings, and length the number of lists.
	count, length uint64
}

// tagSet has a bit for each list of a group.
type tagSet uint16

func (g *listGroup) getAllTags() tagSet { return 1<<(g.length%32) - 1 }

// getRowFieldWidth returns the width of each count of a row.
func (g *listGroup) getRowFieldWidth() uint64 { return countBits(g.count / minShareDivisor) }

func (g *listGroup) locateChunk(chunkIndex uint64) uint64 {
	return g.start + chunkIndex*chunkLength*tagWidth + chunkIndex/(rowInterval/chunkLength)*g.length*g.getRowFieldWidth()
}

// locateRow returns the position of the row that precedes the tag at index, a positive multiple of rowInterval.
func (g *listGroup) locateRow(index uint64) uint64 {
	return g.start + index*tagWidth + (index/rowInterval-1)*g.length*g.getRowFieldWidth()
}

func (g *listGroup) locateHeights() uint64 {
	if g.length == 1 {
		return g.start
	}
	return g.start + g.count*tagWidth + (g.count-1)/rowInterval*g.length*g.getRowFieldWidth()
}

// countTags returns the number of postings with an index in [first, end) and a tag in tags. end is at most group.count.
func (r *segmentReader) countTags(group *listGroup, tags tagSet, first, end uint64) uint64 {
	switch {
	case first >= end:
		return 0
	case tags == group.getAllTags():
		return end - first
	case first/rowInterval == (end-1)/rowInterval:
		return r.scanTags(group, tags, first, end)
	case end == group.count:
		return r.countTagsFrom(group, tags, first)
	}
	return r.countTagsFrom(group, tags, first) - r.countTagsFrom(group, tags, end)
}

// countTagsFrom is countTags up to the end of the group. It scans to the next row.
func (r *segmentReader) countTagsFrom(group *listGroup, tags tagSet, first uint64) uint64 {
	end := min((first/rowInterval+1)*rowInterval, group.count)
	count := r.scanTags(group, tags, first, end)
	if end < group.count {
		data, row, width := r.data, group.locateRow(end), group.getRowFieldWidth()
		r.verifyBits(row, group.length*width)
		for ; tags != 0; tags &= tags - 1 {
			count += truncateBits(data.loadBits(row+uint64(bits.TrailingZeros16(uint16(tags)))*width), width)
		}
	}
	return count
}

// scanTags is countTags for a non-empty range that contains no row.
func (r *segmentReader) scanTags(group *listGroup, tags tagSet, first, end uint64) (count uint64) {
	index, skippedCount := first-first%chunkLength, first%chunkLength
	start := group.locateChunk(first / chunkLength)
	position := start
	for ; index < end; index += chunkLength {
		length := min(group.count-index, chunkLength)
		matches := truncateBits(r.data.matchChunk(position, length, tags), min(end-index, chunkLength))
		count += uint64(bits.OnesCount64(matches >> (skippedCount % 64)))
		position, skippedCount = position+length*tagWidth, 0
	}
	r.verifyBits(start, position-start)
	return count
}

// matchChunk sets bit i of its result if tag i of a chunk of length tags is in tags. The other bits are arbitrary.
func (s bitString) matchChunk(position, length uint64, tags tagSet) uint64 {
	plane0, plane1 := s.loadBits(position), s.loadBits(position+length)
	plane2, plane3 := s.loadBits(position+2*length), s.loadBits(position+3*length)
	lower := blendBits(truthTables[tags%16].evaluate(plane0, plane1), truthTables[tags>>4%16].evaluate(plane0, plane1), plane2)
	upper := blendBits(truthTables[tags>>8%16].evaluate(plane0, plane1), truthTables[tags>>12].evaluate(plane0, plane1), plane2)
	return blendBits(lower, upper, plane3)
}

// blendBits returns the bits of ifSet where selector has a one, and those of ifClear elsewhere.
func blendBits(ifClear, ifSet, selector uint64) uint64 { return ifClear ^ (ifClear^ifSet)&selector }

// bitFunction is a Boolean function of two bits in algebraic normal form: the coefficients of 1, low, high and
// low AND high, each as all zeros or all ones.
type bitFunction [4]uint64

func (f *bitFunction) evaluate(low, high uint64) uint64 {
	return f[0] ^ f[1]&low ^ (f[2]^f[3]&low)&high
}

// truthTables has at index i the function whose result is bit 2×high+low of i.
var truthTables = func() (functions [16]bitFunction) {
	for i := range uint64(len(functions)) {
		functions[i] = bitFunction{-(i & 1), -((i ^ i>>1) & 1), -((i ^ i>>2) & 1), -((i ^ i>>1 ^ i>>2 ^ i>>3) & 1)}
	}
	return functions
}()
