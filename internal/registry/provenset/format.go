package provenset

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// formatVersion is part of the comparer's name, so a database of another version fails to open, and is rebuilt.
const formatVersion = 1

// table is the first byte of a key. Numbers in keys are big-endian.
type table byte

const (
	progressTable table = 'P' // () -> registry epoch, last sequence, id of that claim
	chunkTable    table = 'c' // wallet, stream, highest position that the chunk may hold -> entries
	pendingTable  table = 'p' // wallet, through height, sequence -> the rest of the outline
	separateTable table = 's' // likewise
	rootTable     table = 'r' // wallet, unfreeze epoch, members root -> (), for each claim that is not small and was merged in its turn
	extractTable  table = 'x' // sequence -> compressed members
)

const (
	numberSize = 8
	// prefixSize covers the table and the wallet, which the Bloom filters hold.
	prefixSize     = 1 + common.AddressLength
	outlineKeySize = prefixSize + 2*numberSize
	groupKeySize   = prefixSize + common.AddressLength + common.HashLength
	streamKeySize  = groupKeySize + 2 + numberSize
	chunkKeySize   = streamKeySize + numberSize + 4
)

// lastChunkBound is in the key of a stream's last chunk, so every position belongs to the first chunk whose bound is not below it.
var lastChunkBound = claim.Bound{Height: math.MaxUint64}

func (t table) makeKey(wallet common.Address, numbers ...uint64) []byte {
	return appendNumbers(append(append(make([]byte, 0, chunkKeySize), byte(t)), wallet[:]...), numbers...)
}

func (t table) makeOutlineKey(outline *registry.ClaimOutline) []byte {
	return t.makeKey(outline.Wallet, outline.ThroughHeight, uint64(outline.Sequence))
}

func makeRootKey(outline *registry.ClaimOutline) []byte {
	return append(rootTable.makeKey(outline.Wallet, outline.UnfreezeEpoch), outline.MembersRoot[:]...)
}

func makeExtractKey(sequence registry.Sequence) []byte {
	return appendNumbers([]byte{byte(extractTable)}, uint64(sequence))
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

// progress says that a store has indexed exactly the claims through lastSequence.
type progress struct {
	registryEpoch uint64
	lastSequence  registry.Sequence
	lastClaimID   common.Hash
}

func (p *progress) encode() []byte {
	return append(appendNumbers(nil, p.registryEpoch, uint64(p.lastSequence)), p.lastClaimID[:]...)
}

// readProgress leaves stored unchanged if the store is empty.
func (c *cursor) readProgress(stored *progress) error {
	if !c.seekKey([]byte{byte(progressTable)}) {
		return c.store.guard.Err()
	}
	value := c.getValue()
	if len(value) != 2*numberSize+common.HashLength {
		return c.recordMalformed()
	}
	*stored = progress{binary.BigEndian.Uint64(value), registry.Sequence(binary.BigEndian.Uint64(value[numberSize:])), common.Hash(value[2*numberSize:])}
	return nil
}

func encodeOutline(outline *registry.ClaimOutline) []byte {
	encoded := make([]byte, 0, 16)
	for _, number := range []uint64{outline.FromHeight, outline.FilterID, outline.UnfreezeEpoch, uint64(outline.MemberCount)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return encoded
}

// readOutline decodes the current key of pendingTable or separateTable. The result has no ID and no MembersRoot.
func (c *cursor) readOutline() (*registry.ClaimOutline, error) {
	key, value := c.iterator.Key(), varintReader{unread: c.getValue()}
	if len(key) != outlineKeySize {
		return nil, c.recordMalformed()
	}
	outline := &registry.ClaimOutline{
		Wallet:        common.Address(key[1:]),
		ThroughHeight: binary.BigEndian.Uint64(key[prefixSize:]), Sequence: registry.Sequence(binary.BigEndian.Uint64(key[prefixSize+numberSize:])),
		FromHeight: value.readNumber(), FilterID: value.readNumber(), UnfreezeEpoch: value.readNumber(), MemberCount: uint32(value.readNumber()),
	}
	if value.isMalformed {
		return nil, c.recordMalformed()
	}
	return outline, nil
}

// stream selects the members of a wallet that every filter and every unfreeze treat alike, apart from their heights.
type stream struct {
	// Slots has every slot that holds the wallet.
	claim.TermGroup
	unfreezeEpoch uint64
}

func makeChunkKey(wallet common.Address, selected stream, bound claim.Bound) []byte {
	key := append(append(chunkTable.makeKey(wallet), selected.Contract[:]...), selected.Topic0[:]...)
	key = appendNumbers(binary.BigEndian.AppendUint16(key, uint16(selected.Slots)), selected.unfreezeEpoch, bound.Height)
	return binary.BigEndian.AppendUint32(key, bound.LogIndex)
}

// readChunkKey decodes the current key of chunkTable.
func (c *cursor) readChunkKey() (found stream, bound claim.Bound, _ error) {
	key := c.iterator.Key()
	if len(key) != chunkKeySize {
		return found, bound, c.recordMalformed()
	}
	found.Contract, found.Topic0 = common.Address(key[prefixSize:]), common.Hash(key[prefixSize+common.AddressLength:])
	found.Slots, found.unfreezeEpoch = claim.SlotMask(binary.BigEndian.Uint16(key[groupKeySize:])), binary.BigEndian.Uint64(key[groupKeySize+2:])
	return found, claim.Bound{Height: binary.BigEndian.Uint64(key[streamKeySize:]), LogIndex: binary.BigEndian.Uint32(key[streamKeySize+numberSize:])}, nil
}

// seekChunk moves to the chunk to which position belongs, and reports whether the stream has any.
func (c *cursor) seekChunk(wallet common.Address, selected stream, position claim.Bound) bool {
	target := makeChunkKey(wallet, selected, position)
	return c.seekKey(target) && bytes.HasPrefix(c.iterator.Key(), target[:streamKeySize])
}

// entry is a proven event.
type entry struct {
	claim.Bound
	// sequence is that of the first claim with the event as a member, or indexedSequence.
	sequence registry.Sequence
}

// indexedSequence stands for the state's match index, which has the whole event.
const indexedSequence registry.Sequence = 0

func getBound(position ledger.Position) claim.Bound {
	return claim.Bound{Height: position.Height, LogIndex: position.LogIndex}
}

// encodeChunk encodes ascending entries. Each is its height's increase, its log index with a flag in the lowest bit, and, if the
// flag is set, a sequence that differs from the previous one.
func encodeChunk(dst []byte, entries []entry) []byte {
	var previous entry
	for _, next := range entries {
		dst = binary.AppendUvarint(dst, next.Height-previous.Height)
		if next.sequence == previous.sequence {
			dst = binary.AppendUvarint(dst, uint64(next.LogIndex)<<1)
		} else {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(next.LogIndex)<<1|1), uint64(next.sequence))
		}
		previous = next
	}
	return dst
}

// readChunk appends the entries of the current chunk to dst.
func (c *cursor) readChunk(dst []entry) ([]entry, error) {
	value, next := varintReader{unread: c.getValue()}, entry{}
	dst = slices.Grow(dst, min(len(value.unread)/2, maxChunkLength))
	for len(value.unread) > 0 {
		next.Height += value.readNumber()
		flagged := value.readNumber()
		if next.LogIndex = uint32(flagged >> 1); flagged&1 != 0 {
			next.sequence = registry.Sequence(value.readNumber())
		}
		if value.isMalformed {
			return nil, c.recordMalformed()
		}
		dst = append(dst, next)
	}
	return dst, nil
}

type varintReader struct {
	unread      []byte
	isMalformed bool
}

func (r *varintReader) readNumber() uint64 {
	number, size := protowire.ConsumeVarint(r.unread) // It is unrolled, unlike binary.Uvarint.
	r.unread, r.isMalformed = r.unread[max(size, 0):], r.isMalformed || size <= 0
	return number
}

// uniteEntries appends the union of left and right, which ascend, to dst. Of two entries for one event it keeps the lower sequence.
func uniteEntries(dst, left, right []entry) []entry {
	for len(left) > 0 && len(right) > 0 {
		switch order := left[0].Compare(right[0].Bound); {
		case order < 0:
			dst, left = append(dst, left[0]), left[1:]
		case order > 0:
			dst, right = append(dst, right[0]), right[1:]
		default:
			dst, left, right = append(dst, entry{left[0].Bound, min(left[0].sequence, right[0].sequence)}), left[1:], right[1:]
		}
	}
	return append(append(dst, left...), right...)
}

// visitMembers calls visit with each member and its packed form. Both alias members.
func visitMembers(members claim.Members, visit func(event *ledger.Event, packed []byte)) error {
	var event ledger.Event
	for len(members) > 0 {
		rest, err := event.Decode(members)
		if err != nil {
			return err
		}
		visit(&event, members[:len(members)-len(rest)])
		members = rest
	}
	return nil
}
