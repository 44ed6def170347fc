package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	timestampOffset   = 8 + 32 + 32
	blockHeaderSize   = timestampOffset + 8 + 4
	eventHeaderSize   = 8 + 4 + 4 + 20 + 1 + 4
	maxDataPrefixSize = 256
	firstDataSlot     = 4
)

// event is a source event. Its packed form starts with the big-endian position, and so orders events.
type event struct {
	packed            []byte
	height            uint64
	txIndex, logIndex uint32
	contract          common.Address
	topics            []common.Hash
	dataLength        uint32
	dataPrefix        []byte
	dataRestHash      []byte
}

// term is a term of a filter. Slot 0 belongs to scopes without a subject.
type term struct {
	contract common.Address
	topic0   common.Hash
	slot     int
}

// match is a term with the subject in its slot. The subject is zero for slot 0.
type match struct {
	term
	subject common.Address
}

// chain is the ground truth: consecutive source blocks, decoded as docs/formats.md specifies.
type chain struct {
	firstHeight uint64
	blocks      [][]*event
	events      []*event
	byMatch     map[match][]*event
	// timestamps is keyed by height.
	timestamps map[uint64]uint64
	// builtinTerms is the source's filter for builtinName.
	builtinTerms []term
}

func newChain() *chain { return &chain{byMatch: map[match][]*event{}, timestamps: map[uint64]uint64{}} }

// decodeChain decodes the blocks that operations fetched from the source.
func decodeChain(operations []*operation) (*chain, error) {
	c := newChain()
	for _, op := range operations {
		if prepared, ok := op.Response.Message.(*bcrv1.PrepareClaimResponse); ok {
			c.builtinTerms = decodeFilter(encodeFilter(prepared.GetClaim().GetScope().GetFilter()))
		}
		response, _ := op.Response.Message.(*bcrv1.GetBlocksResponse)
		for _, packed := range response.GetBlocks() {
			if err := c.addBlock(packed); err != nil {
				return nil, err
			}
		}
	}
	for key := range c.byMatch {
		if key.slot != 0 {
			return c, nil
		}
	}
	return nil, fmt.Errorf("no event in %d source blocks has an address in a slot", len(c.blocks))
}

func (c *chain) addBlock(packed []byte) error {
	if len(packed) < blockHeaderSize {
		return fmt.Errorf("packed block has %d bytes, expected at least %d", len(packed), blockHeaderSize)
	}
	height := binary.BigEndian.Uint64(packed)
	if len(c.blocks) == 0 {
		c.firstHeight = height
	}
	c.timestamps[height] = binary.BigEndian.Uint64(packed[timestampOffset:])
	var block []*event
	for rest := packed[blockHeaderSize:]; len(rest) > 0; {
		decoded, err := decodeEvent(rest)
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		block, rest = append(block, decoded), rest[len(decoded.packed):]
		for _, key := range decoded.listMatches() {
			c.byMatch[key] = append(c.byMatch[key], decoded)
		}
	}
	c.blocks, c.events = append(c.blocks, block), append(c.events, block...)
	return nil
}

var errTruncatedEvent = errors.New("truncated packed event")

// decodeEvent decodes the event at the start of data.
func decodeEvent(data []byte) (*event, error) {
	if len(data) < eventHeaderSize {
		return nil, errTruncatedEvent
	}
	decoded := &event{
		height:     binary.BigEndian.Uint64(data),
		txIndex:    binary.BigEndian.Uint32(data[8:]),
		logIndex:   binary.BigEndian.Uint32(data[12:]),
		contract:   common.Address(data[16:36]),
		dataLength: binary.BigEndian.Uint32(data[37:]),
	}
	topicsEnd := eventHeaderSize + int(data[36])*common.HashLength
	prefixEnd := topicsEnd + int(min(decoded.dataLength, maxDataPrefixSize))
	end := prefixEnd
	if decoded.dataLength > maxDataPrefixSize {
		end += common.HashLength
	}
	if len(data) < end {
		return nil, errTruncatedEvent
	}
	for topic := range slices.Chunk(data[eventHeaderSize:topicsEnd], common.HashLength) {
		decoded.topics = append(decoded.topics, common.Hash(topic))
	}
	decoded.packed, decoded.dataPrefix, decoded.dataRestHash = data[:end], data[topicsEnd:prefixEnd], data[prefixEnd:end]
	return decoded, nil
}

func (e *event) comparePosition(position *bcrv1.Position) int {
	return cmp.Or(cmp.Compare(e.height, position.GetHeight()), cmp.Compare(e.txIndex, position.GetTxIndex()),
		cmp.Compare(e.logIndex, position.GetLogIndex()))
}

// canHoldSubject reports whether word is an address and, if slot is a data word, at least 2^96.
func canHoldSubject(slot int, word []byte) bool {
	bitCount := 8 * len(common.TrimLeftZeroes(word))
	return bitCount <= 160 && (slot < firstDataSlot || bitCount > 96)
}

// listMatches returns every term and subject that selects the event, starting with slot 0.
func (e *event) listMatches() []match {
	if len(e.topics) == 0 {
		return nil
	}
	matches := []match{{term: term{e.contract, e.topics[0], 0}}}
	addWord := func(slot int, word []byte) {
		if canHoldSubject(slot, word) {
			matches = append(matches, match{term{e.contract, e.topics[0], slot}, common.BytesToAddress(word)})
		}
	}
	for i, topic := range e.topics[1:] {
		addWord(1+i, topic[:])
	}
	for i := range len(e.dataPrefix) / common.HashLength {
		addWord(firstDataSlot+i, e.dataPrefix[i*common.HashLength:][:common.HashLength])
	}
	return matches
}

// getEndHeight returns the height after the last block.
func (c *chain) getEndHeight() uint64 { return c.firstHeight + uint64(len(c.blocks)) }

// selectEvents returns the events of a scope whose filter has clauses, in ascending order.
func (c *chain) selectEvents(scope *bcrv1.Scope) []*event {
	heights := heightRange{scope.GetFromHeight(), scope.GetThroughHeight()}
	return c.selectMatches(scope.GetSubject(), listTerms(scope.GetFilter()), heights)
}

func (c *chain) selectMatches(subject string, terms []term, heights heightRange) []*event {
	var selected []*event
	address := common.HexToAddress(subject)
	for _, filterTerm := range terms {
		if subject == "" {
			filterTerm.slot = 0 // An all-wallet scope selects every event of its contracts and topics 0.
		}
		for _, candidate := range c.byMatch[match{filterTerm, address}] {
			if heights.from <= candidate.height && candidate.height <= heights.through {
				selected = append(selected, candidate)
			}
		}
	}
	slices.SortFunc(selected, func(left, right *event) int { return bytes.Compare(left.packed, right.packed) })
	return slices.Compact(selected)
}

// getBlock returns nil for a height outside the chain.
func (c *chain) getBlock(height uint64) []*event {
	if offset := height - c.firstHeight; offset < uint64(len(c.blocks)) {
		return c.blocks[offset]
	}
	return nil
}

// findEvent returns the event that equals reported in every field, or nil.
func (c *chain) findEvent(reported *bcrv1.Event) *event {
	position := reported.GetPosition()
	block := c.getBlock(position.GetHeight())
	if int(position.GetLogIndex()) >= len(block) {
		return nil
	}
	actual := block[position.GetLogIndex()]
	isSameTopic := func(topic common.Hash, text string) bool { return topic == common.HexToHash(text) }
	if actual.txIndex == position.GetTxIndex() && actual.contract == common.HexToAddress(reported.GetContract()) &&
		slices.EqualFunc(actual.topics, reported.GetTopics(), isSameTopic) &&
		actual.dataLength == reported.GetDataLength() &&
		bytes.Equal(actual.dataPrefix, common.FromHex(reported.GetDataPrefix())) &&
		bytes.Equal(actual.dataRestHash, common.FromHex(reported.GetDataRestHash())) {
		return actual
	}
	return nil
}

// decodeMembers decodes the memberCount events at the start of packed, or fewer if it is truncated.
func decodeMembers(packed []byte, memberCount uint32) (members []*event) {
	for range memberCount {
		member, err := decodeEvent(packed)
		if err != nil {
			break
		}
		members, packed = append(members, member), packed[len(member.packed):]
	}
	return members
}

// findMembers returns the chain's event for each of members within its heights. It reports false if one is not on the chain.
func (c *chain) findMembers(members []*event) (found []*event, areOnChain bool) {
	for _, member := range members {
		if member.height < c.firstHeight {
			continue
		}
		block := c.getBlock(member.height)
		if int(member.logIndex) >= len(block) || !bytes.Equal(block[member.logIndex].packed, member.packed) {
			return nil, false
		}
		found = append(found, block[member.logIndex])
	}
	return found, true
}
