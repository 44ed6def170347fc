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

// readFields is readUnsigned for each element of fields, without a call for each.
func (r *varintReader) readFields(fields *[7]uint64) {
	packed, offset := r.rest, 0
	for i := range fields {
		if offset < len(packed) && packed[offset] < 0x80 {
			fields[i] = uint64(packed[offset])
			offset++
			continue
		}
		value, size := binary.Uvarint(packed[offset:])
		if size <= 0 {
			r.rest, r.failed, *fields = nil, true, [7]uint64{}
			return
		}
		fields[i], offset = value, offset+size
	}
	r.rest = packed[offset:]
}

// addDelta is the inverse of appendDelta.
func addDelta(previous, zigzag uint64) uint64 { return previous + (zigzag>>1 ^ -(zigzag & 1)) }

// appendDelta appends value as its signed difference from previous.
func appendDelta(dst []byte, previous, value uint64) []byte {
	return binary.AppendVarint(dst, int64(value-previous))
}
