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
func LayOutList(start, count, heightCount uint64) (list PostingList) {
	list.LayOut(start, count, heightCount)
	return list
}

// LayOut is LayOutList in place, for the innermost loops: a copy would wait for the stores of the fields.
func (l *PostingList) LayOut(start, count, heightCount uint64) {
	lowWidth := computeLowWidth(count, heightCount)
	lastBucket := (heightCount - 1) >> (lowWidth % 64)
	bucketsStart := start + lastBucket/SampleInterval*CountBits(count)
	l.Count, l.LowWidth, l.SamplesStart, l.BucketsStart, l.LowsStart = count, lowWidth, start, bucketsStart, bucketsStart+count+lastBucket
}

// LocateEnd returns the position after the list.
func (l *PostingList) LocateEnd() uint64 { return l.LowsStart + l.Count*l.LowWidth }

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

// LoadSample returns the number of values below the last multiple of SampleInterval at or before bucket. It tracks nothing.
func (l *PostingList) LoadSample(data BitString, bucket uint64) uint64 {
	return TruncateBits(data.LoadBits(l.LocateSample(bucket)), CountBits(l.Count)) &^ MaskIfLess(bucket, SampleInterval)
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
	sample := list.LoadSample(r.Data, bucket)
	first, end := list.findBucket(r.Data, bucket, sample)
	if bucket >= SampleInterval {
		r.TrackBits(list.LocateSample(bucket), CountBits(list.Count))
	}
	start := bucket - bucket%SampleInterval + sample
	r.TrackBits(list.BucketsStart+start, bucket+end+1-start)
	first, end = min(first, list.Count), min(end, list.Count)
	r.TrackBits(list.LowsStart+first*list.LowWidth, (end-first)*list.LowWidth)
	return list.searchLows(r.Data, first, end, limit)
}

// CountBelowUntracked is CountBelow for a limit below the height count, once the caller has tracked the whole list.
func (l *PostingList) CountBelowUntracked(data BitString, limit uint64) uint64 {
	bucket := l.SelectBucket(limit)
	first, end := l.findBucket(data, bucket, l.LoadSample(data, bucket))
	return l.searchLows(data, min(first, l.Count), min(end, l.Count), limit)
}

// findBucket returns the half-open range of the indexes of the values in a bucket, given the result of LoadSample. The range can
// exceed the list.
func (l *PostingList) findBucket(data BitString, bucket, sample uint64) (first, end uint64) {
	// The search starts one bit early, at a separator or in place of one, so that the first bucket needs no branch.
	remaining := bucket % SampleInterval
	position := l.BucketsStart + bucket - remaining + sample - 1
	separators := TruncateBits(^data.LoadBits(position), maxFieldWidth) | 1
	for count := uint64(bits.OnesCount64(separators)); count <= remaining; count = uint64(bits.OnesCount64(separators)) {
		remaining, position = remaining-count, position+maxFieldWidth
		separators = TruncateBits(^data.LoadBits(position), maxFieldWidth)
	}
	position += selectBit(separators, remaining) + 1
	first = position - l.BucketsStart - bucket
	for length := uint64(maxFieldWidth); length == maxFieldWidth; position += length {
		length = uint64(bits.TrailingZeros64(^data.LoadBits(position) | 1<<maxFieldWidth))
	}
	return first, position - l.BucketsStart - bucket
}

// searchLows returns the first index in [first, end) whose value is at least limit, or end. Those values are in the
// bucket of limit.
func (l *PostingList) searchLows(data BitString, first, end, limit uint64) uint64 {
	width := l.LowWidth
	low := TruncateBits(limit, width)
	for end-first > 2 {
		middle := (first + end) / 2
		isBelow := MaskIfLess(TruncateBits(data.LoadBits(l.LowsStart+middle*width), width), low)
		first, end = first+(middle+1-first)&isBelow, middle+(end-middle)&isBelow
	}
	// Most buckets have at most two values, and their number is unpredictable.
	position := l.LowsStart + first*width
	isFirstBelow := MaskIfLess(TruncateBits(data.LoadBits(position), width), low) & MaskIfLess(first, end)
	isSecondBelow := MaskIfLess(TruncateBits(data.LoadBits(position+width), width), low) & MaskIfLess(first+1, end)
	return first - isFirstBelow - isSecondBelow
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
