// Package ledger defines the events, blocks, headers and checkpoints of a source ledger, with their
// canonical encodings and the proofs that tie an event to a checkpoint. It does no I/O. Decoders and
// verifiers return an *apierror.Error.
package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MaxHeight is the highest height of any source. It keeps arithmetic on heights from overflowing.
	MaxHeight = 1<<48 - 1
	// MaxTopics is the most topics of an event, topic 0 included.
	MaxTopics = 4
	// DataPrefixSize is the number of data bytes that an event holds verbatim.
	DataPrefixSize = 256
	// MinPackedEventSize is the size of the fixed fields: position, contract, topic count and data length.
	MinPackedEventSize = 16 + common.AddressLength + 1 + 4
	// TopicCountOffset locates the topic count in a packed event.
	TopicCountOffset = 16 + common.AddressLength
	// MaxPackedEventSize is the size of the largest packed event.
	MaxPackedEventSize = MinPackedEventSize + MaxTopics*common.HashLength + DataPrefixSize + common.HashLength
)

// Position locates an event. LogIndex counts within the block, and is the index of the event's leaf.
type Position struct {
	Height   uint64
	TxIndex  uint32
	LogIndex uint32
}

// Compare orders positions by height, transaction index and log index.
func (p Position) Compare(other Position) int {
	if p.Height != other.Height {
		return cmp.Compare(p.Height, other.Height)
	}
	return cmp.Or(cmp.Compare(p.TxIndex, other.TxIndex), cmp.Compare(p.LogIndex, other.LogIndex))
}

// String describes the position for messages.
func (p Position) String() string {
	return fmt.Sprintf("height %d, transaction %d, log %d", p.Height, p.TxIndex, p.LogIndex)
}

// ToProto returns the API form of p.
func (p Position) ToProto() *bcrv1.Position {
	return &bcrv1.Position{Height: p.Height, TxIndex: p.TxIndex, LogIndex: p.LogIndex}
}

// PositionFromProto is the inverse of Position.ToProto.
func PositionFromProto(message *bcrv1.Position) Position {
	return Position{Height: message.GetHeight(), TxIndex: message.GetTxIndex(), LogIndex: message.GetLogIndex()}
}

// Event is an EVM log in the form that a leaf commits to. Its size is bounded whatever the size of the data,
// so every event can be proven.
type Event struct {
	Position
	Contract   common.Address
	Topics     []common.Hash
	DataLength uint32
	// DataPrefix is the first min(DataLength, DataPrefixSize) bytes of the data.
	DataPrefix []byte
	// DataRestHash is the SHA-256 of the data after the prefix, or zero if there is none.
	DataRestHash common.Hash
}

// SetData sets the three data fields from the log's data. It copies the prefix into e.DataPrefix's memory.
func (e *Event) SetData(data []byte) {
	e.DataLength = uint32(len(data))
	e.DataRestHash = common.Hash{}
	if len(data) > DataPrefixSize {
		e.DataRestHash = sha256.Sum256(data[DataPrefixSize:])
	}
	e.DataPrefix = append(e.DataPrefix[:0], data[:e.prefixSize()]...)
}

func (e *Event) prefixSize() int { return int(min(e.DataLength, DataPrefixSize)) }

// Validate checks that e has a packed encoding.
func (e *Event) Validate() error {
	switch {
	case len(e.Topics) > MaxTopics:
		return newTopicCountError(len(e.Topics))
	case len(e.DataPrefix) != e.prefixSize():
		return apierror.New(apierror.InvalidArgument, "event has a data_prefix of %d bytes for data_length %d", len(e.DataPrefix), e.DataLength)
	case e.DataLength <= DataPrefixSize && e.DataRestHash != common.Hash{}:
		return apierror.New(apierror.InvalidArgument, "event has a data_rest_hash for data_length %d", e.DataLength)
	}
	return nil
}

func newTopicCountError(topicCount int) error {
	return apierror.New(apierror.InvalidArgument, "event has %d topics; the limit is %d", topicCount, MaxTopics)
}

// Clone returns a copy of e that shares no memory with it.
func (e *Event) Clone() Event {
	clone := *e
	clone.Topics, clone.DataPrefix = append([]common.Hash(nil), e.Topics...), append([]byte(nil), e.DataPrefix...)
	return clone
}

// LeafHash returns the event's leaf in an events tree or a members tree.
func (e *Event) LeafHash() common.Hash {
	var buffer [MaxPackedEventSize]byte
	return merkle.HashLeaf(e.AppendPacked(buffer[:0]))
}

// AppendPacked appends the canonical, self-delimiting encoding of e, which must be valid.
func (e *Event) AppendPacked(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, e.Height)
	dst = binary.BigEndian.AppendUint32(dst, e.TxIndex)
	dst = binary.BigEndian.AppendUint32(dst, e.LogIndex)
	dst = append(dst, e.Contract[:]...)
	dst = append(dst, byte(len(e.Topics)))
	dst = binary.BigEndian.AppendUint32(dst, e.DataLength)
	for i := range e.Topics {
		dst = append(dst, e.Topics[i][:]...)
	}
	dst = append(dst, e.DataPrefix...)
	if e.DataLength > DataPrefixSize {
		dst = append(dst, e.DataRestHash[:]...)
	}
	return dst
}

// Decode reads the event at the start of packed and returns the bytes after it. It does not allocate:
// e.Topics and e.DataPrefix alias packed.
func (e *Event) Decode(packed []byte) (rest []byte, err error) {
	if len(packed) < MinPackedEventSize {
		return nil, newTruncatedError("event", len(packed), MinPackedEventSize)
	}
	e.Height = binary.BigEndian.Uint64(packed)
	e.TxIndex = binary.BigEndian.Uint32(packed[8:])
	e.LogIndex = binary.BigEndian.Uint32(packed[12:])
	e.Contract = common.Address(packed[16:])
	topicCount := int(packed[TopicCountOffset])
	e.DataLength = binary.BigEndian.Uint32(packed[37:])
	if topicCount > MaxTopics {
		return nil, newTopicCountError(topicCount)
	}
	dataStart := MinPackedEventSize + topicCount*common.HashLength
	dataEnd := dataStart + e.prefixSize()
	size := dataEnd
	if e.DataLength > DataPrefixSize {
		size += common.HashLength
	}
	if len(packed) < size {
		return nil, newTruncatedError("event", len(packed), size)
	}
	e.Topics, e.DataPrefix, e.DataRestHash = nil, nil, common.Hash{}
	if topicCount > 0 {
		e.Topics = unsafe.Slice((*common.Hash)(packed[MinPackedEventSize:]), topicCount)
	}
	if dataEnd > dataStart {
		e.DataPrefix = slices.Clip(packed[dataStart:dataEnd])
	}
	if size > dataEnd {
		e.DataRestHash = common.Hash(packed[dataEnd:])
	}
	return packed[size:], nil
}

// GetPackedSize returns the size that the fixed fields at the start of packed imply, and at most len(packed). It validates nothing.
func GetPackedSize(packed []byte) int {
	if len(packed) < MinPackedEventSize {
		return len(packed)
	}
	dataBytes := binary.BigEndian.Uint32(packed[MinPackedEventSize-4:])
	if dataBytes > DataPrefixSize {
		dataBytes = DataPrefixSize + common.HashLength
	}
	return min(MinPackedEventSize+int(packed[TopicCountOffset])*common.HashLength+int(dataBytes), len(packed))
}

func newTruncatedError(name string, size, requiredSize int) error {
	return apierror.New(apierror.InvalidArgument, "packed %s is truncated: it has %d bytes and needs %d", name, size, requiredSize)
}

// ToProto returns the API form of e.
func (e *Event) ToProto() *bcrv1.Event {
	message := &bcrv1.Event{
		Position:   e.Position.ToProto(),
		Contract:   hexfield.FormatAddress(e.Contract),
		Topics:     hexfield.FormatHashes(e.Topics),
		DataLength: e.DataLength,
		DataPrefix: hexfield.FormatHex(e.DataPrefix),
	}
	if e.DataLength > DataPrefixSize {
		message.DataRestHash = e.DataRestHash.Hex()
	}
	return message
}

// EventFromProto is the inverse of Event.ToProto. The result is valid.
func EventFromProto(message *bcrv1.Event) (Event, error) {
	if len(message.GetTopics()) > MaxTopics {
		return Event{}, newTopicCountError(len(message.GetTopics()))
	}
	var parser hexfield.FieldParser
	event := Event{
		Position:   PositionFromProto(message.GetPosition()),
		Contract:   parser.ParseAddress("event.contract", message.GetContract()),
		DataLength: message.GetDataLength(),
	}
	event.Topics = slices.Grow(event.Topics, len(message.GetTopics()))
	for _, topic := range message.GetTopics() {
		event.Topics = append(event.Topics, parser.ParseHash("event.topics", topic))
	}
	if prefix := cmp.Or(message.GetDataPrefix(), "0x"); event.DataLength > 0 || prefix != "0x" {
		event.DataPrefix = parser.ParseBytes("event.data_prefix", prefix, event.prefixSize())
	}
	if event.DataLength > DataPrefixSize || message.GetDataRestHash() != "" {
		event.DataRestHash = parser.ParseHash("event.data_rest_hash", message.GetDataRestHash())
	}
	return event, cmp.Or(parser.Err(), event.Validate())
}
