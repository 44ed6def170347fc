package index

import "math/bits"

// sampleInterval is the number of buckets between two rank samples.
const (
	sampleInterval     = 1 << sampleIntervalLog2
	sampleIntervalLog2 = 7
)

// postingList is the layout of an Elias-Fano coded, non-decreasing sequence of height offsets.
//
// Each value is split into a bucket (its high bits) and lowWidth low bits. The list has three sections:
//
//	samples  for each multiple of sampleInterval from the first, the number of values in lower buckets
//	buckets  for each bucket, a one for each of its values, with a zero between buckets
//	lows     the low bits of each value
//
// The layout depends only on the count and the segment's height count, so a directory needs no list offsets.
// All positions are in bits.
type postingList struct {
	count        uint64
	lowWidth     uint64
	samplesStart uint64
	bucketsStart uint64
	lowsStart    uint64
}

// computeLowWidth returns floor(log2(heightCount / count)), or 0 if count is the larger.
func computeLowWidth(count, heightCount uint64) uint64 {
	width := uint64(max(bits.Len64(heightCount)-bits.Len64(count), 1))
	return width - (heightCount-count<<(width%64))>>63
}

// layOutList returns the layout of count values below heightCount, from bit position start.
func layOutList(start, count, heightCount uint64) postingList {
	lowWidth := computeLowWidth(count, heightCount)
	lastBucket := (heightCount - 1) >> (lowWidth % 64)
	bucketsStart := start + lastBucket/sampleInterval*countBits(count)
	return postingList{count, lowWidth, start, bucketsStart, bucketsStart + count + lastBucket}
}

// computeListSize returns the size in bits of the layout that layOutList returns.
func computeListSize(count, heightCount uint64) uint64 {
	lowWidth := computeLowWidth(count, heightCount)
	lastBucket := (heightCount - 1) >> (lowWidth % 64)
	return lastBucket/sampleInterval*countBits(count) + lastBucket + count*(lowWidth+1)
}

func (l *postingList) selectBucket(value uint64) uint64 { return value >> (l.lowWidth % 64) }

// locateSample returns the position of the last sample at or before bucket, or samplesStart if there is none.
func (l *postingList) locateSample(bucket uint64) uint64 {
	return l.samplesStart + (max(bucket/sampleInterval, 1)-1)*countBits(l.count)
}

// readSample returns the number of values below the last multiple of sampleInterval at or before bucket.
func (r *segmentReader) readSample(list *postingList, bucket uint64) uint64 {
	if bucket < sampleInterval {
		return 0
	}
	return r.readBits(list.locateSample(bucket), countBits(list.count))
}

// countBelow returns the number of values of list that are less than limit.
func (r *segmentReader) countBelow(list *postingList, limit uint64) uint64 {
	if limit == 0 {
		return 0
	}
	if limit >= r.heightCount {
		return list.count
	}
	bucket := list.selectBucket(limit)
	first, end := r.findBucket(list, bucket, r.readSample(list, bucket))
	return r.searchLows(list, first, end, limit)
}

// findBucket returns the half-open range of the indexes of the values in a bucket, given the result of readSample.
func (r *segmentReader) findBucket(list *postingList, bucket, sample uint64) (first, end uint64) {
	data, start := r.data, list.bucketsStart+bucket-bucket%sampleInterval+sample
	position := start
	for remaining := bucket % sampleInterval; remaining > 0; position += maxFieldWidth {
		separators := truncateBits(^data.loadBits(position), maxFieldWidth)
		separatorCount := uint64(bits.OnesCount64(separators))
		if separatorCount >= remaining {
			position += selectBit(separators, remaining-1) + 1
			break
		}
		remaining -= separatorCount
	}
	first = position - list.bucketsStart - bucket
	for length := uint64(maxFieldWidth); length == maxFieldWidth; position += length {
		length = uint64(bits.TrailingZeros64(^data.loadBits(position) | 1<<maxFieldWidth))
	}
	r.trackBits(start, position+1-start)
	return min(first, list.count), min(position-list.bucketsStart-bucket, list.count)
}

// searchLows returns the first index in [first, end) whose value is at least limit, or end. Those values are in the
// bucket of limit.
func (r *segmentReader) searchLows(list *postingList, first, end, limit uint64) uint64 {
	low := truncateBits(limit, list.lowWidth)
	for first < end {
		middle := (first + end) / 2
		isBelow := maskIfLess(r.readBits(list.lowsStart+middle*list.lowWidth, list.lowWidth), low)
		first, end = first+(middle+1-first)&isBelow, middle+(end-middle)&isBelow
	}
	return first
}

// listCursor reads the values of a list in order.
type listCursor struct {
	postingList
	index uint64
	// word has the unread ones of the maxFieldWidth bits at wordStart, which is relative to bucketsStart.
	word      uint64
	wordStart uint64
}

// seek moves the cursor to the first value that is at least from, which must be below the height count. index is the
// number of values below from.
func (c *listCursor) seek(reader *segmentReader, from, index uint64) {
	c.index = index
	c.wordStart = c.selectBucket(from) + c.index
	c.word = reader.readBits(c.bucketsStart+c.wordStart, maxFieldWidth)
}

// skipTo moves the cursor forward to the value at index, which must be below c.count.
func (c *listCursor) skipTo(reader *segmentReader, index uint64) {
	for c.index+uint64(bits.OnesCount64(c.word)) <= index && reader.err == nil {
		c.index, c.wordStart = c.index+uint64(bits.OnesCount64(c.word)), c.wordStart+maxFieldWidth
		c.word = reader.readBits(c.bucketsStart+c.wordStart, maxFieldWidth)
	}
	c.word, c.index = c.word&-(1<<selectBit(c.word, index-c.index)), index
}

// readValue returns the next value, which is below the height count. c.index must be below c.count.
func (c *listCursor) readValue(reader *segmentReader) uint64 {
	for c.word == 0 && reader.err == nil {
		c.wordStart += maxFieldWidth
		c.word = reader.readBits(c.bucketsStart+c.wordStart, maxFieldWidth)
	}
	value := c.wordStart + uint64(bits.TrailingZeros64(c.word)) - c.index
	if c.lowWidth > 0 {
		value = value<<(c.lowWidth%64) | reader.readBits(c.lowsStart+c.index*c.lowWidth, c.lowWidth)
	}
	c.word &= c.word - 1
	c.index++
	if value >= reader.heightCount {
		reader.fail("a posting is outside the height range")
		return 0
	}
	return value
}

// listEncoder writes the values of one list into its section of a bitBuffer.
type listEncoder struct {
	postingList
	index       uint64
	sampleCount uint64
}

// appendValue must be called exactly count times, with non-decreasing values.
func (e *listEncoder) appendValue(buffer bitBuffer, value uint64) {
	bucket := e.selectBucket(value)
	for e.sampleCount < bucket/sampleInterval {
		e.appendSample(buffer)
	}
	position := e.bucketsStart + bucket + e.index
	buffer[position/64] |= 1 << (position % 64)
	if e.lowWidth > 0 {
		buffer.put(e.lowsStart+e.index*e.lowWidth, truncateBits(value, e.lowWidth))
	}
	e.index++
	for e.index == e.count && e.locateNextSample() < e.bucketsStart {
		e.appendSample(buffer)
	}
}

func (e *listEncoder) locateNextSample() uint64 {
	return e.samplesStart + e.sampleCount*countBits(e.count)
}

func (e *listEncoder) appendSample(buffer bitBuffer) {
	buffer.put(e.locateNextSample(), e.index)
	e.sampleCount++
}
