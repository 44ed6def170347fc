package sealcodec

import (
	"encoding/binary"
	"math/bits"
)

// A Rice code of order k is value>>k in unary, as that many zeros and a one, and then the low k bits. From maxQuotient on it is that
// many zeros, the value's bit count in bitCountBits, and the value. Bits fill each byte from the lowest.
const maxQuotient, bitCountBits = 16, 6

// maxFieldBits bounds one read or write.
const maxFieldBits = 56

type bitWriter struct {
	encoded []byte
	// pending has the pendingCount bits, fewer than 8, that follow encoded.
	pending      uint64
	pendingCount uint
}

// writeBits requires that value has at most count bits.
func (w *bitWriter) writeBits(value uint64, count uint) {
	w.pending |= value << (w.pendingCount % 8)
	w.pendingCount += count
	w.encoded = binary.LittleEndian.AppendUint64(w.encoded, w.pending)[:len(w.encoded)+int(w.pendingCount/8)]
	w.pending >>= w.pendingCount &^ 7 % 64
	w.pendingCount %= 8
}

func (w *bitWriter) writeRice(value uint64, order uint) {
	if quotient := value >> (order % 64); quotient < maxQuotient {
		w.writeBits((value&(1<<(order%64)-1)<<1|1)<<quotient, uint(quotient)+1+order)
		return
	}
	w.writeBits(uint64(bits.Len64(value))<<maxQuotient, maxQuotient+bitCountBits)
	w.writeBits(value, uint(bits.Len64(value)))
}

// finishBytes pads the last byte with zeros, and empties w. The result is valid until the next write.
func (w *bitWriter) finishBytes() []byte {
	w.writeBits(0, 7)
	encoded := w.encoded
	*w = bitWriter{encoded: encoded[:0]}
	return encoded
}

// bitReader reads zeros after the end of encoded.
type bitReader struct {
	encoded   []byte
	bitOffset uint
}

// peekBits returns at least the next maxFieldBits bits.
func (r *bitReader) peekBits() uint64 {
	if offset := r.bitOffset / 8; offset+8 <= uint(len(r.encoded)) {
		return binary.LittleEndian.Uint64(r.encoded[offset:]) >> (r.bitOffset % 8)
	}
	var padded [8]byte
	copy(padded[:], r.encoded[min(r.bitOffset/8, uint(len(r.encoded))):])
	return binary.LittleEndian.Uint64(padded[:]) >> (r.bitOffset % 8)
}

func (r *bitReader) readBits(count uint) uint64 {
	value := r.peekBits() & (1<<count - 1)
	r.bitOffset += count
	return value
}

func (r *bitReader) readRice(order uint) uint64 {
	word := r.peekBits()
	if quotient := uint(bits.TrailingZeros64(word)); quotient < maxQuotient {
		r.bitOffset += quotient + 1 + order
		return uint64(quotient)<<(order%64) | word>>(quotient+1)&(1<<(order%64)-1)
	}
	r.bitOffset += maxQuotient
	return r.readBits(min(uint(r.readBits(bitCountBits)), maxFieldBits))
}

// byteReader returns zeros and empty slices once the input has ended too early.
type byteReader struct {
	unread      []byte
	isTruncated bool
}

func (r *byteReader) readVarint() uint64 {
	value, size := binary.Uvarint(r.unread)
	if size <= 0 {
		r.unread, r.isTruncated = nil, true
		return 0
	}
	r.unread = r.unread[size:]
	return value
}

func (r *byteReader) readBytes(size uint64) (content []byte) {
	if size > uint64(len(r.unread)) {
		r.unread, r.isTruncated = nil, true
	} else if size > 0 {
		content, r.unread = r.unread[:size:size], r.unread[size:]
	}
	return content
}
