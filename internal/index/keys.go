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

// searchKeys returns, for each of targets, the id of the first key that is not below it, or the key count. It bisects
// for all targets in lockstep, so that their cache misses overlap.
func (r *segmentReader) searchKeys(targets []listKey) []uint64 {
	keyIDs := make([]uint64, len(targets))
	prefetches := make(prefetchQueue, 0, 2*len(targets))
	for length := r.KeyCount + 1; length > 1; length -= length / 2 {
		half := length / 2
		for _, keyID := range keyIDs {
			prefetches.addRange((r.KeysOffset+(keyID+half-1)*keySize)*8, keySize*8-1)
		}
		prefetches.flush(r.segment, 1)
		for i, keyID := range keyIDs {
			if r.readKey(keyID+half-1).compare(&targets[i]) < 0 {
				keyIDs[i] += half
			}
		}
	}
	return keyIDs
}
