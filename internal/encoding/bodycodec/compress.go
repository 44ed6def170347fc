// Package bodycodec compresses the packed members of a claim into its canonical body.
package bodycodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

// A body encodes packed members field by field, which needs no search for matches. journal/body-compression.md
// compares it with general compressors, and docs/formats.md specifies it.
const (
	// BodyFormat is the first byte of a body.
	BodyFormat = 2

	repeatTag = common.HashLength + 1
	copyTag   = 0x80
	copyBytes = 3

	positionBytes = 16
	// maxEventGrowthBytes bounds by how much an encoded event exceeds the packed one: 4 for the varints, and 14 tags.
	maxEventGrowthBytes = 18
	maxBodyHeaderBytes  = 1 + binary.MaxVarintLen32
	maxDictionaryBits   = 13
)

const (
	// MaxMembers is the most members of one body.
	MaxMembers = 10_000
	// MaxMembersSize is the size limit of the packed members of one body.
	MaxMembersSize = MaxMembers * ledger.MaxPackedEventSize
	// MaxBodySize is the size limit of a compressed body.
	MaxBodySize = maxBodyHeaderBytes + MaxMembersSize + MaxMembers*maxEventGrowthBytes
	// CompressedFlag marks a body size in claim.ProvenMembers. It exceeds MaxBodySize and MaxMembers.
	CompressedFlag = 1 << 24
)

// compressor holds the state of one call of ViewBody.
type compressor struct {
	members, body []byte
	// dictionary maps the top dictionaryBits of a field's hash to the offset of its last occurrence, or 0.
	dictionary     [1 << maxDictionaryBits]uint32
	dictionaryBits int
}

var compressors = sync.Pool{New: func() any { return new(compressor) }}

// CompressMembers returns the canonical body of at most MaxMembersSize bytes of packed members, in a new buffer. Its
// output is a wire format: VerifyMembers accepts no other body.
func CompressMembers(members []byte) (body []byte) {
	ViewBody(members, func(borrowed []byte) { body = bytes.Clone(borrowed) })
	return body
}

// ViewBody passes the result of CompressMembers to visit, in memory that is valid only during that call.
func ViewBody(members []byte, visit func(body []byte)) {
	c, _ := compressors.Get().(*compressor)
	defer compressors.Put(c)
	c.members, c.dictionaryBits = members, min(bits.Len(uint(len(members)/common.HashLength)), maxDictionaryBits)
	clear(c.dictionary[:1<<c.dictionaryBits])
	c.body = binary.AppendUvarint(append(c.body[:0], BodyFormat), uint64(len(members)))
	var previousHeight uint64
	start, previousSize := 0, 0
	for len(members)-start >= ledger.MinPackedEventSize {
		event := members[start:]
		height, size := binary.BigEndian.Uint64(event), ledger.GetPackedSize(event)
		c.body = binary.AppendUvarint(c.body, height-previousHeight)
		c.body = binary.AppendUvarint(c.body, uint64(binary.BigEndian.Uint32(event[8:])))
		c.body = binary.AppendUvarint(c.body, uint64(binary.BigEndian.Uint32(event[12:])))
		c.appendField(start+positionBytes, start+ledger.MinPackedEventSize, previousSize)
		for offset := c.appendWords(start+ledger.MinPackedEventSize, start+size, previousSize); offset < start+size; offset += common.HashLength {
			c.appendField(offset, min(offset+common.HashLength, start+size), previousSize)
		}
		start, previousSize, previousHeight = start+size, size, height
	}
	c.members, c.body = nil, append(c.body, members[start:]...)
	visit(c.body)
}

// appendField encodes members[start:end]. previousSize is the size of the previous event, or 0.
func (c *compressor) appendField(start, end, previousSize int) {
	field := c.members[start:end]
	if previousSize > 0 && bytes.Equal(field, c.members[start-previousSize:end-previousSize]) {
		c.body = append(c.body, repeatTag)
		return
	}
	literal := trimLeadingZeros(field)
	if len(literal) >= 8 {
		earlier := c.replaceEntry(literal, start)
		if earlier > 0 && earlier+len(field) <= start && bytes.Equal(field, c.members[earlier:earlier+len(field)]) {
			c.body = append(c.body, copyTag|byte(earlier>>16), byte(earlier>>8), byte(earlier))
			return
		}
	}
	c.body = append(append(c.body, byte(len(literal))), literal...)
}

// appendWords is a faster appendField for the whole words from start to end, except the last one of the members. It returns the offset
// after them.
func (c *compressor) appendWords(start, end, previousSize int) int {
	members, body := c.members, slices.Grow(c.body, 2*(end-start))
	for end = min(end, len(members)-common.HashLength); start+common.HashLength <= end; start += common.HashLength {
		field := loadWord(members[start:])
		if previousSize > 0 && field.isEqual(loadWord(members[start-previousSize:])) {
			body = append(body, repeatTag)
			continue
		}
		literalStart := start + field.countLeadingZeroBytes()
		literal := members[literalStart : start+common.HashLength]
		if len(literal) >= 8 {
			earlier := c.replaceEntry(literal, start)
			if earlier > 0 && earlier+common.HashLength <= start && field.isEqual(loadWord(members[earlier:])) {
				body = append(body, copyTag|byte(earlier>>16), byte(earlier>>8), byte(earlier))
				continue
			}
		}
		body = append(body, byte(len(literal)))
		loadWord(members[literalStart:]).storeTo(body[len(body):cap(body)])
		body = body[:len(body)+len(literal)]
	}
	c.body = body
	return start
}

// replaceEntry records that the field at start has literal, which has 8 bytes or more, and returns the previous offset for its hash.
func (c *compressor) replaceEntry(literal []byte, start int) (earlier int) {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	hash := (binary.LittleEndian.Uint64(literal) + binary.BigEndian.Uint64(literal[len(literal)-8:])) * multiplier
	entry := &c.dictionary[hash>>(64-c.dictionaryBits)]
	earlier, *entry = int(*entry), uint32(start)
	return earlier
}

func trimLeadingZeros(field []byte) []byte {
	for ; len(field) >= 8; field = field[8:] {
		if word := binary.BigEndian.Uint64(field); word != 0 {
			return field[bits.LeadingZeros64(word)/8:]
		}
	}
	return field
}
