package bodystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

var errMalformedBody = errors.New("the body is malformed")

// getZstdDecoder returns the decoder of the bodies that v0.1.0 wrote. No zstd frame starts with bodyFormat.
var getZstdDecoder = sync.OnceValue(func() *zstd.Decoder {
	// The constructor fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(claim.MaxMembersSize))
	return decoder
})

// Decompress returns the packed members in a body. It fails if they exceed claim.MaxMembersSize.
func Decompress(body []byte) (members []byte, err error) {
	if len(body) > 0 && body[0] == bodyFormat {
		members, err = (&decompressor{unread: body[1:]}).readMembers()
	} else {
		members, err = getZstdDecoder().DecodeAll(body, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("decompress a body of %d bytes: %w", len(body), err)
	}
	return members, nil
}

// Verify returns an error unless body holds members with expectedRoot.
func Verify(body []byte, expectedRoot common.Hash) error {
	members, err := Decompress(body)
	if err != nil {
		return err
	}
	root, err := claim.Members(members).ComputeRoot()
	if err == nil && root != expectedRoot {
		return fmt.Errorf("the members have root %s, expected %s", root, expectedRoot)
	}
	return err
}

// decompressor is the inverse of compressor.
type decompressor struct {
	unread, members []byte
	isMalformed     bool
}

func (d *decompressor) readMembers() ([]byte, error) {
	membersSize := d.readVarint()
	if membersSize > claim.MaxMembersSize {
		return nil, fmt.Errorf("the members have %d bytes, expected at most %d", membersSize, claim.MaxMembersSize)
	}
	d.members = make([]byte, membersSize)
	var height uint64
	start, previousSize := 0, 0
	for !d.isMalformed && len(d.members)-start >= ledger.MinPackedEventSize {
		event := d.members[start:]
		height += d.readVarint()
		binary.BigEndian.PutUint64(event, height)
		binary.BigEndian.PutUint32(event[8:], uint32(d.readVarint()))
		binary.BigEndian.PutUint32(event[12:], uint32(d.readVarint()))
		d.readField(start+positionBytes, start+ledger.MinPackedEventSize, previousSize)
		size := getEventSize(event)
		for offset := ledger.MinPackedEventSize; offset < size; offset += common.HashLength {
			d.readField(start+offset, start+min(offset+common.HashLength, size), previousSize)
		}
		start, previousSize = start+size, size
	}
	if d.isMalformed || len(d.unread) != len(d.members)-start {
		return nil, errMalformedBody
	}
	copy(d.members[start:], d.unread)
	return d.members, nil
}

func (d *decompressor) readVarint() uint64 {
	value, size := binary.Uvarint(d.unread)
	d.unread, d.isMalformed = d.unread[max(size, 0):], d.isMalformed || size <= 0
	return value
}

// readField fills members[start:end], which is zero. previousSize is the size of the previous event, or 0.
func (d *decompressor) readField(start, end, previousSize int) {
	if len(d.unread) == 0 {
		d.isMalformed = true
		return
	}
	field := d.members[start:end]
	switch tag := int(d.unread[0]); {
	case tag <= len(field) && tag < len(d.unread):
		copy(field[len(field)-tag:], d.unread[1:])
		d.unread = d.unread[1+tag:]
	case tag == repeatTag:
		copy(field, d.members[start-previousSize:])
		d.unread = d.unread[1:]
	case tag >= copyTag && len(d.unread) >= copyBytes:
		earlier := (tag-copyTag)<<16 | int(binary.BigEndian.Uint16(d.unread[1:]))
		copiedBytes := copy(field, d.members[min(earlier, start):start])
		d.unread, d.isMalformed = d.unread[copyBytes:], d.isMalformed || copiedBytes < len(field)
	default:
		d.isMalformed = true
	}
}
