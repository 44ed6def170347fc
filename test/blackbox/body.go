package main

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	bodyEncoding         = 2
	compressedMembersTag = 1
	previousEventTag     = 33
	firstOffsetTag       = 128
	firstFieldSize       = common.AddressLength + 1 + 4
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

// encodeBody returns the canonical body of members, of which there is at least one.
func encodeBody(members []*event) []byte {
	const positionSize = eventHeaderSize - firstFieldSize
	packed := packEvents(members)
	body := binary.AppendUvarint([]byte{bodyEncoding}, uint64(len(packed)))
	offsetsByHash := map[uint64]int{}
	var start, previousSize int
	var previousHeight uint64
	for _, member := range members {
		height, end := binary.BigEndian.Uint64(member.packed), start+len(member.packed)
		body = binary.AppendUvarint(body, height-previousHeight)
		for index := range slices.Chunk(member.packed[8:positionSize], 4) {
			body = binary.AppendUvarint(body, uint64(binary.BigEndian.Uint32(index)))
		}
		for offset, size := start+positionSize, firstFieldSize; offset < end; offset, size = offset+size, min(common.HashLength, end-offset-size) {
			if previousSize > 0 && bytes.Equal(packed[offset-previousSize:][:size], packed[offset:][:size]) {
				body = append(body, previousEventTag)
			} else {
				body = append(body, encodeField(packed, offset, size, offsetsByHash)...)
			}
		}
		start, previousSize, previousHeight = end, len(member.packed), height
	}
	return body
}

// encodeField returns the size bytes of packed at offset as a copy of an earlier field, or as a literal.
func encodeField(packed []byte, offset, size int, offsetsByHash map[uint64]int) []byte {
	field := packed[offset:][:size]
	literal := field[min(size-len(common.TrimLeftZeroes(field)), size/8*8):]
	if len(literal) >= 8 {
		sum := binary.LittleEndian.Uint64(literal) + binary.BigEndian.Uint64(literal[len(literal)-8:])
		hash := sum * 0x9e3779b97f4a7c15 >> (64 - min(bits.Len(uint(len(packed)/common.HashLength)), 13))
		earlier := offsetsByHash[hash]
		offsetsByHash[hash] = offset
		if earlier != 0 && earlier+size <= offset && bytes.Equal(packed[earlier:][:size], field) {
			return []byte{firstOffsetTag | byte(earlier>>16), byte(earlier >> 8), byte(earlier)}
		}
	}
	return append([]byte{byte(len(literal))}, literal...)
}

// compressProvenMembers converts provenMembers, which has the packed form of members, to the compressed form.
func compressProvenMembers(provenMembers []byte, members []*event) []byte {
	body := encodeBody(members)
	header := binary.BigEndian.AppendUint32(nil, compressedMembersTag<<24|uint32(len(body)))
	return slices.Concat(header, body, provenMembers[4+len(packEvents(members)):])
}

// unpackProvenMembers returns bytes that start with the packed events of provenMembers.
func unpackProvenMembers(provenMembers []byte) []byte {
	if len(provenMembers) == 0 || provenMembers[0] != compressedMembersTag {
		return provenMembers[min(4, len(provenMembers)):]
	}
	packed, _ := decodeBody(provenMembers[4:min(len(provenMembers), 4+int(binary.BigEndian.Uint32(provenMembers)%(1<<24)))])
	return packed
}
