package segment

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// Sizes and limits of the key table.
const (
	keyPrefixSize = common.HashLength + common.AddressLength
	KeySize       = keyPrefixSize + 2
	// keyEntrySize covers a key, its 32-bit id and its 64-bit posting count.
	keyEntrySize = KeySize + 12
	// topicOwnerCount is the number of records that hold the lists without a subject of one topic 0. One record for
	// Transfer would hold a fifth of all postings, and a record is encoded on one core.
	topicOwnerCount = 4
	// KeyIDWidth lets a key id share one 64-bit load with a bit offset or a count within a partition.
	KeyIDWidth  = 29
	MaxKeyCount = 1<<KeyIDWidth - 1
)

// ListKey is a topic 0, a contract and a big-endian slot mask.
type ListKey [KeySize]byte

// NewListKey returns a key with an empty slot mask.
func NewListKey(topic0 *common.Hash, contract *common.Address) (key ListKey) {
	copy(key[:], topic0[:])
	copy(key[common.HashLength:], contract[:])
	return key
}

// GetContract returns an address that aliases k.
func (k *ListKey) GetContract() *common.Address { return (*common.Address)(k[common.HashLength:]) }

// Compare returns the sign of the receiver's order relative to other.
func (k *ListKey) Compare(other *ListKey) int { return bytes.Compare(k[:], other[:]) }

// HasPrefix reports whether k has the topic 0 and the contract of other.
func (k *ListKey) HasPrefix(other *ListKey) bool {
	return bytes.Equal(k[:keyPrefixSize], other[:keyPrefixSize])
}

// GetSlots returns the key's slot mask.
func (k *ListKey) GetSlots() claim.SlotMask {
	return claim.SlotMask(binary.BigEndian.Uint16(k[keyPrefixSize:]))
}

// SetSlots replaces the key's slot mask.
func (k *ListKey) SetSlots(slots claim.SlotMask) {
	binary.BigEndian.PutUint16(k[keyPrefixSize:], uint16(slots))
}

// DeriveOwner returns the address of the record that has the key's list for scopes without a subject. If a subject
// has the same address, the record holds the lists of both, whose keys differ in their masks.
func (k *ListKey) DeriveOwner() common.Address {
	owner := common.Address(k[:])
	owner[0] ^= byte(k.SelectTopicOwner())
	return owner
}

// SelectTopicOwner returns the index of the key's record among those of its topic 0.
func (k *ListKey) SelectTopicOwner() uint64 { return HashAddress(k.GetContract()) % topicOwnerCount }

// TableKey is a decoded entry of a key table.
type TableKey struct {
	*ListKey
	PostingCount uint64
	KeyID        uint32
}

// KeyEntry is an entry of a key table, which is in ascending order of key.
type KeyEntry [keyEntrySize]byte

// GetKey returns a key that aliases e.
func (e *KeyEntry) GetKey() *ListKey { return (*ListKey)(e[:]) }

// GetKeyID returns the id of the entry's key.
func (e *KeyEntry) GetKeyID() uint32 { return binary.LittleEndian.Uint32(e[KeySize:]) }

// GetPostingCount returns the number of postings under the entry's key.
func (e *KeyEntry) GetPostingCount() uint64 { return binary.LittleEndian.Uint64(e[KeySize+4:]) }

// EncodeKeyEntry returns the key table's entry for key.
func EncodeKeyEntry(key TableKey) (entry KeyEntry) {
	*entry.GetKey() = *key.ListKey
	binary.LittleEndian.PutUint32(entry[KeySize:], key.KeyID)
	binary.LittleEndian.PutUint64(entry[KeySize+4:], key.PostingCount)
	return entry
}

// ReadKeyEntry returns an entry that aliases the segment.
func (r *Reader) ReadKeyEntry(keyIndex uint64) *KeyEntry {
	return (*KeyEntry)(r.ReadBytes(r.KeysOffset+keyIndex*keyEntrySize, keyEntrySize))
}

// FrequentKeyCount is the number of a segment's keys, from id 0, whose lists may form dense groups.
// One key costs more in a dense group than alone, so this bounds the cost of a filter with one key in each group.
const FrequentKeyCount = 1 << 16
