package index

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

const (
	keyPrefixSize = common.HashLength + common.AddressLength
	keySize       = keyPrefixSize + 2
	// maxKeyCount lets a key id share one 64-bit load with a bit offset or a count within a partition.
	maxKeyCount = 1<<29 - 1
)

// listKey is a topic 0, a contract and a big-endian slot mask. Topic 0 comes first so that the lists of one filter
// clause are neighbors in a record. A key's id is its index in the segment's sorted key table.
type listKey [keySize]byte

func newListKey(topic0 *common.Hash, contract *common.Address) (key listKey) {
	copy(key[:], topic0[:])
	copy(key[common.HashLength:], contract[:])
	return key
}

func (k *listKey) contract() *common.Address  { return (*common.Address)(k[common.HashLength:]) }
func (k *listKey) compare(other *listKey) int { return bytes.Compare(k[:], other[:]) }

func (k *listKey) slots() claim.SlotMask {
	return claim.SlotMask(binary.BigEndian.Uint16(k[keyPrefixSize:]))
}

func (k *listKey) setSlots(slots claim.SlotMask) {
	binary.BigEndian.PutUint16(k[keyPrefixSize:], uint16(slots))
}

// readKey returns an entry of the key table. It aliases the segment.
func (r *segmentReader) readKey(keyID uint64) *listKey {
	return (*listKey)(r.readBytes(r.KeysOffset+keyID*keySize, keySize))
}

// searchKeys returns the id of the first key that is not below target, or the key count.
func (r *segmentReader) searchKeys(target *listKey) uint64 {
	return uint64(sort.Search(int(r.KeyCount), func(keyID int) bool { return r.readKey(uint64(keyID)).compare(target) >= 0 }))
}
