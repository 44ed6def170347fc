package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

const (
	keyPrefixSize = common.HashLength + common.AddressLength
	keySize       = keyPrefixSize + 2
	// keyEntrySize covers a key, a 16-bit signature bit index and a 64-bit posting count.
	keyEntrySize = keySize + 2 + 8
	// maxKeyCount lets a key id share one 64-bit load with a bit offset or a count within a partition.
	maxKeyCount = 1<<29 - 1
	// exclusiveSignatureBits is the number of signature bits that each stand for a single topic 0.
	exclusiveSignatureBits = 32
)

// listKey is a topic 0, a contract and a big-endian slot mask. Topic 0 comes first so that the lists of one filter
// clause are neighbors in a record. A key's id is its index in the segment's sorted key table.
type listKey [keySize]byte

func newListKey(topic0 *common.Hash, contract *common.Address) (key listKey) {
	copy(key[:], topic0[:])
	copy(key[common.HashLength:], contract[:])
	return key
}

func (k *listKey) topic0() common.Hash        { return common.Hash(k[:]) }
func (k *listKey) compare(other *listKey) int { return bytes.Compare(k[:], other[:]) }

func (k *listKey) slots() claim.SlotMask {
	return claim.SlotMask(binary.BigEndian.Uint16(k[keyPrefixSize:]))
}

func (k *listKey) setSlots(slots claim.SlotMask) {
	binary.BigEndian.PutUint16(k[keyPrefixSize:], uint16(slots))
}

// keyEntry is a key with the number of its postings in all records.
type keyEntry struct {
	key          *listKey
	postingCount uint64
}

// keyTable is the key table of a segment that is being encoded.
//
// Each topic 0 has one of the 64 bits of a topic signature. A query whose signature is disjoint from that of an
// address ends at the slot, without reading the record. The most frequent topics, which nearly every address has,
// get exclusive bits, and the others share the rest.
type keyTable struct {
	entries       []keyEntry
	signatureBits []uint8
}

// newKeyTable takes entries in ascending order of key.
func newKeyTable(entries []keyEntry) *keyTable {
	type topicRange struct {
		first, end   int
		postingCount uint64
	}
	var topics []topicRange
	for i, entry := range entries {
		if i == 0 || entry.key.topic0() != entries[i-1].key.topic0() {
			topics = append(topics, topicRange{first: i})
		}
		topic := &topics[len(topics)-1]
		topic.end, topic.postingCount = i+1, topic.postingCount+entry.postingCount
	}
	slices.SortStableFunc(topics, func(left, right topicRange) int {
		return cmp.Compare(right.postingCount, left.postingCount)
	})
	table := &keyTable{entries: entries, signatureBits: make([]uint8, len(entries))}
	for rank, topic := range topics {
		signatureBit := min(rank, exclusiveSignatureBits+rank%(64-exclusiveSignatureBits))
		for i := topic.first; i < topic.end; i++ {
			table.signatureBits[i] = uint8(signatureBit)
		}
	}
	return table
}

func (t *keyTable) encodeEntry(keyID int) (encoded [keyEntrySize]byte) {
	copy(encoded[:], t.entries[keyID].key[:])
	encoded[keySize] = t.signatureBits[keyID]
	binary.LittleEndian.PutUint64(encoded[keySize+2:], t.entries[keyID].postingCount)
	return encoded
}

// readKey returns an entry of the key table, which aliases the segment, and its topic signature.
func (r *segmentReader) readKey(keyID uint64) (entry keyEntry, signature uint64) {
	encoded := r.readBytes(r.KeysOffset+keyID*keyEntrySize, keyEntrySize)
	return keyEntry{(*listKey)(encoded), binary.LittleEndian.Uint64(encoded[keySize+2:])}, 1 << encoded[keySize]
}

// searchKeys returns the id of the first key that is not below target, or the key count.
func (r *segmentReader) searchKeys(target *listKey) uint64 {
	return uint64(sort.Search(int(r.KeyCount), func(keyID int) bool {
		entry, _ := r.readKey(uint64(keyID))
		return entry.key.compare(target) >= 0
	}))
}
