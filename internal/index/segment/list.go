package segment

import "math/bits"

// SampleInterval is the number of buckets between two rank samples.
const (
	SampleInterval     = 1 << sampleIntervalLog2
	sampleIntervalLog2 = 7
)

// PostingList is the layout of an Elias-Fano coded, non-decreasing sequence of height offsets.
//
// Each value is split into a bucket (its high bits) and LowWidth low bits. The list has three sections:
//
//	samples  for each multiple of SampleInterval from the first, the number of values in lower buckets
//	buckets  for each bucket, a one for each of its values, with a zero between buckets
//	lows     the low bits of each value
//
// The layout depends only on the count and the segment's height count, so a directory needs no list offsets.
// All positions are in bits.
type PostingList struct {
	Count        uint64
	LowWidth     uint64
	SamplesStart uint64
	BucketsStart uint64
	LowsStart    uint64
}

// computeLowWidth returns floor(log2(HeightCount / count)), or 0 if count is the larger.
func computeLowWidth(count, heightCount uint64) uint64 {
	width := uint64(max(bits.Len64(heightCount)-bits.Len64(count), 1))
	return width - (heightCount-count<<(width%64))>>63
}

// LayOutList returns the layout of count values below HeightCount, from bit position start.
func LayOutList(start, count, heightCount uint64) PostingList {
	lowWidth := computeLowWidth(count, heightCount)
	lastBucket := (heightCount - 1) >> (lowWidth % 64)
	bucketsStart := start + lastBucket/SampleInterval*CountBits(count)
	return PostingList{count, lowWidth, start, bucketsStart, bucketsStart + count + lastBucket}
}

// ComputeListSize returns the size in bits of the layout that LayOutList returns.
func ComputeListSize(count, heightCount uint64) uint64 {
	lowWidth := computeLowWidth(count, heightCount)
	lastBucket := (heightCount - 1) >> (lowWidth % 64)
	return lastBucket/SampleInterval*CountBits(count) + lastBucket + count*(lowWidth+1)
}

// SelectBucket returns the high bits of value.
func (l *PostingList) SelectBucket(value uint64) uint64 { return value >> (l.LowWidth % 64) }

// LocateSample returns the position of the last sample at or before bucket, or SamplesStart if there is none.
func (l *PostingList) LocateSample(bucket uint64) uint64 {
	return l.SamplesStart + (max(bucket/SampleInterval, 1)-1)*CountBits(l.Count)
}

// ReadSample returns the number of values below the last multiple of SampleInterval at or before bucket.
func (r *Reader) ReadSample(list *PostingList, bucket uint64) uint64 {
	if bucket < SampleInterval {
		return 0
	}
	return r.ReadBits(list.LocateSample(bucket), CountBits(list.Count))
}

// CountBelow returns the number of values of list that are less than limit.
func (r *Reader) CountBelow(list *PostingList, limit uint64) uint64 {
	if limit == 0 {
		return 0
	}
	if limit >= r.HeightCount {
		return list.Count
	}
	bucket := list.SelectBucket(limit)
	first, end := r.findBucket(list, bucket, r.ReadSample(list, bucket))
	return r.searchLows(list, first, end, limit)
}

// findBucket returns the half-open range of the indexes of the values in a bucket, given the result of ReadSample.
func (r *Reader) findBucket(list *PostingList, bucket, sample uint64) (first, end uint64) {
	data, start := r.Data, list.BucketsStart+bucket-bucket%SampleInterval+sample
	position := start
	for remaining := bucket % SampleInterval; remaining > 0; position += maxFieldWidth {
		separators := TruncateBits(^data.LoadBits(position), maxFieldWidth)
		separatorCount := uint64(bits.OnesCount64(separators))
		if separatorCount >= remaining {
			position += selectBit(separators, remaining-1) + 1
			break
		}
		remaining -= separatorCount
	}
	first = position - list.BucketsStart - bucket
	for length := uint64(maxFieldWidth); length == maxFieldWidth; position += length {
		length = uint64(bits.TrailingZeros64(^data.LoadBits(position) | 1<<maxFieldWidth))
	}
	r.TrackBits(start, position+1-start)
	return min(first, list.Count), min(position-list.BucketsStart-bucket, list.Count)
}

// searchLows returns the first index in [first, end) whose value is at least limit, or end. Those values are in the
// bucket of limit.
func (r *Reader) searchLows(list *PostingList, first, end, limit uint64) uint64 {
	low := TruncateBits(limit, list.LowWidth)
	for first < end {
		middle := (first + end) / 2
		isBelow := MaskIfLess(r.ReadBits(list.LowsStart+middle*list.LowWidth, list.LowWidth), low)
		first, end = first+(middle+1-first)&isBelow, middle+(end-middle)&isBelow
	}
	return first
}

// ListCursor reads the values of a list in order.
type ListCursor struct {
	PostingList
	Index uint64
	// word has the unread ones of the maxFieldWidth bits at wordStart, which is relative to BucketsStart.
	word      uint64
	wordStart uint64
}

// Seek moves the cursor to the first value that is at least from, which must be below the height count. index is the
// number of values below from.
func (c *ListCursor) Seek(reader *Reader, from, index uint64) {
	c.Index = index
	c.wordStart = c.SelectBucket(from) + c.Index
	c.word = reader.ReadBits(c.BucketsStart+c.wordStart, maxFieldWidth)
}

// SkipTo moves the cursor forward to the value at index, which must be below c.count.
func (c *ListCursor) SkipTo(reader *Reader, index uint64) {
	for c.Index+uint64(bits.OnesCount64(c.word)) <= index && reader.Err == nil {
		c.Index, c.wordStart = c.Index+uint64(bits.OnesCount64(c.word)), c.wordStart+maxFieldWidth
		c.word = reader.ReadBits(c.BucketsStart+c.wordStart, maxFieldWidth)
	}
	c.word, c.Index = c.word&-(1<<selectBit(c.word, index-c.Index)), index
}

// ReadValue returns the next value, which is below the height count. c.index must be below c.count.
func (c *ListCursor) ReadValue(reader *Reader) uint64 {
	for c.word == 0 && reader.Err == nil {
		c.wordStart += maxFieldWidth
		c.word = reader.ReadBits(c.BucketsStart+c.wordStart, maxFieldWidth)
	}
	value := c.wordStart + uint64(bits.TrailingZeros64(c.word)) - c.Index
	if c.LowWidth > 0 {
		value = value<<(c.LowWidth%64) | reader.ReadBits(c.LowsStart+c.Index*c.LowWidth, c.LowWidth)
	}
	c.word &= c.word - 1
	c.Index++
	if value >= reader.HeightCount {
		reader.Fail("a posting is outside the height range")
		return 0
	}
	return value
}
