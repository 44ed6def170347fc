package sealcodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// Events is the events of a seal, without what they share with its scope. A token transfer takes about 36 bytes in place of 169.
//
//	event: 1 + the index of a term with its contract and topic 0 (varint), or else 0 and those two
//	       height less the previous height, transaction index, log index, data length × ledger.MaxTopics + topic count - 1 (varints)
//	       the rest of the packed event, in words of 32 bytes, of which the last may be shorter
//	word:  subjectTag for the scope's subject, or else its size without leading zeros, and those bytes
type Events []byte

const subjectTag = common.HashLength + 1

// wordsOffset locates the packed bytes after topic 0.
const wordsOffset = ledger.MinPackedEventSize + common.HashLength

// padSubject returns the word of the subject, or nil without one.
func padSubject(subject *common.Address, word *common.Hash) []byte {
	if subject == nil {
		return nil
	}
	word.SetBytes(subject[:])
	return word[:]
}

// EncodeEvents requires valid events with a topic 0.
func EncodeEvents(filter *claim.Filter, subject *common.Address, events []ledger.Event) (encoded Events) {
	var buffer [ledger.MaxPackedEventSize]byte
	var previousHeight uint64
	subjectWord, termIndexes := padSubject(subject, new(common.Hash)), make([]int, 0, 16)
	for i := range events {
		event := &events[i]
		if termIndexes = filter.AppendMatchingTerms(termIndexes[:0], event, nil); len(termIndexes) > 0 {
			encoded = binary.AppendUvarint(encoded, uint64(termIndexes[0])+1)
		} else {
			encoded = append(append(append(encoded, 0), event.Contract[:]...), event.Topics[0][:]...)
		}
		for _, number := range [...]uint64{
			event.Height - previousHeight, uint64(event.TxIndex), uint64(event.LogIndex), uint64(event.DataLength)*ledger.MaxTopics + uint64(len(event.Topics)-1),
		} {
			encoded = binary.AppendUvarint(encoded, number)
		}
		for word := range slices.Chunk(event.AppendPacked(buffer[:0])[wordsOffset:], common.HashLength) {
			if literal := bytes.TrimLeft(word, "\x00"); bytes.Equal(word, subjectWord) {
				encoded = append(encoded, subjectTag)
			} else {
				encoded = append(append(encoded, byte(len(literal))), literal...)
			}
		}
		previousHeight = event.Height
	}
	return encoded
}

var errMalformedEvents = errors.New("the events are malformed")

// EventDecoder reuses its memory for each call.
type EventDecoder struct {
	packed []byte
	events []ledger.Event
}

// DecodeEvents is the inverse of EncodeEvents, for at most claim.MaxMembers events. The result is valid until the next call.
func (d *EventDecoder) DecodeEvents(filter *claim.Filter, subject *common.Address, encoded Events) ([]ledger.Event, error) {
	reader, terms, subjectWord := byteReader{unread: encoded}, filter.Terms(), padSubject(subject, new(common.Hash))
	var height uint64
	for d.packed, d.events = d.packed[:0], d.events[:0]; len(reader.unread) > 0; {
		start := len(d.packed)
		d.packed = append(d.packed, make([]byte, ledger.MaxPackedEventSize)...)
		packed := d.packed[start:]
		contract, topic0 := packed[ledger.TopicCountOffset-common.AddressLength:], packed[ledger.MinPackedEventSize:]
		switch termNumber := reader.readVarint(); {
		case termNumber > uint64(len(terms)) || len(d.events) == claim.MaxMembers:
			return nil, errMalformedEvents
		case termNumber > 0:
			copy(contract, terms[termNumber-1].Contract[:])
			copy(topic0, terms[termNumber-1].Topic0[:])
		default:
			copy(contract, reader.readBytes(common.AddressLength))
			copy(topic0, reader.readBytes(common.HashLength))
		}
		height += reader.readVarint()
		binary.BigEndian.PutUint64(packed, height)
		binary.BigEndian.PutUint32(packed[8:], uint32(reader.readVarint()))
		binary.BigEndian.PutUint32(packed[12:], uint32(reader.readVarint()))
		sizes := reader.readVarint()
		packed[ledger.TopicCountOffset] = byte(sizes%ledger.MaxTopics + 1)
		binary.BigEndian.PutUint32(packed[ledger.TopicCountOffset+1:], uint32(sizes/ledger.MaxTopics))
		packed = packed[:ledger.GetPackedSize(packed)]
		for word := range slices.Chunk(packed[wordsOffset:], common.HashLength) {
			if tag := reader.readVarint(); tag <= uint64(len(word)) {
				copy(word[len(word)-int(tag):], reader.readBytes(tag))
			} else if tag != subjectTag || copy(word, subjectWord) != common.HashLength {
				return nil, errMalformedEvents
			}
		}
		d.packed, d.events = d.packed[:start+len(packed)], append(d.events, ledger.Event{})
		if _, err := d.events[len(d.events)-1].Decode(packed); err != nil || reader.isTruncated {
			return nil, errMalformedEvents
		}
	}
	return d.events, nil
}
