package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/merkle"
)

const (
	// MaxBlockEvents is the most events of one block.
	MaxBlockEvents = 1 << 20

	// blockPrefixSize is the size of the height, the two hashes, the timestamp and the event count.
	blockPrefixSize = 8 + 2*common.HashLength + 8 + 4
)

// Block is one block of a source. Hash and ParentHash are the source chain's own, so the headers of
// different blocks can be computed in parallel.
type Block struct {
	Height     uint64
	Hash       common.Hash
	ParentHash common.Hash
	Timestamp  uint64
	Events     []Event
}

// BlockReader reads the blocks of a source. It is safe for concurrent use.
type BlockReader interface {
	// ReadBlock overwrites block with the block at height, and may reuse the memory that block refers to.
	ReadBlock(height uint64, block *Block) error
}

// Validate checks that every event is valid and has the block's height, that log indexes count from 0, and
// that transaction indexes never decrease.
func (b *Block) Validate() error {
	if b.Height > MaxHeight || len(b.Events) > MaxBlockEvents {
		return apierror.New(apierror.LimitExceeded, "block %d has %d events; the limits are height %d and %d events",
			b.Height, len(b.Events), uint64(MaxHeight), MaxBlockEvents)
	}
	var txIndex uint32
	for i := range b.Events {
		event := &b.Events[i]
		if event.Height != b.Height || event.LogIndex != uint32(i) || event.TxIndex < txIndex {
			return apierror.New(apierror.InvalidArgument, "block %d: event %d is out of sequence at %s", b.Height, i, event.Position)
		}
		if err := event.Validate(); err != nil {
			return apierror.New(apierror.InvalidArgument, "block %d: event %d: %v", b.Height, i, err)
		}
		txIndex = event.TxIndex
	}
	return nil
}

var leafHashers = sync.Pool{New: func() any { return new(leafhash.Hasher) }}

func (b *Block) hashLeaves(hasher *leafhash.Hasher) []common.Hash {
	hasher.Reset()
	var packed [MaxPackedEventSize]byte
	for i := range b.Events {
		hasher.Add(b.Events[i].AppendPacked(packed[:0]))
	}
	return hasher.Flush()
}

// EventsRoot returns the root of the block's events tree. It does not allocate.
func (b *Block) EventsRoot() common.Hash {
	hasher := leafHashers.Get().(*leafhash.Hasher)
	defer leafHashers.Put(hasher)
	return merkle.ComputeRoot(b.hashLeaves(hasher))
}

// BuildTree replaces tree with the block's events tree.
func (b *Block) BuildTree(tree *merkle.Tree) {
	hasher := leafHashers.Get().(*leafhash.Hasher)
	defer leafHashers.Put(hasher)
	tree.Build(b.hashLeaves(hasher))
}

// Header computes the block's header.
func (b *Block) Header(sourceID common.Hash) Header {
	return b.buildHeader(sourceID, b.EventsRoot())
}

func (b *Block) buildHeader(sourceID, eventsRoot common.Hash) Header {
	return Header{
		SourceID:   sourceID,
		Height:     b.Height,
		ParentHash: b.ParentHash,
		BlockHash:  b.Hash,
		Timestamp:  b.Timestamp,
		EventsRoot: eventsRoot,
	}
}

// AppendPacked appends the canonical encoding of b, which must be valid.
func (b *Block) AppendPacked(dst []byte) []byte {
	dst = b.AppendPrefix(dst)
	for i := range b.Events {
		dst = b.Events[i].AppendPacked(dst)
	}
	return dst
}

// AppendPrefix appends the part of the canonical encoding that precedes the packed events.
func (b *Block) AppendPrefix(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, b.Height)
	dst = append(dst, b.ParentHash[:]...)
	dst = append(dst, b.Hash[:]...)
	dst = binary.BigEndian.AppendUint64(dst, b.Timestamp)
	return binary.BigEndian.AppendUint32(dst, uint32(len(b.Events)))
}

// Decode reads and validates a packed block. It reuses b.Events, and the events alias packed.
func (b *Block) Decode(packed []byte) error {
	if len(packed) < blockPrefixSize {
		return newTruncatedError("block", len(packed), blockPrefixSize)
	}
	b.Height = binary.BigEndian.Uint64(packed)
	b.ParentHash = common.Hash(packed[8:])
	b.Hash = common.Hash(packed[40:])
	b.Timestamp = binary.BigEndian.Uint64(packed[72:])
	eventCount := binary.BigEndian.Uint32(packed[80:])
	rest := packed[blockPrefixSize:]
	if eventCount > MaxBlockEvents || int(eventCount) > len(rest)/MinPackedEventSize {
		return apierror.New(apierror.InvalidArgument, "packed block %d declares %d events in %d bytes", b.Height, eventCount, len(rest))
	}
	b.Events = slices.Grow(b.Events[:0], int(eventCount))[:eventCount]
	for i := range b.Events {
		var err error
		if rest, err = b.Events[i].Decode(rest); err != nil {
			return apierror.New(apierror.InvalidArgument, "block %d: event %d: %v", b.Height, i, err)
		}
	}
	if len(rest) > 0 {
		return apierror.New(apierror.InvalidArgument, "packed block %d has %d trailing bytes", b.Height, len(rest))
	}
	return b.Validate()
}
