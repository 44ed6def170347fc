package claim

import "encoding/binary"

// varintReader reads consecutive varints. After malformed input, failed is set and every read returns 0.
type varintReader struct {
	rest   []byte
	failed bool
}

func (r *varintReader) readUnsigned() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// readDelta is the inverse of appendDelta.
func (r *varintReader) readDelta(previous uint64) uint64 {
	zigzag := r.readUnsigned()
	return previous + (zigzag>>1 ^ -(zigzag & 1))
}

// appendDelta appends value as its signed difference from previous.
func appendDelta(dst []byte, previous, value uint64) []byte {
	return binary.AppendVarint(dst, int64(value-previous))
}
