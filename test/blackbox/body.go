package main

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

const (
	bodyEncoding     = 2
	previousEventTag = 33
	firstOffsetTag   = 128
	firstFieldSize   = common.AddressLength + 1 + 4
)

// bodyDecoder consumes body and appends the events to packed.
type bodyDecoder struct {
	body, packed      []byte
	height            uint64
	previousEventSize int
	isMalformed       bool
}

// decodeBody returns the packed events of body. It refuses the encoding of v0.1.0, which no new claim has.
func decodeBody(body []byte) (packed []byte, isValid bool) {
	if len(body) == 0 {
		return nil, true
	}
	d := &bodyDecoder{body: body[1:], isMalformed: body[0] != bodyEncoding}
	packedSize := d.readVarint()
	for !d.isMalformed && len(d.body) > 0 {
		d.decodeEvent()
	}
	return d.packed, !d.isMalformed && packedSize > 0 && packedSize == uint64(len(d.packed))
}

func (d *bodyDecoder) decodeEvent() {
	start := len(d.packed)
	d.height += d.readVarint()
	d.packed = binary.BigEndian.AppendUint64(d.packed, d.height)
	for range 2 {
		d.packed = binary.BigEndian.AppendUint32(d.packed, uint32(d.readVarint()))
	}
	first := d.readField(firstFieldSize)
	d.packed = append(d.packed, first...)
	topicCount, dataSize := int(first[common.AddressLength]), int(binary.BigEndian.Uint32(first[common.AddressLength+1:]))
	if dataSize > maxDataPrefixSize {
		dataSize = maxDataPrefixSize + common.HashLength
	}
	for remaining := topicCount*common.HashLength + dataSize; remaining > 0; remaining -= common.HashLength {
		d.packed = append(d.packed, d.readField(min(remaining, common.HashLength))...)
	}
	d.previousEventSize = len(d.packed) - start
}

func (d *bodyDecoder) readField(size int) []byte {
	switch tag := int(d.readBytes(1)[0]); {
	case tag == previousEventTag:
		return d.sliceBytes(d.packed, len(d.packed)-d.previousEventSize, size)
	case tag >= firstOffsetTag:
		return d.sliceBytes(d.packed, (tag-firstOffsetTag)<<16|int(binary.BigEndian.Uint16(d.readBytes(2))), size)
	default:
		d.isMalformed = d.isMalformed || tag > size
		return common.LeftPadBytes(d.readBytes(tag), size)
	}
}

func (d *bodyDecoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.body)
	d.body, d.isMalformed = d.body[max(size, 0):], d.isMalformed || size <= 0
	return value
}

func (d *bodyDecoder) readBytes(size int) []byte {
	read := d.sliceBytes(d.body, 0, size)
	d.body = d.body[min(size, len(d.body)):]
	return read
}

// sliceBytes returns size bytes of data from offset. If data is too short, it sets isMalformed and returns zeros.
func (d *bodyDecoder) sliceBytes(data []byte, offset, size int) []byte {
	if offset+size > len(data) {
		d.isMalformed = true
		return make([]byte, size)
	}
	return data[offset : offset+size]
}
