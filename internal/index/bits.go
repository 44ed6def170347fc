package index

import (
	"encoding/binary"
	"math/bits"
)

// loadSize is the number of bytes that a 64-bit load at an arbitrary bit position touches.
const loadSize = 9

// bitBuffer is a zero-filled, little-endian bit string whose fields are written once, in any order.
type bitBuffer []uint64

// grow extends the buffer to at least bitCount bits, and one spare word for put.
func (b *bitBuffer) grow(bitCount uint64) {
	if missing := int(bitCount/64) + 2 - len(*b); missing > 0 {
		*b = append(*b, make([]uint64, missing)...)
	}
}

// put writes value into the field that starts at position. The value must fit the field.
func (b bitBuffer) put(position, value uint64) {
	word, shift := position/64, position%64
	b[word+1] |= value >> 1 >> (63 - shift)
	b[word] |= value << shift
}

// loadWord returns the 64 bits of loaded from bit shift, which is below 8.
func loadWord(loaded *[loadSize]byte, shift uint64) uint64 {
	return binary.LittleEndian.Uint64(loaded[:])>>shift | uint64(loaded[8])<<1<<(63-shift)
}

// bitView is a verified part of a segment, from a byte boundary. Its loads are inlined, for the innermost loops.
type bitView []byte

// readWord returns the 64 bits at a bit position of the view, or zeros past its end.
func (v bitView) readWord(position uint64) uint64 {
	if position/8+loadSize > uint64(len(v)) {
		return 0
	}
	return loadWord((*[loadSize]byte)(v[position/8:]), position%8)
}

// segmentReader is the only way to read a segment's data, and returns no byte whose page checksum is unverified.
// After a failure it sets err and returns zeros, so callers check err in unbounded loops and before they use a result.
// It belongs to one goroutine.
type segmentReader struct {
	*segment
	err error
}

var zeroEntry [max(keySize, slotSize, partitionEntrySize, loadSize)]byte

// readBytes returns size bytes at offset, or zeroEntry after a failure.
func (r *segmentReader) readBytes(offset, size uint64) []byte {
	if offset >= r.DataSize || size > r.DataSize-offset {
		r.fail("an offset is past the end of the data")
		return zeroEntry[:]
	}
	if offset%pageSize+size > pageSize || !r.isVerified(offset/pageSize) {
		if err := r.verifyPages(offset/pageSize, countPages(offset+size)); err != nil {
			r.err = err
			return zeroEntry[:]
		}
	}
	return r.data[offset : offset+size]
}

// viewBits returns a view of size bits at a bit position, and the position in the view at which they start.
func (r *segmentReader) viewBits(position, size uint64) (view bitView, start uint64) {
	return r.readBytes(position/8, (position%8+size)/8+loadSize), position % 8
}

// readWord returns the 64 bits at a bit position.
func (r *segmentReader) readWord(position uint64) uint64 {
	offset := position / 8
	if offset+loadSize <= r.DataSize && offset%pageSize <= pageSize-loadSize && r.isVerified(offset/pageSize) {
		return loadWord((*[loadSize]byte)(r.data[offset:]), position%8)
	}
	return loadWord((*[loadSize]byte)(r.readBytes(offset, loadSize)), position%8)
}

// readBits returns the field of width bits at a bit position. width is below 64.
func (r *segmentReader) readBits(position, width uint64) uint64 {
	return truncateBits(r.readWord(position), width)
}

// fail records that the segment is malformed, unless there already is an error.
func (r *segmentReader) fail(cause string) {
	if r.err == nil {
		r.err = r.markCorrupt(cause)
	}
}

// truncateBits returns the low width bits of value. width is below 64.
func truncateBits(value, width uint64) uint64 { return value & (1<<(width%64) - 1) }

// countBits returns the width of the narrowest field that holds value.
func countBits(value uint64) uint64 { return uint64(bits.Len64(value)) }

// maskIfLess returns all ones if left < right, and otherwise 0, in place of an unpredictable branch. Both are below 2^63.
func maskIfLess(left, right uint64) uint64 { return uint64(int64(left-right) >> 63) }

// selectBit returns the position of the set bit of word that has rank set bits below it. That bit must exist.
func selectBit(word, rank uint64) uint64 {
	var position uint64
	for width := uint64(32); width > 0; width /= 2 {
		lowCount := uint64(bits.OnesCount64(truncateBits(word>>(position%64), width)))
		upperMask := ^maskIfLess(rank, lowCount)
		rank -= lowCount & upperMask
		position += width & upperMask
	}
	return position
}
