package index

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

const (
	keyPrefixSize = common.HashLength + common.AddressLength
	keySize       = keyPrefixSize + 2
	// keyEntrySize covers a key, its 32-bit id and its 64-bit posting count.
	keyEntrySize = keySize + 12
	// topicOwnerCount is the number of records that hold the lists without a subject of one topic 0. One record for
	// Transfer would hold a fifth of all postings, and a record is encoded on one core.
	topicOwnerCount = 4
	// keyIDWidth lets a key id share one 64-bit load with a bit offset or a count within a partition.
	keyIDWidth  = 29
	maxKeyCount = 1<<keyIDWidth - 1
)

// listKey is a topic 0, a contract and a big-endian slot mask.
type listKey [keySize]byte

func newListKey(topic0 *common.Hash, contract *common.Address) (key listKey) {
	copy(key[:], topic0[:])
	copy(key[common.HashLength:], contract[:])
	return key
}

func (k *listKey) contract() *common.Address  { return (*common.Address)(k[common.HashLength:]) }
func (k *listKey) compare(other *listKey) int { return bytes.Compare(k[:], other[:]) }

// hasPrefix reports whether k has the topic 0 and the contract of other.
func (k *listKey) hasPrefix(other *listKey) bool {
	return bytes.Equal(k[:keyPrefixSize], other[:keyPrefixSize])
}

func (k *listKey) slots() claim.SlotMask {
	return claim.SlotMask(binary.BigEndian.Uint16(k[keyPrefixSize:]))
}

func (k *listKey) setSlots(slots claim.SlotMask) {
	binary.BigEndian.PutUint16(k[keyPrefixSize:], uint16(slots))
}

// deriveOwner returns the address of the record that has the key's list for scopes without a subject. If a subject
// has the same address, the record holds the lists of both, whose keys differ in their masks.
func (k *listKey) deriveOwner() common.Address {
	owner := common.Address(k[:])
	owner[0] ^= byte(k.selectTopicOwner())
	return owner
}

func (k *listKey) selectTopicOwner() uint64 { return hashAddress(k.contract()) % topicOwnerCount }

// tableKey is a decoded entry of a key table.
type tableKey struct {
	*listKey
	postingCount uint64
	keyID        uint32
}

// keyEntry is an entry of a key table, which is in ascending order of key.
type keyEntry [keyEntrySize]byte

func (e *keyEntry) key() *listKey        { return (*listKey)(e[:]) }
func (e *keyEntry) keyID() uint32        { return binary.LittleEndian.Uint32(e[keySize:]) }
func (e *keyEntry) postingCount() uint64 { return binary.LittleEndian.Uint64(e[keySize+4:]) }

func encodeKeyEntry(key tableKey) (entry keyEntry) {
	*entry.key() = *key.listKey
	binary.LittleEndian.PutUint32(entry[keySize:], key.keyID)
	binary.LittleEndian.PutUint64(entry[keySize+4:], key.postingCount)
	return entry
}

// readKeyEntry returns an entry that aliases the segment.
func (r *segmentReader) readKeyEntry(keyIndex uint64) *keyEntry {
	return (*keyEntry)(r.readBytes(r.KeysOffset+keyIndex*keyEntrySize, keyEntrySize))
}
