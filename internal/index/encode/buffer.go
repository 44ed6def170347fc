package encode

import "github.com/wuyan-lending/bcr/internal/index/segment"

// bitBuffer is a zero-filled, little-endian bit string whose fields are written once, in any order.
type bitBuffer []uint64

// reserveBits extends the buffer to at least bitCount bits, and one spare word for writeField.
func (b *bitBuffer) reserveBits(bitCount uint64) {
	if missing := int(bitCount/64) + 2 - len(*b); missing > 0 {
		*b = append(*b, make([]uint64, missing)...)
	}
}

// writeField writes value into the field that starts at position. The value must fit the field.
func (b bitBuffer) writeField(position, value uint64) {
	word, shift := position/64, position%64
	b[word+1] |= value >> 1 >> (63 - shift)
	b[word] |= value << shift
}

func (b bitBuffer) readField(position, width uint64) uint64 {
	word, shift := position/64, position%64
	return segment.TruncateBits(b[word]>>shift|b[word+1]<<1<<(63-shift), width)
}

// listEncoder writes the values of one list into its section of a bitBuffer.
type listEncoder struct {
	segment.PostingList
	index       uint64
	sampleCount uint64
}

// appendValue must be called exactly count times, with non-decreasing values.
func (e *listEncoder) appendValue(buffer bitBuffer, value uint64) {
	bucket := e.SelectBucket(value)
	for e.sampleCount < bucket/segment.SampleInterval {
		e.appendSample(buffer)
	}
	position := e.BucketsStart + bucket + e.index
	buffer[position/64] |= 1 << (position % 64)
	if e.LowWidth > 0 {
		buffer.writeField(e.LowsStart+e.index*e.LowWidth, segment.TruncateBits(value, e.LowWidth))
	}
	e.index++
	for e.index == e.Count && e.locateNextSample() < e.BucketsStart {
		e.appendSample(buffer)
	}
}

func (e *listEncoder) locateNextSample() uint64 {
	return e.SamplesStart + e.sampleCount*segment.CountBits(e.Count)
}

func (e *listEncoder) appendSample(buffer bitBuffer) {
	buffer.writeField(e.locateNextSample(), e.index)
	e.sampleCount++
}
