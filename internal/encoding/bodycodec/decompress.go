package bodycodec

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// decompressor is the inverse of compressor.
type decompressor struct {
	body, unread, members []byte
	isMalformed           bool
}

// readHeader returns the size of the packed members, or 0 if no body of this size can hold them.
func (d *decompressor) readHeader() int {
	format, membersSize := d.readVarint(), d.readVarint()
	// A byte of a body encodes at most one word.
	if format != BodyFormat || membersSize > uint64(min(MaxMembersSize, common.HashLength*len(d.unread))) {
		d.isMalformed = true
		return 0
	}
	return int(membersSize)
}

// GetMembersSize returns the size of the packed members that the header of body states, or 0 if it is malformed.
func GetMembersSize(body []byte) int { return (&decompressor{unread: body}).readHeader() }

// DecompressBody returns the packed members in a body, which need not be canonical. It fails if they exceed MaxMembersSize.
func DecompressBody(body []byte) ([]byte, error) {
	members := make([]byte, GetMembersSize(body))
	if err := fillMembers(members, body); err != nil {
		return nil, err
	}
	return members, nil
}

// AppendMembers appends the result of DecompressBody to dst. After an error, the appended bytes are unspecified.
func AppendMembers(dst, body []byte) ([]byte, error) {
	start := len(dst)
	dst = append(dst, make([]byte, GetMembersSize(body))...)
	return dst, fillMembers(slices.Clip(dst[start:]), body)
}

// fillMembers decompresses body into members, which is GetMembersSize zeros.
func fillMembers(members, body []byte) error {
	d := decompressor{body: body, unread: body, members: members}
	d.readHeader()
	var height uint64
	start, previousSize := 0, 0
	for !d.isMalformed && len(d.members)-start >= ledger.MinPackedEventSize {
		event := d.members[start:]
		height += d.readVarint()
		binary.BigEndian.PutUint64(event, height)
		binary.BigEndian.PutUint32(event[8:], uint32(d.readVarint()))
		binary.BigEndian.PutUint32(event[12:], uint32(d.readVarint()))
		d.readField(start+positionBytes, start+ledger.MinPackedEventSize, previousSize)
		size := ledger.GetPackedSize(event)
		for offset := d.readWords(start+ledger.MinPackedEventSize, start+size, previousSize); offset < start+size; offset += common.HashLength {
			d.readField(offset, min(offset+common.HashLength, start+size), previousSize)
		}
		start, previousSize = start+size, size
	}
	if d.isMalformed || len(d.unread) != len(d.members)-start {
		return apierror.New(apierror.InvalidArgument, "the body is malformed")
	}
	copy(d.members[start:], d.unread)
	return nil
}

func (d *decompressor) readVarint() uint64 {
	value, size := protowire.ConsumeVarint(d.unread) // It is binary.Uvarint, unrolled.
	d.unread, d.isMalformed = d.unread[max(size, 0):], d.isMalformed || size <= 0
	return value
}

// readWords is a faster readField for the whole words from start to end. It stops near either end of the body and at a malformed
// field, and returns the offset after the words that it has filled.
func (d *decompressor) readWords(start, end, previousSize int) int {
	body, members, offset := d.body, d.members, len(d.body)-len(d.unread)
	for ; start+common.HashLength <= end && offset >= common.HashLength && offset+common.HashLength < len(body); start += common.HashLength {
		var field word
		if tag := int(body[offset]); tag <= common.HashLength {
			offset += 1 + tag
			field = loadWord(body[offset-common.HashLength:]).applyMask(suffixMasks[tag])
		} else if tag == repeatTag {
			offset++
			field = loadWord(members[start-previousSize:])
		} else if earlier := (tag-copyTag)<<16 | int(binary.BigEndian.Uint16(body[offset+1:])); tag >= copyTag && earlier+common.HashLength <= start {
			offset += copyBytes
			field = loadWord(members[earlier:])
		} else {
			break
		}
		field.storeTo(members[start:])
	}
	d.unread = body[offset:]
	return start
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
