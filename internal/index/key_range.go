package index

import "math/bits"

// maxKeyDistance is the largest difference between two consecutive ids of a keyRange, so one load finds the next id.
const maxKeyDistance = maxFieldWidth

// keyRange is a set of key ids that are close together, as a bitmap from first through last.
type keyRange struct {
	first, last uint64
	// bitmap ends with a word of zeros.
	bitmap bitString
}

// singleKeyBitmap is shared by all ranges of one id, so it stays in the cache.
var singleKeyBitmap = bitString{0: 1, 8: 0}

// newKeyRange returns the range of the longest prefix of the ascending keyIDs that maxKeyDistance allows, and the
// length of that prefix.
func newKeyRange(keyIDs []uint64) (keys keyRange, length int) {
	for length = 1; length < len(keyIDs) && keyIDs[length]-keyIDs[length-1] <= maxKeyDistance; {
		length++
	}
	keys = keyRange{keyIDs[0], keyIDs[length-1], singleKeyBitmap}
	if length > 1 {
		keys.bitmap = make(bitString, (keys.last-keys.first)/8+9)
		for _, keyID := range keyIDs[:length] {
			keys.bitmap[(keyID-keys.first)/8] |= 1 << ((keyID - keys.first) % 8)
		}
	}
	return keys, length
}

// findNextKey returns the lowest id of the range that is at least keyID, which must be at most k.last.
func (k *keyRange) findNextKey(keyID uint64) uint64 {
	keyID = max(keyID, k.first)
	return keyID + uint64(bits.TrailingZeros64(k.bitmap.loadBits(keyID-k.first)))
}

// matchGroup returns the tags of those lists of a group whose key ids are in the range.
func (k *keyRange) matchGroup(data bitString, group *groupHeader, firstKeyID uint64) tagSet {
	if group.gapWidth == 0 && firstKeyID >= k.first {
		return tagSet(k.bitmap.loadBits(firstKeyID-k.first)) & group.getAllTags()
	}
	// An offset before the range wraps around, and so also reads the zero at end.
	offset, end, bitmap := firstKeyID-k.first, k.last-k.first+1, k.bitmap
	position, gapWidth, gapMask := group.gapsStart, group.gapWidth, truncateBits(^uint64(0), group.gapWidth)
	var tags uint64
	for bit, allTags := uint64(1), uint64(group.getAllTags()); bit <= allTags; bit *= 2 {
		clamped := min(offset, end)
		tags |= -(uint64(bitmap[clamped/8]) >> (clamped % 8) & 1) & bit
		offset += data.loadBits(position)&gapMask + 1
		position += gapWidth
	}
	return tagSet(tags)
}
