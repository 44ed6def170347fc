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

// segmentReader is the only way to read a segment's data, and returns no byte whose page checksum is unverified.
// After a failure it sets err and returns zeros, so callers check err in unbounded loops and before they use a result.
// It belongs to one goroutine.
type segmentReader struct {
	*segment
	// window is the most recently verified run of pages, which starts at byte windowStart.
	window      []byte
	windowStart uint64
	err         error
}

var zeroEntry [max(keyEntrySize, slotSize, partitionEntrySize, loadSize)]byte

// readBytes returns size bytes at offset. size is at most len(zeroEntry).
func (r *segmentReader) readBytes(offset, size uint64) []byte {
	if start := offset - r.windowStart; start < uint64(len(r.window)) && start+size <= uint64(len(r.window)) {
		return r.window[start : start+size]
	}
	return r.moveWindow(offset, size)
}

// readWord returns the 64 bits at a bit position.
func (r *segmentReader) readWord(position uint64) uint64 {
	var loaded *[loadSize]byte
	if start := position/8 - r.windowStart; start < uint64(len(r.window)) && start+loadSize <= uint64(len(r.window)) {
		loaded = (*[loadSize]byte)(r.window[start:])
	} else {
		loaded = (*[loadSize]byte)(r.moveWindow(position/8, loadSize))
	}
	shift := position % 8
	return binary.LittleEndian.Uint64(loaded[:])>>shift | uint64(loaded[8])<<1<<(63-shift)
}

// readBits returns the field of width bits at a bit position. width is below 64.
func (r *segmentReader) readBits(position, width uint64) uint64 {
	return truncateBits(r.readWord(position), width)
}

func (r *segmentReader) moveWindow(offset, size uint64) []byte {
	if offset >= r.DataSize || offset+size > r.DataSize {
		r.fail("an offset is past the end of the data")
		return zeroEntry[:size]
	}
	firstPage, endPage := offset/pageSize, countPages(offset+size)
	if err := r.verifyPages(firstPage, endPage); err != nil {
		r.err = err
		return zeroEntry[:size]
	}
	r.windowStart = firstPage * pageSize
	r.window = r.data[r.windowStart:min(endPage*pageSize, r.DataSize)]
	return r.data[offset : offset+size]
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

// selectBit returns the position of the set bit of word that has rank set bits below it. That bit must exist.
func selectBit(word, rank uint64) uint64 {
	var position uint64
	for width := uint64(32); width > 0; width /= 2 {
		lowCount := uint64(bits.OnesCount64(truncateBits(word>>(position%64), width)))
		// The mask is all ones if the bit is in the upper half. A branch here would be unpredictable.
		upperMask := uint64(int64(lowCount-rank-1) >> 63)
		rank -= lowCount & upperMask
		position += width & upperMask
	}
	return position
}
