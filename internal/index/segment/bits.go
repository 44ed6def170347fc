package segment

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// maxFieldWidth is the number of bits that one 64-bit load holds from any bit position.
const maxFieldWidth = 56

// BitString is a little-endian bit string. Its loads are inlined, for the innermost loops.
type BitString []byte

// LoadBits returns a word whose low maxFieldWidth bits are those at position, or 0 if that word is out of range.
func (s BitString) LoadBits(position uint64) uint64 {
	if position/8+8 > uint64(len(s)) {
		return 0
	}
	// A slice expression would repeat the bounds check twice.
	loaded := (*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s)), position/8))
	return binary.LittleEndian.Uint64(loaded[:]) >> (position % 8)
}

var zeroEntry [max(keyEntrySize, SlotSize, PartitionEntrySize)]byte

// ReadBytes returns size bytes at offset, or zeroEntry after a failure.
func (r *Reader) ReadBytes(offset, size uint64) []byte {
	if r.TrackBits(min(offset, r.DataSize)*8, size*8); r.Err != nil {
		return zeroEntry[:]
	}
	return r.Data[offset : offset+size]
}

// ReadBits returns the field of width bits at a bit position. width is at most maxFieldWidth.
func (r *Reader) ReadBits(position, width uint64) uint64 {
	r.TrackBits(position, width)
	return TruncateBits(r.Data.LoadBits(position), width)
}

// Fail records that the segment is malformed, unless there already is an error.
func (r *Reader) Fail(cause string) {
	if r.Err == nil {
		r.Err = r.markCorrupt(cause)
	}
}

// TruncateBits returns the low width bits of value. width is below 64.
func TruncateBits(value, width uint64) uint64 { return value & (1<<(width%64) - 1) }

// CountBits returns the width of the narrowest field that holds value.
func CountBits(value uint64) uint64 { return uint64(bits.Len64(value)) }

// MaskIfLess returns all ones if left < right, and otherwise 0, in place of an unpredictable branch. Both are below 2^63.
func MaskIfLess(left, right uint64) uint64 { return uint64(int64(left-right) >> 63) }

// selectBit returns the position of the set bit of word that has rank set bits below it. That bit must exist.
// It compares rank with the prefix counts of all eight bytes at once.
func selectBit(word, rank uint64) uint64 {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	counts := word - word>>1&(0x55*lowBits)
	counts = counts&(0x33*lowBits) + counts>>2&(0x33*lowBits)
	prefixCounts := (counts + counts>>4) & (0x0f * lowBits) * lowBits
	shift := (((rank*lowBits | highBits) - prefixCounts) & highBits >> 7 * lowBits >> 53) & 56
	return shift + uint64(bitPositions[uint8(word>>shift)][(rank-prefixCounts<<8>>shift)%8])
}

// bitPositions has the positions of the set bits of each byte.
var bitPositions = func() (positions [256][8]uint8) {
	for value := range positions {
		for rank, rest := 0, uint8(value); rest != 0; rank, rest = rank+1, rest&(rest-1) {
			positions[value][rank] = uint8(bits.TrailingZeros8(rest))
		}
	}
	return positions
}()
